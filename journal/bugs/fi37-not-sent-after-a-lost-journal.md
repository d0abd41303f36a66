# FI37: After a lost journal, an instruction beside its sese.020 is answered "not sent"

State: open

**Who found it.** The developer who mended [FI28](fi28-a-lost-journal-rejected-a-matched-trade.md).

**How it shows.** A trade has matched, a request to cancel it waits, and both files are still in the folder. Without the journal, the next run writes a sese.024 with `Rjctd` and "it is not sent", although the trade is still owed.

**Cause.** An instruction that comes with its cancellation is refused unsigned, and only the journal is asked whether it was sent before.

**Fix.** None has been tried. The ledger could be asked first. Until then, check such a rejection with `tallyrun obligations`.

**Tests.** In `tests/test_folder_known_issues.py`, expected to fail: `test_a_matched_trade_beside_its_request_is_not_rejected_after_the_journal_is_lost`.
