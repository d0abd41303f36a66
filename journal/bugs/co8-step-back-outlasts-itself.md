# CO8: after a false step back of all clocks, payments were refused for a minute

State: fixed

**Who found it.** The tester of the fixes of the core and the settler.

**How it showed.** All clocks were 110 s slow for 90 s. The first payment after that took 64 s, and 1 s before [LI9](li9-glitch-made-to-last.md)'s fix.

**Cause.** Block time had stood still, so the chain was now near the false time, and the return was disbelieved.

**Fix.** A jump that only ends a step back is believed at once.

**Test.** `the_end_of_a_step_back_is_believed_at_once_although_block_time_has_stood_still`.
