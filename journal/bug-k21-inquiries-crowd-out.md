# K21: after a long outage on full cores, the inquiries about expired envelopes crowd out new ones

State: open

**How it showed.** `partition-long` ran at efd3870 on six cores, with seed 2236166276. The chain committed within 1.3 s of the healing, but members went on giving up envelopes for 19 s, and the slowest had its first commit
after 21.5 s. Both limits on time were missed. Nothing was lost and no answer was wrong.

**Cause.** What validators took in the first seconds of the cut has expired by its end: some 4,600 envelopes. Their expiry can be proven only once blocks commit again. That takes a quorum's statements for each, 50,000 in all, and
every client asks for all of its own at once, with up to 64 inquiries of f+1 questions each. It also asks again those who have already answered, which made up to a third of the answers. Nothing lets new envelopes go first.

Sixteen validators and a hundred members on one small machine have no time to spare for that. The validators refuse next to nothing. They answer late, so standbys step in and add to the load, and an envelope that finds no lead within its member's
patience is counted as refused. These are single runs with a cut of 33 s, on five cores of a busy machine:

| Validators | tx/s | Client | Recovery, ms | Worst member's p99 from 10 s after, ms |
|---|---|---|---|---|
| 4 | 5,000 | as it is | 3,346 | 1,440 |
| 16 | 1,200 | as it is | 7,775 | infinite |
| 16 | 1,200 | inquiries put off until the load has ended | 2,370 | 1,360 |
| 16 | 1,200 | nobody is asked again who has stated the expiry | 7,146 | 1,368 |
| 16 | 1,200 | that, and one inquiry at a time | 3,173 | 1,760 |
| 16 | 5,000 | the same | 3,603 | 3,376 |

In the first row each validator has as many statements to sign as in the scenario, but the cores suffice. The third shows that the inquiries are the cause. Python's client asks in much the same way, and Java's is the Rust one. Neither was run.

The slow recoveries of `restart-all`, `old-disk` and `partition-firewall` on the same six cores are not this bug, since no envelope expired in them. They look like [C21](bug-c21-hundred-recover-late.md).

**Attempts.** The last three rows were built and run, and none is kept. Not asking twice seems to shorten the trouble, but does not end it. One inquiry at a time ends the wait for the first commit. But at the scenario's rate it still misses the p99,
and 508 transactions had no verdict 30 s after the load, which violates P5. It would also make a member with cores to spare wait minutes for verdicts that now take seconds. What is left to try is a number of inquiries that grows while their answers
are prompt and shrinks when they are not, in a way that slow liars cannot hold down.

**Test.** `a_new_envelope_does_not_wait_behind_the_inquiries_about_expired_ones` is expected to fail. Sixteen scripted validators share one processor on a simulated clock. It passes with one inquiry at a time, so a fix must pass the scenario too.

## Known issue

If validators have no cores to spare, as when 16 share six, new envelopes can be slow or be given up for 20 s after an outage that has outlasted the envelopes on their way, while clients collect the proofs of those expiries. Nothing is lost: submit the
same envelope again, and give each validator [its cores](../docs/operating.md). Test: `a_new_envelope_does_not_wait_behind_the_inquiries_about_expired_ones`.
