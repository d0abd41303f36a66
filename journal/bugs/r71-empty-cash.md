# R71: An empty `cash` cell offered securities for nothing

State: fixed

**How it showed.** A `deliver` row whose `cash` cell was empty, or whose file had no such column, became a delivery free of payment. That was documented, but a lost cell looks the same.

**Cause.** A missing amount was read as 0.

**Fix.** In a new file an instruction's `cash` must be an amount, `0` or `free`. [A file that has begun](../doubtful-rows.md) is read as before.

**Tests.** `a_delivery_is_free_only_if_it_says_so`, which fails with the rule taken out.

**Cost.** Whatever writes files with free deliveries must fill that cell. `instruct` without `--cash` stays free, since no cell can get lost there.

**What failed.** The first test expected `free` to work in a `trade` too. The ledger has no trade without cash, so such a row had always been refused, as "an amount must not be zero". The message now names the column, and the kind `transfer`. Turning the row into a transfer would have given away shares for a price that a formula left at 0.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#misread-files-and-files-that-have-begun).
