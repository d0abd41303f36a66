# FI115: An old journal trusts a settlement date that has been mended since

State: open

**Who found it.** The developer who mended [FI113](fi113-mended-date-doubles-a-trade.md).

**How it showed.** An old copy of the journal knew an instruction only as rejected, with a settlement date three days ahead. It had since been mended to today, had settled, and was pruned. Its correction was accepted.

**Cause.** No trade settles before its date, but the date is the one that the journal has read.

**Why it is open.** No fix has been built. To ignore the date would refuse every correction of a rejected instruction once notices are pruned, with a whole journal too, which widens [FI89](fi89-remedies-refused-after-pruning.md). There was no time to test that.

**Test.** `test_nor_while_its_first_date_lies_ahead` in `tests/test_folder_surveys.py`, which is expected to fail.
