# C28: after a step back of its clock, a validator believed any jump ahead at once

State: fixed

**How it showed.** A review of [C27](c27-doubted-way-back.md) set a validator's clock back by 2 s, and then an hour ahead. It voted for a block of
that hour. If one wild source of time did this to a quorum, no payment would settle until the governors had set the clock.

**Cause.** A validator gives up a time by which it would refuse the chain's own blocks. Since C27 it takes such a time from any step back, so it had
nothing to keep to.

**Fix.** While a step back leaves it behind the chain, it remembers the time that it had before. A jump to more than ten minutes beyond that is judged
from there, as if there had been no step.

**Tests.** `a_step_back_is_no_evidence_for_a_jump_ahead` failed before the fix, and passes with the rule from before C27.
`a_clock_that_was_set_back_and_is_right_again_is_believed_at_once` shows that the correction is not doubted.

**Cost.** After a step back, a jump to at most ten minutes ahead is still believed at once, without the 3 s that a glitch must outlast.

**Review.** Steps back of 2 s to an hour were run with a restart before or after the jump, which found [C29](c29-restart-in-a-step-back.md). A change of the governors' offset during a step was only read.
A clock that has been behind the chain since the machine's boot has no better time to keep to, and still believes any jump.
