# W5: `balances_at` answered for a time that the export had not reached

State: fixed

**Found by** using release 0.4.1 as a broker would.

**How it showed.** While the exporter lagged, a report for the day's end had old balances. A time before the opening gave no rows, and so did `statement_page` for a height that was yet to come.

**Cause.** The database did not know the time of its last block, which may have no transaction.

**Fix.** Format 13 has `progress.block_time`. Both functions call `check_exported`, which fails outside the export's bounds.

**Test.** `tests/test_export_bounds.py`, which also fails for any new function that takes a time or a height and does not check it.

**Cost.** `balances_at(now())` always fails. The view `balances` gives the latest.
