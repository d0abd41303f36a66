# LI6: a liar lowered its own count of unpaid work

State: fixed

**Who found it.** The second tester of lying validators, from a lead of the first.

**How it showed.** `tallyrun_unpaid_work_total` of the liar's lane fell at honest validators, from 1,006,472 to 884,708.

**Cause.** Of copies that are the same to the last byte, the first is paid for, even in a batch that was dropped for understating its work. So a lane can be paid more than it stated, and the metric's subtraction wrapped.

**Fix.** The subtraction stops at zero. Which copy is paid for decides the lanes' limits, and so the state root. That rule stays: the liar earns no more than it would by stating the truth.

**Test.** `a_lane_that_understates_paid_work_does_not_lower_its_unpaid_work`.

**Cost.** None. Within one block, what a lane understates still offsets as much of its junk.
