# OP6: The runbook for a second chain leaves a packaged validator unable to start

State: open

**Who found it.** The tester of the operator's tools. No fix has been tried; what follows is that report.

- **Class:** other broken promise (a runbook)., which needs root and copies the package's owners and modes.
- **Promise:** "Move both the data folder and the proofs away, and start it once more" (backups.md#a-second-chain; also `crates/node/src/setup/identity.rs:69`).
- **Trigger and seen:** that step. The start fails with `cannot keep the proofs of epochs … Permission denied`, which does name the remedy. 3 of 3. **Control:** with only the data moved, it recovers.
- **Cause:** only `deploy/debian/postinst:8` can make that folder, since `/etc/tallyrun` is root's (`crates/node/src/setup/key_epochs.rs:74`).
- **Fix:** say to move the folder's *files*. **Elsewhere:** in the container and on Kubernetes the folder is a mount point.

**Test.** [`op6_proofs_moved_away.py`](../../tests/known-bugs/op6_proofs_moved_away.py), which is expected to fail.
