# FI115: An old journal trusts a settlement date that has been mended since

State: fixed under protocol 3

**Who found it.** The developer who mended [FI113](fi113-mended-date-doubles-a-trade.md).

**How it showed.** An old copy of the journal knew an instruction only as rejected, with a settlement date three days ahead. It had since been mended to today, had settled, and was pruned. Its correction was accepted.

**Cause.** No trade settles before its date, but the date is the one that the journal has read.

**Why it stayed open in 0.4.1.** No fix has been built. To ignore the date would refuse every correction of a rejected instruction once notices are pruned, with a whole journal too, which widens [FI89](fi89-remedies-refused-after-pruning.md). There was no time to test that.

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. The mended version is in the series. `a_trade_that_was_mended_to_an_earlier_date_and_has_settled_is_not_corrected` in `tests/test_pruned_journals.py` shows it.
