# LE18: another's fail cost a trade its rank

State: fixed

**Who found it.** The tester of the fixes of the core and the settler.

**How it showed.** A buyer's cash went to the day's trade, because the seller of the last day's had an older fail. Beside such a fail LE17 was also back, which is LE19.

**Cause.** LE17's first fix skipped each leg that paid from funds which an earlier trade lacked. A skipped leg kept no claim on its other funds.

**Fix.** Nothing is skipped. A leg that brings funds in wakes the earlier trades that lack them, up to 32 times for each leg of the set.

**Test.** `a_sellers_fail_with_another_costs_a_trade_no_rank_with_its_buyer`, and that of LE17.
