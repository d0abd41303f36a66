# FI60: after a lost journal, a correction goes beside an original whose file has gone

State: open

**Who found it.** The tester of the third fixes of files.

**How it showed.** The correction is `pending` while its original is live.

**Cause.** The ledger does not hold the `TxId`, so a new journal can find an original only by its file.

**Why it is open.** No fix has been tried.

**Test.** [`fi60_archived_before_a_lost_journal.py`](../../tests/known-bugs/fi60_archived_before_a_lost_journal.py), which is expected to fail.
