# W1: A dividend went to the wrong side of a trade

State: fixed

**Found by** using release 0.4.1 as a broker would.

**How it showed.** A trade of the record date, which settles a day later and so without the dividend, got a claim. One that was due, but matched just after the record time, got none.

**Cause.** The query took every obligation that existed at the record time, and ignored `settle_at`. The manual and the model of the check from outside had the same rule.

**Fix.** A claim is for what was to settle by the record time, whenever it matched. Later dates opt in, and `--correct` mends what was paid. See [the decision](../dividends.md).

**Test.** `tests/test_dividend_cases.py` runs the manual's table, and corrects a dividend that release 0.4.1 has paid.

**Cost.** The far leg of a repo needs `--cum` or `--ex-date`.
