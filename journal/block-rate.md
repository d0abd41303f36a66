# Ten blocks a second

## The problem

With half the delays, 100 validators on one machine made 9.2 to 9.9 blocks a second, and the aim is 10.
The simulator, whose CPUs are free, made 10.9. So a round took some 14 ms more than its messages.

    tallyrun-lab run scenarios/quayline-local.toml --rate 10000 --delays continents-half --seconds 15 --out DIR

Names in capitals are variables of [`experiments/block-rate`](../experiments/block-rate). The machine is the
32-core Xeon. Its speed drifts by some 5% within minutes, so only the runs of one table, which took turns,
should be compared.

## Where a round goes

A profile is flat: a quarter BLS, over a third kernel, the rest in crumbs. So we stamped each step from
the vote that completes a quorum until our own next vote is written, 7,760 times (`AHEAD=50`), in ms:

| | Pairing | Until the proposal is at hand | Its batches; signing | Appending | Disk thread wakes | Sync | Ordering wakes | Writing | All |
|---|---|---|---|---|---|---|---|---|---|
| Median | 2.1 | 0.3 | 0.3 | 0.2 | 0.5 | 1.1 | 0.4 | 1.0 | 13.4 |
| Mean | 3.2 | 3.1 | 2.0 | 0.9 | 1.9 | 1.9 | 1.5 | 1.6 | 15.9 |

No step is large. The machine is a third idle, but most validators do all of this at the same instant, so
each step may wait for a core. In half of these spans the validator also signed an endorsement, and in
two of five it wrote something else to all its peers first.

## Proposing before the own vote

We had [tried and dropped this](latency.md#what-we-tried): it made more blocks and no shorter wait. That was
while the farthest region still led, and its blocks made the tail. With those leaders excused it does both.
`forecast --seconds 30`, p99 in ms for seeds 0, 1 and 2, and blocks a second:

| Propose after this many of 100 votes | Full delays | | Half delays | |
|---|---|---|---|---|
| the own vote, which follows 67 | 1,195; 1,194; 1,188 | 5.6 | 628; 627; 628 | 10.9 |
| 59 | 1,166; 1,177; 1,169 | 5.8 | 627; 626; 628 | 11.2 |
| 51 | 1,174; 1,164; 1,174 | 5.9 | 629; 630; 629 | 11.3 |
| 41 | 1,171; 1,178; 1,174 | 5.9 | 627; 632; 634 | 11.3 |
| 31 | 1,269; 1,268; 1,266 | 5.9 | 658; 653; 659 | 11.4 |

Too early, and the block only waits at the voters while newer batches miss it. A fixed count is too early
in two more cases. With 33 dead everybody waits for the same last vote, so no leader is late, and 51
cost 40 ms (1,408 to 1,454 against 1,393). With seven validators, four of five votes cost 42.

So the measure is the votes that can be spared: a leader goes ahead when it lacks fewer than three quarters
of them. That is from 44 votes of 100, and never with a bare quorum or with seven validators. Going by the
chain's count of lateness instead (`LATE=1`) also spared the bare quorum, but lost the gain: 1,181 to 1,195.

The price is one more view under rule 6, so a validator that restarts may miss one more turn. Against 33
withholders it loses 0.3 more views at their first strike, with the same p99 (1,456 against 1,453, means of
32 seeds). Not counting accusers as spare removes that, but left lane forkers' longest gap at 400 ms, not 329.

## The rest

Blocks a second in each run:

| | |
|---|---|
| Before | 9.2; 9.2 |
| `TICK=100` | 9.2; 9.5 |
| `AHEAD=50` | 9.9; 9.7 |
| and every batch at once to all | 9.6; 9.9 |

| With `AHEAD=50` | |
|---|---|
| Alone | 9.9; 10.1 |
| `DEFER=1` | 10.0; 9.9 |
| `SCHED_BATCH` for execution, signatures and the API | 9.7; 9.9 |
| Time slices of 0.1 ms for the disk thread | 10.0; 9.9 |
| and of 20 ms for execution and signatures | 10.2; 10.1 |
| Lower priorities for those two, which [starve them at saturation](baseline.md) | 10.2; 10.0 |

| With `AHEAD=43` | |
|---|---|
| Alone | 10.0; 9.7; 9.9; 9.9 |
| **`RIDE=1`** | **10.0; 10.0; 10.1; 10.2** |
| and `INLINE=1` | 10.1; 10.3; 10.3; 10.4 |

We kept `RIDE`, which is one condition and saves writes exactly when cores are short. `INLINE` is faster still,
and we left it: a disk that stalls would then stall the links too, and a validator with cores of its own has
nothing to gain from it.

Our wrong guess was that earlier proposals leave room for lazier batches. `FLUSH=2` saves 0.005 of a core at the
same block rate, but together with `RIDE` it took the p99 against lane forkers from 1,459-1,884 to 1,601-1,972
(six seeds), because the endorsement's write had been carrying batches too.

[Performance](../docs/performance.md) has the runs of a minute. They lie on both sides of 10. The disk is not what is left:
with the data in memory (`--out` on tmpfs) three runs gave 10.3, 10.3 and 10.0, against 10.1, 10.0 and 10.2.
