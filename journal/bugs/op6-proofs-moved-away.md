# OP6: The runbook for a second chain leaves a packaged validator unable to start

State: fixed

**Who found it.** The tester of the operator's tools.

**How it showed.** After "move both the data folder and the proofs away", the start failed with `cannot keep the proofs of epochs … Permission denied`. 3 of 3.

**Cause.** Only the package's script can make that folder, since `/etc/tallyrun` is root's. In the container and on Kubernetes it is a mount point.

**Fix.** The runbook and the validator's message say to empty the two folders, and to leave them in place.

**Test.** `test_a_packaged_validator_starts_after_the_runbook_for_a_second_chain`, with the package's owners and modes.

**Cost.** None.
