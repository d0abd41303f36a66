# FI37: After a lost journal, an instruction beside its sese.020 is answered "not sent"

State: fixed

**Who found it.** The developer who mended [FI28](fi28-a-lost-journal-rejected-a-matched-trade.md).

**How it shows.** A trade has matched, a request to cancel it waits, and both files are still in the folder. Without the journal, the next run writes a sese.024 with `Rjctd` and "it is not sent", although the trade is still owed.

**Cause.** An instruction that comes with its cancellation is refused unsigned, and only the journal is asked whether it was sent before.

**Fix.** If a journal that has sent nothing would hold an instruction back, it first looks for the folder's instructions among the member's pending sides and notices. Those that it finds are repeated exactly, fail as `duplicate_instruction`, and count as live.
The same gap let a refused correction become a second trade once the journal was lost. A request that lay beside such an instruction may be an old one, so it is refused unless its mark still stands.

Asking for the obligation by its id was the first idea. It misses a trade that has settled, and takes an identical twin for the trade.

**Tests.** In `tests/test_folder_corrections.py`, `test_a_trade_beside_its_request_is_not_called_unsent_after_the_journal_is_lost` and `test_a_refused_correction_stays_refused_after_the_journal_is_lost`. Both fail without the fix.

**Cost.** Such a first run needs f+1 validators, and reads the member's notices since the day before the trade date. It cannot find a matched trade whose notice has been pruned.

**Since then.** [The rule for lost journals](../folder-rule.md#lost-and-old-journals) has replaced this fix. With pruned notices it finds an open trade by its obligation, and says of a settled one that it cannot tell. `tests/test_folder_pruned.py` shows both, and fails without it.
