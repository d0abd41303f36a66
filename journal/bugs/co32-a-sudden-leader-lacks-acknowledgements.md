# CO32: a leader whose turn comes suddenly lacks acknowledgements

State: open

**Who found it.** The simulator's adversary, in seed 52 among 16 validators.

**How it shows.** An honest leader left out a batch that was 2.6Δ old, where [the bound](../../docs/internals/liveness.md#the-bounds) is 2Δ. The next block had it.

**Cause.** A lane that is beyond its trust is ordered only as far as voters have acknowledged it, and they tell that only to the next three leaders. Five liars in a row made their views fail within 80 ms, by proposing false certificates. The honest
leader after them proposed before any acknowledgement had reached it. Each such liar becomes a suspect, and it takes at least three in a row.

Two later seeds show that it needs no failed view. In 974010687, among four validators, a voter that had not yet seen the last QC still sent its acknowledgements to the earlier leaders, and the batch was 2.2Δ old.
In 974070002, among 16, a deputy took over from a silent leader. Deputies are not among the next three leaders, and the batch was 2.8Δ old.

**Why it is open.** Acknowledgements to everybody would cost n² messages in each view. They go to everybody only once a lane is overdue, which keeps the lease's bound.

To send them to everybody after a failed view would be too late, since the views can all fail within one message delay. And the leader cannot wait for them, because the voters' timers leave it no time to spare.

**Test.** `the_leader_after_three_views_that_fail_at_once_has_the_acknowledgements`, among the transcripts of consensus, is expected to fail. The seed took another course once five failed views gave the turn to the rotation. `sim-lagging-voter` in `.ci/seeds` is expected to fail too.
