# E3 = O9: after a spell of heavy loss, or of a line that carried next to nothing, the links stayed slow for up to 8 s

State: fixed

**How it showed.** Four validators lost 90% of their packets for 3 s, and the first new receipt came 6 to 8 s after that had ended. Lines of 10 or 30 kB/s did the same, which was reported as O9.

**Cause.** What the bad path delivered was taken for its capacity. The trouble then ended by itself, which passed the slowdown's test, and the rate rose in proportion to that small figure.

**Fix.** `net/src/rate.rs` does not believe that a line of under 128 kB/s will last, nor at first a loss of over half without a queue. After those the rate doubles every 150 ms while the path is clear.
A line that shrinks less far is [E10](e10-line-that-grows-again.md).

**Test.** `new_batches_flow_within_seconds_of_a_spell_of_heavy_loss_or_of_a_line_that_carried_next_to_nothing`, on the simulated clock. It allows 3 s; before, its cases took up to 8 s.
With real validators 200 ms apart, the first new receipt now came after 3.2 to 4.2 s in four rounds, and the slowest validator's own after 5.0 to 5.9 s. The case of O9 was not run again.

**Cost.** A line that stays that small is overrun again and again. In the simulation, with 150 kB/s offered, frames got 28 to 40% of a line of 30 kB/s where they had 51 to 56%. On one of 100 kB/s with a deep
queue, the median vote waits 520 ms where it waited 17. Stating `uplink_mbit` avoids that. A TCP flow beside such a line gets less too: in one small run each of
`narrow-uplink` and `narrow-curve`, the worst got 0.00 and 0.01 of its share where it had 0.06 and 0.04, and the goodput was the same. They were not run at their full size.

**What failed.** Judging by the capacity that the rate keeps. That includes the share of a queue which we may always have, so a line of 100 kB/s looked like one of 270.

**Review.** The test fails without the doubling, with 5.6 s. Forty-five other spells were tried, of 1 to 30 s. After losses of 30 to 97%, and lines of 3 or 60 kB/s, new batches came within 2.7 s. After 12 and 30 s on a
line of 120 kB/s with a deep queue they took 4 and 5 s. So [E10](e10-line-that-grows-again.md) begins somewhat below 128 kB/s.
