# K6 = O10: commits resume late if the quorum needs a validator that is far behind

State: open, in part

**How it showed.** One of four was cut off for two minutes, and another was killed before the healing. Nothing committed for 12 s.
After five minutes away it took 22 s on the simulated clock.

**Cause.** A vote needs the chain's blocks, and the batches of the last one alone. But blocks were fetched no further than a page ahead of their batches, which come 32 blocks at a time,
and the tip's batches were not sought until the older ones were nearly all there.

**Fix.** After a failed view a validator [fetches the blocks first, and votes on the tip](../docs/protocol.md#catching-up). The rules of safety are as they were: it holds every block, and syncs the batches
that it votes for. On the simulated clock the next commit now comes within 3.9 s after up to two minutes away, and after 10.7 s for 400 s away.
With real validators, the first new envelope of the case above committed after 5.3 s in one run and 4.9 s in another, both on cores that were also compiling. So two minutes are the edge.

**What is left.** Pages of blocks still take a round trip each, so a long enough absence misses the 5 s. After a restart, rule 6 demands the old batches before any vote, so that case is as slow as it was.
And a result is certified only once a quorum has executed it. To vote without the older blocks would need another proof, which we have not attempted.
Each epoch that a validator has missed costs it two round trips, however short the epoch was. In seed 6408 of `sim --epochs` one is six epochs behind, and its own lane misses the 5 s although the chain does not.

**Tests.** `commits_resume_in_time_when_the_quorum_needs_a_validator_that_is_two_minutes_behind`, whose cases took up to 10 s before the fix.
`commits_resume_in_time_when_the_quorum_needs_a_validator_that_is_far_behind` is still expected to fail, after 300 s away.
So is `on_a_long_chain_a_lane_commits_in_time_after_its_disk_was_lost`, in which only the laggard's own lane is late. And so is `sim-6408` in `.ci/seeds`.

**Cost.** A validator that is behind may hold 2,048 more blocks, which is about 10 MB among 100, and the batches of `max_uncertified_work` and one block more.

**Review.** A vote from behind passes through the same checks as any other. It vouches for its own block's batches alone, and each ancestor has a QC, whose honest voters synced that ancestor's.
On the simulated clock the laggard, another validator, or all three were restarted at six moments of a catch-up, and the epoch was ended at eighteen. The chain always went on.

## Known issue

If the quorum needs a validator that was cut off for more than about two minutes, or that has restarted far behind, commits resume only as it catches up. That takes 1 to 5 s for each minute
that it was away. Certified results come later still, and took 7.5 s after two minutes away. Let a validator catch up before another is stopped. Test:
`commits_resume_in_time_when_the_quorum_needs_a_validator_that_is_far_behind`.
