# SU4: After an epoch's end a folder renewed all its results at every run

State: fixed

**How it showed.** The tester of the suspected bugs showed it. With 200 results and 80 ms each way, each run took 35 s. Once that history was pruned, the folder stopped for good.

**Cause.** Results were renewed one at a time, and the new proofs were not kept.

**Fix.** 32 are fetched at once, and the journal records them.

That left a folder whose history was pruned before its first run after the epoch's end. Validators keep every checkpoint, but served a proof only with its block. `/v1/checkpoints/{height}` now serves it alone,
and `proof_of` asks for that when the block is `pruned`. Trusting a result by the local time at which it was first verified was the other option. It would rest safety on a clock, and old journals have no such time.

**Tests.** `test_results_are_renewed_only_once_after_an_epoch_has_ended` fails on 0.4.0, and `tests/test_folder_pruned.py` without the new path.

**Cost.** Release 0.4.0 cannot read a journal with renewals. One validator must have the new path. The settler took a failure of `proof_of` for the edge of history, and now asks for the block.
