# CO2: after a start, a jump of the clock was believed at once

State: fixed

**Who found it.** The tester of ordering and recovery.

**How it showed.** Three of four restarted in a partition, under right clocks. Then all clocks were 50 minutes fast for 6 s, and every payment was refused for 50 minutes.

**Cause.** A start dropped a kept time that agreed with the system clock. Until it saw a QC while voting, the validator had no time to keep to. An observer never had one.

**Fix.** Every start has a time to keep to: the kept one, or else its system clock's. Until it votes, its highest block can only raise what it takes for the chain's time, so a clock that is behind the chain is still put right at once.

**Test.** `block_time_is_right_although_the_clocks_jump_just_after_a_start` fails without the fix.

**Cost.** A slow clock that is corrected just after a start, with no block to show that it was slow, waits [like any other](u3-glitch-moves-block-time.md).
