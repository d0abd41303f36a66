# K21: after a long outage on full cores, the inquiries about expired envelopes crowd out new ones

State: fixed

**How it showed.** `partition-long` ran at efd3870 on six cores, with seed 2236166276. The chain committed within 1.3 s of the healing, but members went on giving up envelopes for 19 s, and the slowest had its first commit
after 21.5 s. Both limits on time were missed. Nothing was lost and no answer was wrong.

**Cause.** What validators took in the first seconds of the cut has expired by its end: some 4,600 envelopes. Their expiry can be proven only once blocks commit again. That takes a quorum's statements for each, 50,000 in all, and
every client asked for all of its own at once, with up to 64 inquiries of f+1 questions each. It also asked again those who had already answered, which made up to a third of the answers. Nothing let new envelopes go first.

Sixteen validators and a hundred members on one small machine have no time to spare for that. The validators refuse next to nothing. They answer late, so standbys step in and add to the load, and an envelope that finds no lead within its member's
patience is counted as refused. These are single runs with a cut of 33 s, on five cores of a busy machine:

| Validators | tx/s | Client | Recovery, ms | Worst member's p99 from 10 s after, ms |
|---|---|---|---|---|
| 4 | 5,000 | as it was | 3,346 | 1,440 |
| 16 | 1,200 | as it was | 7,775 | infinite |
| 16 | 1,200 | inquiries put off until the load has ended | 2,370 | 1,360 |
| 16 | 1,200 | nobody is asked again who has stated the expiry | 7,146 | 1,368 |
| 16 | 1,200 | that, and one inquiry at a time | 3,173 | 1,760 |
| 16 | 5,000 | the same | 3,603 | 3,376 |

In the first row each validator has as many statements to sign as in the scenario, but the cores suffice. The third shows that the inquiries are the cause. Python's client asked in much the same way, and Java's is the Rust one.

The slow recoveries of `restart-all`, `old-disk` and `partition-firewall` on the same six cores are not this bug, since no envelope expired in them. They look like [C21](c21-hundred-recover-late.md).

**Attempts.** The last three rows were built and run, and none is kept. Not asking twice seems to shorten the trouble, but does not end it. One inquiry at a time ends the wait for the first commit. But at the scenario's rate it still misses the p99,
and 508 transactions had no verdict 30 s after the load, which violates P5. It would also make a member with cores to spare wait minutes for verdicts that now take seconds.

**Fix.** In Rust and Python, the inquiries about expired envelopes take turns (`policy/pace.rs`, `_pace.py`). A *round* asks every validator once.

- One round may be open for each 32 envelopes of the backlog, however slow the answers are. So a backlog of up to 2,048 takes at most 32 rounds in a row.
- One more may be open for each round that is prompt, and one less for each that is not, up to 64 as before. A round is prompt once f+1 validators have answered
  within their round trip and 100 ms, or one has given the certified result. So slow liars cannot hold the number down.
- Validators that have stated the expiry are asked last, which mostly means not at all. They are not left out, since they may bring the news of a later epoch.
- While the chain stands still, no round is prompt and turns are rare. So an inquiry that has waited a second for its first asks one validator whether there is a result.

What counts as a proof has not changed. These are single runs with the same cut and seed, on six cores of a busy machine:

| Validators | tx/s | Client | Recovery, ms | Worst member's p99 from 10 s after, ms | Without a verdict |
|---|---|---|---|---|---|
| 16 | 1,200 | before | 18,246 | infinite | 0 |
| 16 | 1,200 | after | 3,624 | 1,744 | 0 |
| 16 | 5,000 | after | 17,633 | infinite | 0 |
| 16 | 5,000 | after | 23,263 | infinite | 0 |
| 16 | 5,000 | inquiries put off until the load has ended | 6,643 | 7,168 | 0 |

At 5,000 these cores miss the limits even without inquiries. The two runs with the fix also had a busier machine: their median wait before the cut was 3 s and 2 s, against 1.2 s in the last row.
So we cannot say how much of the difference the inquiries make, but they seem to make some. **What is left** is the least number of rounds, which grows with the backlog. It is what gives every envelope
its verdict soon, and one round at a time failed to do that.
The whole scenario, with its five minutes, has not been run again.

**Tests.** `a_new_envelope_does_not_wait_behind_the_inquiries_about_expired_ones` failed before. Sixteen scripted validators share one processor on a simulated clock, and it now also demands every verdict.
In Python `test_validators_that_are_busy_are_asked_about_few_expired_envelopes_at_once` fails without the fix. Three more guard against what a pace could break:
`slow_liars_do_not_hold_down_the_pace_of_inquiries`, `a_backlog_gets_its_verdicts_although_no_answer_is_prompt` and `a_result_does_not_wait_behind_expiries_that_a_stalled_chain_cannot_prove`.
Python's `test_aftermath.py` checks the same. `a_new_envelope_does_not_wait_behind_a_very_long_backlog_either` is expected to fail.

**Cost.** Verdicts on a backlog come later. With prompt validators that is a few round trips. If no answer is prompt, as on full cores or behind a slow proxy, it is up to 32 rounds in
place of one or two: 100 envelopes take 25 s if each answer takes 500 ms. While the chain stands still and a backlog waits, an expired envelope that had settled gets its result a second later,
or [some seconds later](k23-result-behind-a-backlog.md) if the validator that is asked denies it. No format changes.

**Review.** Python's rounds were read against the old inquiry. Each answer is verified as before, and a proof is still a quorum of the latest epoch, checked against the verifier at the moment of the verdict.
In both clients those who stated an expiry in an older epoch are asked again. No turn was lost when 100 inquiries were given up in a round, in line or in a glance (`inquiries_that_are_given_up_leave_no_turn_taken`, also in Python).
The test that was expected to fail has the same load and limit as before. Python's three new tests passed 60 times each, with room to spare. One new bug was found and fixed, [K23](k23-result-behind-a-backlog.md).

**The last fix.** [Inquiries in groups](../groups.md#expired-envelopes) have replaced the turns, the glance and the canvass. `a_new_envelope_does_not_wait_behind_a_very_long_backlog_either`, which was expected to fail, passes.
