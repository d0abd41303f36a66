# FI81: After a lost journal, a `TxId` is accepted again with another trade date

State: fixed in part

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** A file's `TradDt` was mended in place, and the journal was lost. Both versions were then live.

**Cause.** The survey ignored foreign sides of other trade dates, since an earlier folder may have had the same `TxId`s.

**Fix.** Such a side puts the trade in doubt until it has ended. `--again --uncorrected` overrules that.

**What is open.** A side that has settled looks just like one of an earlier folder, and to refuse those would stop each member that reuses its `TxId`s. A side that matched over a day before the new trade date is not read at all.

**Test.** `test_a_live_txid_is_not_sent_again_with_another_trade_date` in `tests/test_lost_journals.py`. It fails without the fix. `test_nor_is_one_that_has_settled` is expected to fail.
