# R70: A bulk run that knew better repeated the results that retired keys had given an earlier one

State: fixed

**How it showed.** A review of [R68](r68-deceived-run-called-done.md) found it. Retired keys showed a run with a new home
folder no end of an epoch, and certified a row that nobody had paid. That much is a stated limit. But a later run that had been
given a trusted checkpoint still called the row settled, and exited with 0.

**Cause.** The results in a journal were never verified again, although `tallyrun verify` refuses the same proofs once their epoch
has ended.

**Fix.** Before it goes on, a run verifies each result by the epochs that it knows, and renews the proof if that fails. If the
chain does not bear a result out, or no proof comes, the run sends nothing more and exits with 6. That row and the later ones in
the journal are `unknown`. A run that learns of an end halfway begins that check again.

**Tests.** `test_a_bulk_file_repeats_no_result_that_only_retired_keys_vouch_for`, which failed before.
`test_a_bulk_file_keeps_its_true_results_when_their_epoch_has_ended` holds the other side.

**Cost.** One more check of a signature for each envelope. After the end of an epoch, each run reads one proof for each of the
journal's envelopes from before it. A file cannot go on if no validator holds those heights any more, and its rest must then be
paid from a new one.

**Review.** It found one more way in. A deceived home folder whose first read failed checked the false result by the old keys, learnt
of the end while it paid the next row, and still exited with 0. Now the check begins again whenever the run learns of an end. The
first test has that case too, and failed on it before. So a run that is under way when an epoch ends also pays the cost above.

Tried with 70,000 rows in 20 envelopes, on a ledger that is closed to strangers: an epoch that ended halfway, a second run, a home that
answers with garbage, and an interrupt while no proof came. The results were true, and each row was paid once. The interrupted run
exited with 6 and called all rows `unknown`, but its summary still said that an earlier run had done them. It now counts only confirmed rows, and the first test demands that. Pruned history was not tried.
By their code, Java's outbox and drafts save no results, but ask for them each time.

The outside check, with debug builds, first verdicts: `bulk` and `java --churn` were clean at seed 8141 before the review's change
(8cbb6f9), and `bulk` was clean at seed 15854 after it (b72049e). `tests/test_kills.py` passed twice before and twice after.
