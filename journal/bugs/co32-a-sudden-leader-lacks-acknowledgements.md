# CO32: a leader whose turn comes suddenly lacks acknowledgements

State: open

**Who found it.** The simulator's adversary, in seed 52 among 16 validators.

**How it shows.** An honest leader left out a batch that was 2.6Δ old, where [the bound](../../docs/internals/liveness.md#the-bounds) is 2Δ. The next block had it.

**Cause.** A lane that is beyond its trust is ordered only as far as voters have acknowledged it, and they tell that only to the next three leaders. Five liars in a row made their views fail within 80 ms, by proposing false certificates. The honest
leader after them proposed before any acknowledgement had reached it. Each such liar becomes a suspect, and it takes at least three in a row.

**Why it is open.** Acknowledgements to everybody would cost n² messages in each view. They go to everybody only once a lane is overdue, which keeps the lease's bound.

**Test.** There is none. That seed took another course once five failed views gave the turn to the rotation, and its strategy did not show the bug in other networks.
