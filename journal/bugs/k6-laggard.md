# K6 = O10: commits resume late if the quorum needs a validator that is far behind

State: open, in part

**How it showed.** One of four was cut off for two minutes, and another was killed before the healing. Nothing committed for 12 s.
After five minutes away it took 22 s on the simulated clock.

**Cause.** A vote needs the chain's blocks, and the batches of the last one alone. But blocks were fetched no further than a page ahead of their batches, which come 32 blocks at a time,
and the tip's batches were not sought until the older ones were nearly all there. And a result is certified only once a quorum has executed it, which takes all the batches.
In `laggard` of [the check from outside](../outside-check.md), the 570 missing blocks were there after about 2.5 s, and their batches took 6 s more, at a round trip for every 32 blocks. Execution kept up with them.

**First fix.** After a failed view a validator [fetches the blocks first, and votes on the tip](../../crates/consensus/README.md#catching-up). The rules of safety are as they were: it holds every block, and syncs the batches
that it votes for. That brought the receipts in time after two minutes away, but not the certified results, and did nothing after a restart.

**Second fix.** A validator that sees no results being certified asks for up to eight pages of blocks at once, and for the batches of whole stretches of small blocks, up to 512 blocks ahead
(`steps/stretches.rs`). It uses the same two requests as before, and no rule of voting has changed. Dropping a committed block from a long tree no longer sorts the tree.

| Seconds until a new block has committed at the laggard too, on the simulated clock | 2 min away | 5 min | 10 min | 15 min | 20 min |
|---|---|---|---|---|---|
| Cut off | 1.9 | 2.6 | 3.7 | 5.1 | 6.5 |
| Restarted as well | 3.2 | 4.1 | 4.8 | 6.1 | |

That clock leaves out the processor and the lines' capacity. With real validators, in `laggard` with the seed 749715522, the first new certified result came after 3.8 s, and after 8.8 s without the second fix. The two ran side by side, beside a compiler.
**But `laggard` is not yet clean.** With the seeds 1046167449 and 539099905, in which about 800 blocks are missed, it took 5.6 and 5.4 s, with both runs sharing five cores. The check called the first inconclusive, on a saturated machine,
and the second a violation. Beside a compiler they took 5.9 and 6.7 s. They have not been run on cores of their own, nor without the second fix.

**Third fix.** [Every validator now catches up at full speed](../fetching-blocks.md), whether or not it is awaited, with a sliding window, and ahead across epochs that have ended. On the simulated clock
2, 5, 20 and 40 minutes away take 1.6, 2.25, 4.0 and 5.45 s.

**What is left.**

- The time still grows with what was missed. Each block takes a pairing, and all its transactions must be fetched, checked and executed. Large blocks gain nothing from the second fix, so under a heavy load the limit is far below two minutes; we have not measured it.
  A snapshot is still taken only beyond `max_replay_mib`. To vote without the older blocks would need another proof, which we have not attempted.
- An epoch that has ended and is longer than a page, or has more than 256 KiB of batches, still costs a round trip or two of its own.

**Tests.** `commits_resume_in_time_when_the_quorum_needs_a_validator_that_is_two_minutes_behind` and `…_that_is_far_behind` now also wait until the laggard has the new block. Beside them are `…_that_has_restarted_far_behind`,
`…_that_has_missed_the_end_of_an_epoch` and `liars_that_answer_no_request_cannot_keep_a_validator_that_the_quorum_needs_behind`. With the second fix switched off all five fail, after 9 to 23 s.
The peer in `several_pages_without_qcs_are_fetched_although_every_other_answer_is_lost` now ignores a request for what lies beyond its chain, as a real one does.

Expected to fail is `commits_resume_in_time_however_far_behind_the_validator_is_that_the_quorum_needs`, after 40 minutes away. Since the third fix, the same after 20 minutes is an ordinary test, as are
`on_a_long_chain_a_lane_commits_in_time_after_its_disk_was_lost` and `sim-6408` in `.ci/seeds`.

**Cost.** A validator that is behind may hold 2,048 more blocks, which is about 10 MB among 100, and the batches of `max_uncertified_work` and one block more. Stretches add at most 8 MiB of work, and about 4 MB for their blocks' bookkeeping among 100.
While no results are certified, two peers each send it about a megabyte of blocks at once, and a liar that was asked may have up to eight long pages decoded, where it had one (two among 100). No format has changed.

**Review** of the first fix. A vote from behind passes through the same checks as any other. It vouches for its own block's batches alone, and each ancestor has a QC, whose honest voters synced that ancestor's.
On the simulated clock the laggard, another validator, or all three were restarted at six moments of a catch-up, and the epoch was ended at eighteen. The chain always went on.

**Review** of the second fix. With the old way of dropping a block computed beside the new one, the simulator's tests gave the same tree every time, over 8,000 times with forks in it.
That must be so: if the new root's parent is the only other block that is no higher, all the rest descend from the root. 1,370 fresh seeds of `sim` were run, with epochs, absences, withholders and the adversary, and none broke a promise.
On the simulated clock, near liars that sent pages and no batches, or only some of the pages, did not delay the return beyond 3 s. With 40% of all answers lost it took 5 to 7 s after two minutes away.
A laggard that was served no batches kept to about 75 requests a second. A restart in the middle of the catch-up asked for far too much ([C46](c46-restart-while-catching-up.md)).
By reading, a page that was not expected is dropped, and its sender is not suspected. Real validators, narrow lines, and liars that answer at the last moment were not tried.
The changed tests are as strict or stricter, and the seeds of the expected failures give the same result each time.

## How far behind 5 s are possible

A certified result takes the laggard's signature on a root, so it must first hold the state. About 1.5 s go to the links, a failed view and the new block itself, as the simulated two minutes show. That leaves 3.5 s to catch up.
These are calculated from [the roofline](../fetching-blocks.md#the-roofline), at five blocks a second, and not measured:

| The limit | Blocks a second | The longest absence |
|---|---|---|
| A pairing for each block, under a light load | 830 | 10 minutes |
| A line of 1 Gbit/s, at 40,000 transactions a second | 390 | 4.5 minutes |
| A line of 100 Mbit/s, at that rate | 39 | 27 s |
| An execution that is k times as fast as the load | 5k | 3.5k s |

A snapshot helps only if it can be fetched and loaded in those 3.5 s, which is at most 440 MB on the faster line. So no fix keeps the 5 s for every absence and state.
Real validators reach about two minutes under a light load, a fifth of the bound.

## Known issue

If the quorum needs a validator that has missed more than it can fetch and execute in about three seconds, commits and certified results resume only as it catches up. Under a light load two minutes away are the edge, and took 3.8 to 6.7 s; a heavy load,
or epochs that have ended meanwhile, make it worse. Let a validator catch up before another is stopped. Test:
`commits_resume_in_time_however_far_behind_the_validator_is_that_the_quorum_needs`.
