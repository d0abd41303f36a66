# K14: liars that flooded their links stopped commits for 20 s, and false certificates overwhelm one machine

State: open, in part

**How it showed.** On 100 machines of two cores, 33 `link-abuser`s stopped commits for 20 s, and a quarter of the transactions expired. Among 40 on one machine they cost 9.3 s.
And 100 validators on one machine did not withstand 33 that sent false certificates.

**Cause.** We traced it at 9f4fade with `liars --liars link-abuser --loss 0.1 --seed 3157554293`, sixteen validators on six busy cores. The worst member's p99 was 24 s. With the clocks
[slowed to a third](../ordering-cpu.md#how-it-was-measured), which gives every thread the time that it wants, it was 4.3 s, and no honest view failed. So it takes both the flood and a lack of cores.

1. The budget let flooders have two thirds of a whole core, whatever the thread really got. So the machine was full, and every honest message waited for a core at each end.
2. A flooder was read seconds late, until its link was given up, and then at once on the next link. That happened at another time at each validator. So a leader held batches that most voters lacked.
3. Voters distrusted such a lane only in the moments in which its author was over its budget, which it was not while its link was down. And the leader took the other flooders to hold the lane too. So it ordered it.
4. One voter then did not get the batches within 2Δ, and timed out with `missing_batches`. Each of the five turns of honest leaders that failed first began so. The flooders counted as silent, so no quorum was left, and all others joined at once.
5. The honest leader was benched, or owed its next turn if its QC came after all.

False certifiers cost time in another way. Each is a suspect, whose turn fails, and seven in a row took 2.2 s. And the search for their bad votes was charged to them, so on a slow machine they were heard late too.

**Fix.** [The protocol](../../crates/consensus/README.md#4-budgets-throttle-and-never-cost-a-vote) has the rules.

- A peer that sends junk is cut off, and so is a suspect that costs far more than others. Its socket stays open and unread, so the system drops the rest of the flood.
- The budget is two thirds of the time in which the thread does not wait for a core.
- That alone would make honest peers wait on a slow machine. So nobody waits while the budget has room, nor ever for using less than four times what the median peer does. This replaces the charge of every step
  times the number of peers that had just been read. That had also put all peers 7 s into debt for `live answers` after a restart of all, when each had asked for one block.
- A flooder stays distrusted for up to 5 s, and flooders count as lacking each other's lanes.
- A suspect's first offence leaves it no debt, and its signatures for views long past are not checked.

**What we did not do.** A peer that only floods is not cut off, nor given a smaller share. With 33 flooders an honest peer that carries a heavy member, or supplies a snapshot, is over its even share too, so liars could bring either on it.
And only junk that no other validator can have caused is proof. A frame that is too long, or a list that is over its limit, may have been passed on.

**Figures.** Single runs of `liars --loss 0.1` for 12 to 15 s on six cores, in ms.

| Liars | Validators | Clocks slowed | Worst member's p99 | Failed views of honest leaders |
|---|---|---|---|---|
| `link-abuser` | 40 | 2 times | 3,632, all from silent leaders in the first second | none |
| `chatterer` | 16 | 3 times | 3,232 | none |
| `chatterer`, beside a compiler | 16 | not at all | **5,248** | not counted |
| `chatterer`, without the rule for each other's lanes | 16 | not at all | **14,784** | 3 |

Since then, a deputy leads in the place of a suspect, or of a peer that is cut off. These are single runs of `liars --validators 40 --loss 0.1 --seconds 20 --seed 81723` on 32 quiet EPYC cores.

| Liars | Worst member's p99 at 9f4fade | With deputies |
|---|---|---|
| `false-certifier` | | 1,912 |
| `costly` | 7,552 | 7,072 |
| `withholder` | 2,672 | **3,072** |
| `junk` | 3,280 | **3,808** |
| mixed | 3,840 | **5,280** |

`link-abuser` gave **3,680** in 12 s with slowed clocks, and under 2,100 for all members together from the second second on. The last three were worse by more than a tenth, which was [E20](e20-standbys-in-lumps.md) and, for `junk`, C55. After E20, `link-abuser` gave 2,656 in 8 s with slowed clocks, but **3,744** in 20 s of real time, which was [E23](e23-left-with-a-cut-off-home.md).

The `chatterer` is new. It floods as the `link-abuser` does, but with true messages, so that the rules for a peer against which nothing is proven stay under test.

**Tests.** `a_peer_whose_datagrams_are_junk_gets_no_new_link_for_longer_each_time`, `junk_gets_its_sender_cut_off_but_nothing_does_that_a_later_release_or_a_relay_could_send`,
`flooders_count_among_those_who_lack_the_batch_of_a_flooder_and_of_nobody_else`, `when_all_peers_lack_a_block_at_once_their_next_answers_are_still_live`, and those in `budget.rs` and `culprits.rs`.
`false_certificates_do_not_stop_commits_on_full_cores` and `floods_do_not_stop_commits_on_full_cores` are still expected to fail. They slow sixteen simulated validators eighty times, until a healthy network only just keeps up.
A pairing then takes 112 ms, so the one search for the bad votes takes seconds. The simulator cuts nobody off.

**Cost.** A validator that is cut off by all cannot serve its members, who go to another. A suspect with a heavy lane can be cut off for that alone.

## Known issue

If validators have no cores to spare, liars that flood them with true messages, and so cannot be convicted, can leave members without results for 15 s or more. Give each validator
[its cores](../../docs/operate/operating.md). Tests: `false_certificates_do_not_stop_commits_on_full_cores` and `floods_do_not_stop_commits_on_full_cores`.
