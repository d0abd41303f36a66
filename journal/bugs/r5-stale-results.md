# R5: after a kill, a bulk file's results called paid rows unsent

State: fixed

**How it showed.** One run found no network and wrote its results. The next was killed after paying 14,000 rows, and the old results stayed.

**Cause.** The results were replaced only at an orderly end.

**Fix.** They are removed, durably, once the journal is locked and before anything is sent. Only `.csv` is stripped from the file's name, so `pay.0104` and `pay.0105`
no longer share results. A run that fails after it has sent something exits with 6, since 1 says that nothing was sent. So does `instruct --wait`.

**Tests.** `a_run_that_is_killed_leaves_no_results_that_call_paid_rows_unsent`, `files_that_differ_only_in_their_extension_have_results_of_their_own`,
`a_run_that_fails_after_it_has_paid_rows_does_not_say_that_nothing_was_sent`, and `tests/test_kills.py`. The first three failed before.

**Cost.** After a kill there are no results until the command is run again.

**Review.** Results under another name stayed untrue, which is now mended ([R48](r48-results-under-another-name.md)).
