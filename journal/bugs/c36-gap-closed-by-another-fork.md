# C36: a liar's gap counted as closed if another fork of its lane was as long

State: fixed

**How it showed.** A review of [C8](c8-reflected-gaps.md) let the liar's two forks begin at the lane's start, where they had hung in the air. Honest neighbours again sent each other 38 large answers in 10 s.

**Cause.** A gap counted as closed once the validator held any run of that length and work. Its own fork was one, and with false signatures it is never ordered, so it costs the liar nothing.

**Fix.** A gap has closed once the validator holds the very run that it asked for, or the chain has ordered as much of the lane.

**Tests.** `a_gap_does_not_count_as_closed_because_another_fork_of_the_lane_is_as_long`, in `crates/node/tests/cluster`, which failed before the fix.

**Cost.** None.

**Review.** A liar could still close each large gap with one small batch, which is [C37](c37-forks-at-the-end-of-a-run.md).
