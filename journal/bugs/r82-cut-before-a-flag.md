# R82: A bulk file that was cut off just before `true` paid half a linked group

State: fixed

**How it showed.** `linked` was the last column, and the copy broke off after the comma before it. The row was paid alone, without the row that should have paid for it. A `hold` could be lost in the same way.

**Cause.** [The rule on files that stop in a cell](../doubtful-rows.md) looked at amounts and ids, and an empty flag means `false`.

**Fix.** A new file is refused if it stops, with no line end, in an empty `linked`, or in an instruction's empty `hold`. `--rows` vouches for the first.

**Tests.** `a_cut_just_before_a_last_flag_loses_no_link_and_no_hold`.

**Cost.** A whole file that ends so needs a line end.
