# FI42: A correction of a trade that was cancelled after settling in part is sent in full

State: fixed

**Who found it.** The tester of the second fixes of files and the console.

**How it showed.** 99 of 100 shares settled while the seller's request to cancel waited. Both members then cancelled the last one and corrected the trade, and 199 were delivered.

**Cause.** A trade that had ended as `waived` or `lapsed` counted as cancelled, whatever had settled of it. So did one that the member's own waiver had ended.

**Fix.** A correction goes only if the amounts in the member's waiver, or the certified notice of the end, show that the full quantity was given up. Otherwise the refusal says to instruct only what is left.

**Tests.** In `tests/test_folder_corrections.py`, `test_a_matched_trade_is_corrected_only_once_all_of_it_is_cancelled`. Its three stories with a part fail without the fix.

**Cost.** One read for each such trade. If that notice has been pruned, the run waits for its timeout, and the correction needs a new `TxId`.
