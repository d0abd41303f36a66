# K6 = O10: commits resume late if the quorum needs a validator that is far behind

State: open

**How it showed.** One of four was cut off for two minutes, and another was killed before the healing. Nothing committed for 12 s.
After five minutes away it takes 22 s on the simulated clock.

**Cause.** A validator votes only once it has the whole chain. It fetches 128 blocks at a time, and the batches of 32, so round
trips set its pace.

**Fix.** None has been tried yet. To let it vote on the tip before it has the history changes what a vote rests on, and needs a
proof and the model checker first. More pages in flight would only move the length of absence at which the 5 s are missed.

**Tests.** `commits_resume_in_time_when_the_quorum_needs_a_validator_that_is_far_behind` is expected to fail.

## Known issue

If the quorum needs a validator that is behind, commits resume only when it has caught up, which takes about 5 s for each minute
that it was away. Let a validator catch up before another is stopped. Test:
`commits_resume_in_time_when_the_quorum_needs_a_validator_that_is_far_behind`.
