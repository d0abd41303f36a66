# R72: `1.000` shares were read as one share

State: fixed

**How it showed.** Much of Europe writes a thousand as `1.000`. In a bulk file, on the command line and in Java's `Asset.amount(String)` that was 1, and `1.200` USD was 1.20.

**Cause.** Zeros at the end were dropped before the decimals were counted.

**Fix.** All three count the decimals as they are written. Java's `amount(BigDecimal)` still takes any scale, since a number from a calculation or a database has no separators. Python has no parser of amounts, and the ceremony's amounts are integers.

**Tests.** `a_point_between_thousands_is_not_taken_for_decimals`, `a_symbol_takes_decimals_and_an_id_the_smallest_units` and Java's `anAmountIsNeverRoundedOrNegative`. Each fails with the rule taken out.

**Cost.** A file that pads its amounts with zeros is refused, unless it [has begun](../doubtful-rows.md).

**What is left.** For an asset with three or more decimals, `1.000` is a correct way to write 1.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#misread-files-and-files-that-have-begun).
