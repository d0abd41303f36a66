# FI50: After a lost journal and a usual run, a correction became a second trade

State: fixed

**Who found it.** The tester of the back office's files.

**How it showed.** A trade had matched, and the journal was lost. One run reported `duplicate_instruction`. A later request to cancel was refused and the linked correction sent, so 200 shares were delivered for 100.

**Cause.** [FI37](fi37-not-sent-after-a-lost-journal.md)'s search ran only while the journal had sent nothing, and a plain duplicate counted as not live.

**Fix.** When a correction or a request comes for the trade of a duplicate, the side in the journal is looked for on the ledger, even if its file has gone since. To count each duplicate as live would be wrong: its id may be a twin's, or cancelled.

**Test.** `test_a_trade_that_a_new_journal_has_called_a_duplicate_is_not_doubled`.

**Cost.** Such a run needs f+1 validators and reads the member's notices. An original whose file had gone before the journal was lost is still unknown.

**Since then.** [The rule for lost journals](../folder-rule.md#lost-and-old-journals) has replaced this fix.
