# R73: A bulk file that was cut off inside `12500.00` paid 12

State: fixed

**How it showed.** A job picked up a file whose copy had broken off in the last amount. The row was paid, the status was 0, and the whole file was then refused as one that had changed.

**Cause.** CSV allows a last line without its end.

**Fix.** A new file is refused if it stops in a cell that could go on. `--rows` and `--total` are checked whenever they are given, and `--total` vouches for an end in an amount. [The design](../doubtful-rows.md) has the options.

**Tests.** `a_file_that_is_cut_anywhere_is_refused_or_has_only_true_rows` cuts a file at every byte, with each column last, with and without its totals. It fails with the rule taken out. `a_file_that_was_cut_off_pays_nothing_and_the_whole_one_can_take_its_place` fails with release 0.3.0.

**Cost.** A whole file that ends so needs a line end, or its totals.

**What failed.** At first the totals vouched for any last cell. A review cut the payee `145` to `14`, gave the true totals as the refusal advised, and paid account 14. An id now needs its line end.

Errors named the line before the true one if lines ended in `\r\n` or followed an empty line. The CSV reader gives the place where the record before ended. That is corrected too.

**What is left.** Only the totals show [a cut between two rows](u5-a-cut-between-rows.md). A cut just before a last flag was [R82](r82-cut-before-a-flag.md).

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#misread-files-and-files-that-have-begun).
