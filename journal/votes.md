# Broadcast votes, or collected ones

**The problem.** If each validator sends its vote to every other, a view costs n² messages, which is 90,000 at 300
validators. Most of the HotStuff family instead sends votes to the next leader, which collects them and broadcasts the
QC. That costs a second message delay in every view. We expected broadcast to win at 100 validators, and did not know
about 300.

**The answer.** We built both, and broadcast wins at both sizes. Collecting saves only 28% of the writes, and adds
340 ms or more to the p99. The figures are the first version's.

## The competitor

[`experiments/collected-votes`](../experiments/collected-votes) keeps early proposals, [optimistic tips](lane-tips.md)
and broadcast endorsements, so only the votes differ. We did three things to be fair to it.

- The next three leaders all collect the votes and broadcast the QC, and a validator goes by the first to arrive.
  Silent leaders are left out.
- A view that drags on or times out falls back on broadcast, so dead collectors need not cost the view.
- Votes no longer show who is alive, so endorsements do, and silent leaders are still skipped at once.

The number of collectors matters. This is a healthy network of 100, and slashes separate seeds 0, 1 and 2.

| Collectors | p50, ms | p99, ms | Blocks/s |
|---|---|---|---|
| 1 | 1,496 / 1,494 / 1,498 | 1,900 / 1,914 / 1,921 | 3.1 |
| 2 | 1,503 / 1,502 / 1,502 | 1,865 / 1,863 / 1,858 | 3.4 |
| 3 | 1,387 / 1,387 / 1,389 | 1,715 / 1,730 / 1,720 | 3.8 |

We stopped at three because no later leader is known yet. In `tallyrun-lab sim --seeds 0..3000` the
patch broke no safety rule. Four seeds took over 5 s to recover, which none does without it.

## In the simulator

These are runs of `tallyrun-lab forecast --cases healthy,killed --seed S` at 4f496e7, and for 300 validators with
`--validators 300 --seconds 12`. They count message delays only, at the worst honest validator, and processors cost
nothing. In `killed` a third die at once, the next leaders among them, and "late" is the second half of the run. Writes
are packets from each validator. A figure without slashes is the median of the seeds.

| Validators | Case | Votes | p50, ms | p99, ms | Late p99, ms | Blocks/s | Writes/s |
|---|---|---|---|---|---|---|---|
| 100 | healthy | broadcast | 1,042 | 1,251 / 1,265 / 1,250 | | 5.1 | 1,755 |
| 100 | healthy | collected | 1,387 | 1,715 / 1,730 / 1,720 | | 3.8 | 1,255 |
| 100 | killed | broadcast | 1,253 | 2,863 / 2,060 / 2,949 | 1,403 / 1,391 / 1,394 | 3.7 | 1,092 |
| 100 | killed | collected | 1,768 | 3,143 / 3,283 / 4,854 | 1,908 / 1,962 / 2,000 | 2.5 | 832 |
| 300 | healthy | broadcast | 1,080 | 1,304 / 1,300 / 1,310 | | 5.0 | 4,671 |
| 300 | healthy | collected | 1,390 | 1,643 / 1,641 / 1,640 | | 3.8 | 3,349 |
| 300 | killed | broadcast | 1,278 | 2,564 / 2,368 / 2,959 | 1,446 / 1,447 / 1,453 | 3.7 | 3,030 |
| 300 | killed | collected | 1,747 | 3,560 / 3,584 / 3,395 | 2,106 / 2,622 / 2,174 | 2.4 | 2,267 |

## Why broadcast stays

Collecting saves 28% of the writes, and not the order of magnitude that counting votes suggests. Every validator still
sends its batches and endorsements to every other, and batches that shared a write with a vote now need writes of their
own. Letting [endorsements share writes](endorsements.md) (`--lazy-endorsements`) takes it only from 1,255 to 1,075
writes a second (100 validators, seed 0). At about [20 µs a write](links-cpu.md), the saving at 300 validators is 0.03
of a core.

For that it adds 340 ms to the healthy p99 at 300, and with a third dead it stays above 2 s. It could
win only where validators are so short of CPU that the simulator's premise fails.

## On real machines

These are single runs of `quayline --seconds 20 --accounts 1000000` at 4f496e7, with 300 healthy validators on 99
machines.

| Votes | p50, ms | Worst member's p99, ms | Ordering, cores |
|---|---|---|---|
| broadcast | 1,152 | 7,776 | 0.098 |
| collected | 1,560 | 1,912 | 0.072 |

The first run's p99 is spoiled, because some machines were still busy with the run before and started late. A
[two-minute run](first-version.md#on-separate-machines) with broadcast votes gave 1,440 ms. The medians and the CPU bear
out the simulator.

## Real processes, with a crash

These are runs of `crash-third --validators 300 --rate 2000 --seconds 45` at 4f496e7, in turns on one 32-core Xeon, with
every answer checked. That machine is saturated, which is the case in which collecting could win. "Healthy" is the
median of each second's p99 before the crash.

| Votes | Healthy, ms | p99 from 10 s after 99 are killed, ms | Longest gap between commits, ms | Ordering, cores |
|---|---|---|---|---|
| broadcast | 1,952; 2,008; 1,800 | 1,840; 1,912; 2,336 | 2,678; 2,182; 2,591 | 0.050 |
| collected | 2,032; 2,080; 2,016 | 2,256; 2,864; 2,192 | 1,596; 4,551; 2,261 | 0.044 |

The lack of CPU takes most of broadcast's lead while all are up, but collecting does not win even here.
