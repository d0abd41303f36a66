# Broadcast votes, or collected ones

Broadcast votes cost n² messages a view, which is 90,000 at 300 validators. Most of the HotStuff
family sends them to the next leader instead, and pays a second message delay in every view. We expected
broadcast to win at 100, and did not know about 300.

## The competitor

[`experiments/collected-votes`](../experiments/collected-votes) keeps early proposals, optimistic tips
and broadcast endorsements, so only the votes differ. To be fair to it:

- The next three leaders all collect and broadcast the QC, and a validator goes by the first to arrive.
  Silent ones are left out.
- A view that drags on or times out falls back on broadcast, so dead collectors need not cost the view.
- Votes no longer show who is alive, so endorsements do, and silent leaders are still skipped at once.

The number of collectors matters (100 validators, healthy, seeds 0 / 1 / 2, in ms):

| Collectors | p50 | p99 | Blocks/s |
|---|---|---|---|
| 1 | 1,496 / 1,494 / 1,498 | 1,900 / 1,914 / 1,921 | 3.1 |
| 2 | 1,503 / 1,502 / 1,502 | 1,865 / 1,863 / 1,858 | 3.4 |
| 3 | 1,387 / 1,387 / 1,389 | 1,715 / 1,730 / 1,720 | 3.8 |

We stopped at three because no later leader is known yet. In `tallyrun-lab sim --seeds 0..3000` the
patch broke no safety rule, and four seeds missed the 5 s to recover (none does without it).

## In the simulator

`tallyrun-lab forecast --cases healthy,killed --seed S` at 4f496e7, and for 300 with `--validators 300
--seconds 12`. These are message delays only, with CPUs for free: ms at the worst honest validator, for
seeds 0 / 1 / 2. In `killed` a third die at once, the next leaders among them, and "late" is the second
half of the run. Writes are packets a second from each validator. Without slashes, a figure is the
median of the seeds.

| Validators | Case | Votes | p50 | p99 | Late p99 | Blocks/s | Writes |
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

Collecting saves 28% of the writes, not the order of magnitude that counting votes suggests. Every
validator still sends its batches and endorsements to every other, and batches that rode with a vote
now need writes of their own. Adding `--lazy-endorsements` takes it only from 1,255 to 1,075 (100
validators, seed 0). At about [20 us a write](links.md), the saving at 300 is 0.03 of a core.

For that it adds 340 ms to the healthy p99 at 300, and with a third dead it stays above 2 s. It could
win only where validators are so short of CPU that the simulator's premise fails.

## On real machines

`quayline --seconds 20 --accounts 1000000` at 4f496e7, 300 validators on 99 machines, one run each, healthy:

| Votes | p50 | Worst member's p99 | Ordering, cores |
|---|---|---|---|
| broadcast | 1,152 | 7,776 | 0.098 |
| collected | 1,560 | 1,912 | 0.072 |

The first run's p99 is spoiled: some machines were still busy with the run before and started late. The
two-minute run of [the shipped code](../docs/performance.md) gave 1,440. The medians and the CPU bear out
the simulator.

## Real processes, with a crash

`crash-third --validators 300 --rate 2000 --seconds 45` at 4f496e7, in turns on one 32-core Xeon, with every answer checked.
That machine is full, which is the case in which collecting could win. "Healthy" is the median of each second's p99 before the crash.

| Votes | Healthy | From 10 s after 99 are killed | Longest gap | Ordering, cores |
|---|---|---|---|---|
| broadcast | 1,952; 2,008; 1,800 | 1,840; 1,912; 2,336 | 2,678; 2,182; 2,591 | 0.050 |
| collected | 2,032; 2,080; 2,016 | 2,256; 2,864; 2,192 | 1,596; 4,551; 2,261 | 0.044 |

The lack of CPU takes most of broadcast's lead while all are up, but collecting does not win even here.
