# R68: A bulk file was called done on the word of a deceived run

State: fixed

**How it showed.** A journal had results for all rows, and named a false end of an epoch. A run that knew the true end exited with 0, which tells a script that all is paid.

**Cause.** The journal's end was compared only while rows were left to send.

**Fix.** It is compared first, and the run exits with 6.

**Test.** `test_a_bulk_file_is_not_called_done_on_the_word_of_a_deceived_run`, which failed before.

**Cost.** With a new home folder, a file that is done exits with 6 until the run has learnt of the journal's end.

**Review.** The test was run again. The fix covered only a deceit that showed a false end: the results in a journal were not verified again. With a journal that was edited to name no end, and to have its result from the
ended epoch, a run that knew the true end exited with 0. That is [R70](r70-journal-repeats-false-results.md).
