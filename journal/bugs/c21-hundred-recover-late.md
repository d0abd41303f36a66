# C21: a hundred validators on one machine take over 5 s to recover from a restart of all, a partition or a pause

State: open, in part

**How it showed.** Seven scenarios ran once each at 6ca32d2, with `--validators 100` on 32 idle cores. All seven had passed at
732dbe8. `crash-third`, `silent-third`, `old-disk` and `pause-leaders` still do. `restart-all` (seed 1143500127) recovered in
5,073 ms, `empty-disk` (75113213) in 5,308 ms after its restart of all, and `partition` (1751316920) in 5,734 ms after its even
split, which the lab reports as a violation of P4. Nothing was lost and no answer was wrong.

**Cause.** The machine has no time to spare for the burst of work that follows an outage. We ran 34 validators at 2,000 transactions a second on five cores, which they fill.
These are single runs, in ms:

| | 732dbe8 | 5292157 |
|---|---|---|
| A partition of 12 s | 5,164 | 7,207 |
| A restart of all | 3,478; 4,070 | 4,620; 5,345 |
| `forecast --processors --cases partition`, in which each of 100 has its own core | 1,505 | 1,552 |
| The same for `restart-all`, which leaves out the second of listening | 1,179 | 1,220 |

So the protocol takes no more steps than it did, and 732dbe8 misses too once the cores are full. We did not find which change costs the newer commit its extra second.
The [listening for later epochs](c1-second-chain.md) already overlaps with loading and dialling, and the links take about as long: in the first pair of restarts, both commits voted 1.7 to 1.8 s after their start.

The logs of both commits show views that are lost for nothing, and the simulated clock showed a third way.

1. After a partition the links come back one by one. As soon as a quorum was heard, a leader whose link was 100 ms later counted as silent, lost its turn, and was benched.
2. A validator that starts later than the others sits out later views too. If it leads one, it times out in it at once, but the others still waited half a second for its block.
3. With f down, one timeout leaves too few voters, but the others waited for their longest timer, of up to 1.8 s.

**Fix.** Nobody counts as silent until a quorum has been heard for 3Δ, and a view is left at once in the other two cases. [The argument](../../crates/consensus/README.md#1-while-messages-are-timely-an-honest-leaders-turn-cannot-be-made-to-fail)
that no honest turn fails by this is on the protocol's page. A timeout is always safe, so no rule of safety has changed.
The 34 validators then recovered from the partition in 3,318 ms, and from the restarts in 4,259 and 4,920, again in single runs.

**With 100 real validators, one machine did worse and another well.** The seven scenarios ran once each at f46814a, on the same 32 cores with nothing else running. Only `crash-third` passed. None lost anything or gave a wrong answer.

| Scenario | Seed | At 6ca32d2 | At f46814a |
|---|---|---|---|
| `restart-all` | 1143500127 | recovered in 5,073 ms | 7,022 ms |
| `empty-disk` | 75113213 | 5,308 ms | 7,453 ms |
| `partition` | 1751316920 | 5,734 ms | 9,603 and 10,281 ms, which violate P4 |
| `old-disk` | 1287707479 | passed, with another seed | 5,503 ms, and 24 s until all answered again |
| `pause-leaders` | 2769287080 | passed, with another seed | 10,159 ms |
| `silent-third` | 3155381078 | passed, with another seed | a p99 of 2,432 ms, where 2,000 are allowed |

`restart-all`, `empty-disk`, `old-disk` and `pause-leaders` also missed their limits on the p99 after the fault. These are single runs on a virtual machine whose host is sometimes busy.

On another machine of 32 cores, `partition` with the same seed ran alternately with 732dbe8, three times each, and passed every time. It recovered from the even split in 2,984, 2,252 and 2,574 ms at 732dbe8, and
in 2,184, 2,198 and 2,599 ms at 99703bd, whose product is f46814a's. There the busiest validator took 48 µs for a transaction, and on the first machine 67. So the fixes cost nothing while the cores suffice. Whether they make
full cores worse, or the first machine was slower than on its earlier runs, is not known.

On the first machine again, `partition` with that seed recovered in 13.5 s at 87363c8, in 21.5 s with f05309d reverted, and in 15.2 s with f05309d and c33b0b1 reverted. Those are single runs, and do not point to either commit.

**Links that were never read.** With 34 validators on five cores, an ordering thread gets about a twentieth of a core after the healing, and time to read only a few sockets in each turn. Those who have used least go first, but on such a thread
nobody is ahead of its share, and among equals the order never changed. So the same few sockets were read while they had packets, and the others not at all. After 3 s those links were taken for dead and made anew, which cost more time.
A socket that has had its step now goes last. Before, five runs recovered in 3.9, 5.2, 5.5, 6.6 and 7.9 s, and in three of them about a hundred links or more went down after the healing. After, three runs took 3.8, 4.9 and 5.2 s, and lost 0, 4 and 8 links.
The 100 were not run again.

We also suspected that the core's loop keeps the links from their turn, but counted only about two of its rounds for each of theirs. A profile of those seconds shows no repeated verification. The ordering threads had
47% of the time, and a fifth of all went to the system clearing fresh memory.

**With deputies, and ordinary peers that never wait,** 100 validators on 32 quiet cores recovered from `partition --seconds 45` in 3,272 ms, and from `restart-all --seconds 30` in 6,280. Those are single runs.

**The check from outside** [ran twice with 100 validators](../outside-check.md), and broke the 5 s both times, with 6.4 and 8.1 s. The cores were full. That they are the cause is not proved.

**Tests.** `every_port_is_read_although_each_turn_has_time_for_few_and_those_never_run_dry`, which failed before its fix. The transcripts `a_leader_is_not_taken_for_silent_just_after_the_quorum_has_come_back`, `a_leader_that_has_timed_out_in_its_own_view_is_not_waited_for` and `a_view_is_left_at_once_when_too_few_can_still_vote_in_it`.
All three failed before the fix. Three older transcripts let everybody fall silent in order to silence one leader, and now keep the others heard. Two that count timeouts took one of them from the leader, and now take it from another.
`commits_resume_in_time_after_a_partition_on_full_cores` slows sixteen simulated validators until a healthy network only just keeps up. It failed until
[ordinary peers no longer waited for the budget](k14-flooding-liars.md), which had also made them look silent.

**Cost.** For 720 ms after an outage, a leader that really is dead costs half a second, where it cost nothing.

**Review.** The argument holds: f liars alone are never more than f. But while an honest validator is away as well, a liar that times out at once now makes views fail as fast as messages travel, and Δ then reaches its
limit within 20 s. The return shortens the timers again: after such outages of 1 to 60 s, also repeated ones, four simulated validators committed within 1.6 s. The changed transcripts assert what they did before.
But the one for rule 3 now passed even without that rule, so `rule_3_the_timeout_of_one_who_has_voted_counts_towards_joining` was added, which does not.

**Review** of the turns. A socket that gets no step keeps its place, one that has more goes last, and one that has run dry leaves the list, so none is lost or listed twice. The order by use is as it was.
The small scenarios `narrow-uplink` and `bad-day` pass, as does `liars` with flooders, link abusers and loss, last-moment leaders and concealers, in one run each. That shows no harm, and nothing about 100 validators.

**Review** of the turns, by running. In 2,000 random runs of 2 to 100 ports, with room for one to three steps in a turn, ports ran dry, filled again and were held back. None was lost or listed twice, and none
was passed over in more turns than there are ports. All had used the same.

## Where a restart of all spends its time

`restart-all --validators 100 --seconds 36` ran three times on 32 quiet cores, with [C52](c52-start-on-a-fast-network.md) and [C54](c54-views-lost-beside-a-mute-leader.md) mended. `experiments/restart-of-all` reads the logs. The times are in ms from the first start.

| | First restart, near view 37 | Second, near view 93 | Seven validators, without load to speak of |
|---|---|---|---|
| A quorum has loaded its state | 259 to 303 | 280 to 334 | 123 |
| A quorum has listened for its second, and has its probes answered | 1,382 to 1,789 | 1,725 to 2,375 | 1,092 |
| A quorum has sat out rule 6's two views, and votes | 1,755 to 2,213 | 2,567 to 3,286 | 1,429 |
| The last validator votes | 2,995 to 4,517 | 4,699 to 5,825 | 1,489 |
| The slowest member has a new commit | 3,829; 4,285; 3,372 | **5,675; 5,812;** 4,389 | 2,689 |
| The same before those two fixes, in turns | 3,757; 4,684; 3,939 | **5,838; 6,049; 5,561** | |

The rules thus take about 2.7 s: one of listening, a third of one for two views, and the rest for the first results. All else is the machine. The two restarts differ only in the length of the chain, which all hundred replay
at once. A fifth of them then have their probes answered a view or two later than the others, sit out later views, and keep their members waiting. We have not tried to give the replay a lower priority.
On paper it cannot be enough: no result is certified before a quorum has replayed, and the expected failure is late without any replay. And on Linux an unprivileged thread cannot usually raise its priority again.

The expected failure plays this with sixteen simulated validators on full cores. The first lane commits after 4.6 s and the last after 6.6, although they neither listen nor replay.

Since then the replay has been cut to the last delta, and handshakes are no longer repeated. [The journal](../recovery-at-speed.md#a-restart-of-all) has the figures.

## With release 0.5.0

[The scenarios](../all-scenarios.md#release-050) show the same want of cores in `clearing-day` and `clearing-day-crash`. On full cores results took over 3 s while the nets settled, or while a third caught up, and members turned up to 2.4% back.

With 100 validators, `restart-all` recovered in 3.7 and 3.9 s. Beside another run on the same 32 cores, `partition-firewall` took 7.9 and 5.0 s, and `partition-long` and `mixed-execution` 5.0 and 5.4 s. The last two passed alone.
A returning validator answered again after up to 19 s in `backfill` and `snapshots`, where 15 s are allowed. That has not been traced.

## Known issue

If validators have no cores to spare, as when 100 share one machine, commits can take over 5 s to resume after an outage. A restart of all on 32 quiet cores now takes 3.6 to 4.1 s, but a busy host has added a second.
Give each validator [its cores](../../docs/operate/operating.md). Test: `every_lane_commits_in_time_after_a_restart_of_all_on_full_cores`.
