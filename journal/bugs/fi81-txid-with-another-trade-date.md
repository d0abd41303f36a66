# FI81: After a lost journal, a `TxId` is accepted again with another trade date

State: fixed under protocol 3

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** A file's `TradDt` was mended in place, and the journal was lost. Both versions were then live.

**Cause.** The survey ignored foreign sides of other trade dates, since an earlier folder may have had the same `TxId`s.

**Fix.** Such a side puts the trade in doubt until it has ended. `--again --uncorrected` overrules that.

**What stayed open in 0.4.1.** A side that has settled looks just like one of an earlier folder, and to refuse those would stop each member that reuses its `TxId`s. A side that matched over a day before the new trade date is not read at all.

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. A `TxId` is refused with other terms for as long as its series lasts. `test_the_txid_of_a_settled_trade_is_not_accepted_with_another_trade_date` in `tests/test_lost_journals.py` shows it.
