# SU4: After an epoch's end a folder renewed all its results at every run

State: fixed

**How it showed.** The tester of the suspected bugs showed it. With 200 results and 80 ms each way, each run took 35 s. Once that history was pruned, the folder stopped for good.

**Cause.** Results were renewed one at a time, and the new proofs were not kept.

**Fix.** 32 are fetched at once, and the journal records them.

**Tests.** In `tests/test_folder.py`, `test_results_are_renewed_only_once_after_an_epoch_has_ended`. It fails on 0.4.0.

**Cost.** Release 0.4.0 cannot read a journal with renewals. A folder still stops if its results' history is pruned before its first run after the epoch's end.
