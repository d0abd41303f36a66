# RE2: With `execute_on = "commit"`, reads can fail during a stall

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** other broken promise.
- **Promise:** docs/integrating.md:118, docs/python.md:201 and `--help`: "To read while the network is stalled, raise `--max-age`". P3: reads fail "unless the caller allows more". By docs/operating.md:109 the setting costs only a message delay.
- **Trigger:** that documented setting, and f+1 validators that stop.
- **Seen:** 5 of 6 stalls. `tallyrun account 121 --max-age 1h` fails. Every running validator answers `behind`, even for `min_height=0`, although it has a certified state one height lower.
- **Control:** with `"vote"`, 5 of 5 reads succeed.
- **Cause:** `crates/node/src/api/accounts.rs:67-68` reads only the last committed state, and waits for a certificate that cannot come without a quorum.
- **Fix:** keep what undoes the committed blocks that are not certified yet, and prove against the last certified state once that wait passes `READ_PATIENCE`. `/v1/assets` and every list in the SDKs (`client/src/lists.rs`, `have_proven`) rest on the same read.

**Test.** [`re2_read_in_a_stall.py`](../../tests/known-bugs/re2_read_in_a_stall.py), which is expected to fail.
