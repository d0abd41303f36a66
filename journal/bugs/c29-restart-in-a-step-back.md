# C29: a restart made a validator forget that its clock had been set back, and believe a jump ahead

State: fixed

**How it showed.** A review of [C28](c28-back-and-then-ahead.md) set a validator's clock back by 2 s, restarted it, and then set it an hour ahead. It believed that at once. Only the clock's own
code was run. If it happened to a quorum, no payment would settle until the governors had set the clock.

**Cause.** The time that is kept over a restart was the one after the step, which is behind the chain and so not worth keeping. And a start ignored a kept time within ten minutes of its clock.

**Fix.** The time before the step is kept. A start that finds its clock behind that by more than the skew takes it for a step back.

**Tests.** `a_restart_after_a_step_back_is_no_evidence_for_a_jump_ahead`, which failed before the fix.

**Cost.** None that we know of. A reboot still forgets the time, as it always has.

**Review.** The clock's own code was run through all sequences of five steps among eight times, from an hour behind to a day ahead, each with and without a restart. In none of those 1,048,576 did it believe
a jump of an hour or more, or doubt a step back or its correction. The chain kept the right time throughout. A restart across a change of the governors' offset was only read.
