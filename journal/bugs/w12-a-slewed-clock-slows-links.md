# W12: A clock that was being slewed slowed its validator's links

State: fixed

**Found by** running release 0.4.1 with the clock that chrony gives while it works off an error of 0.8 s.

**How it showed.** That validator's links fell from 12.5 MB/s to 5 kB/s.

**Cause.** A slew also changes the pace of the monotonic clock, by up to a twelfth. The meter took the growing difference between two clocks for a queue, and forgot only a thousandth.

**Fix.** A queue counts only as far as the round trip, which one clock measures, is above its least. The rest moves the least transit, so nothing of the slew is left afterwards.

**Test.** `a_clock_that_is_slewed_slows_no_link_at_either_end` in the links' simulation, where the sender now has a clock of its own.

**Cost.** A queue is underrated by as much as the way back has become quicker than it ever was before.
