# FI60: after a lost journal, a correction goes beside an original whose file has gone

State: fixed

**Who found it.** The tester of the third fixes of files.

**How it showed.** The correction is `pending` while its original is live.

**Cause.** A new journal looked for an original only by its file.

**Fix.** [The rule for lost journals](../folder-rule.md#lost-and-old-journals). The ledger keeps each `TxId`, as the reference of its side, so no file is needed.

**Test.** `test_no_correction_goes_beside_an_archived_original` in `tests/test_lost_journals.py`. It fails without the fix.
