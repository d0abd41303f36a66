# FI28: After a lost journal a matched trade was advised as rejected

State: fixed in part

**How it showed.** The tester of the fixes for files found it. Of two identical trades the first was cancelled. Without the journal the second took the number of the first, failed as a duplicate, and was advised as `Rjctd`.

**Cause.** Advices knew a repeat only by its trade id.

**Fix.** A duplicate is also a repeat if the ledger has had its reference with the same terms.

**Tests.** In `tests/test_folder.py`, `test_a_matched_trade_is_not_advised_as_rejected_after_the_journal_is_lost`.

**Cost.** None. An instruction whose sese.020 is still beside it is answered "not sent" after such a loss, although the lost journal had sent it. That is [FI37](fi37-not-sent-after-a-lost-journal.md).
