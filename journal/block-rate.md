# Ten blocks a second

**The problem.** With half the usual delays, 100 validators on one machine made 9.2 to 9.9 blocks a second, and the aim
was 10. The simulator, in which processors cost nothing, made 10.9. So a round of votes took some 14 ms more than its
messages.

**The answer.** No single step was slow; the time went on waiting for a core. Two changes brought the rate to about 10.
A leader proposes shortly before it has voted itself, and an endorsement shares a write with a vote that is about to
leave. Both are still in the product. The figures are the first version's, in which the farthest validators [did not
lead](leaders.md).

    tallyrun-lab run scenarios/quayline-local.toml --rate 10000 --delays continents-half --seconds 15 --out DIR

Names in capitals are variables of [`experiments/block-rate`](../experiments/block-rate). The machine is the
32-core Xeon. Its speed drifts by some 5% within minutes, so only the runs of one table, which took turns,
should be compared.

## Where a round goes

A profile shows no peak: a quarter is BLS signatures, over a third is the kernel, and the rest is in small pieces. So we
timed each step from the vote that completes a quorum until our own next vote is written to the sockets. The table has
7,760 such spans, with `AHEAD=50`.

| Step | Median, ms | Mean, ms |
|---|---|---|
| Verifying the QC (one pairing) | 2.1 | 3.2 |
| Until the next proposal is at hand | 0.3 | 3.1 |
| Gathering its batches, and signing | 0.3 | 2.0 |
| Appending to the log | 0.2 | 0.9 |
| The disk thread wakes | 0.5 | 1.9 |
| The sync | 1.1 | 1.9 |
| The ordering thread wakes | 0.4 | 1.5 |
| Writing to the peers | 1.0 | 1.6 |
| **The whole span** | **13.4** | **15.9** |

No step is large. The machine is a third idle, but most validators do all of this at the same instant, so
each step may wait for a core. In half of these spans the validator also signed an endorsement, and in
two of five it wrote something else to all its peers first.

## Proposing before the own vote

Until now a leader proposed when it had voted for the parent, which it does once the 67 votes for the block before have
come. We had [tried going sooner, and dropped it](latency.md#what-we-tried), because it made more blocks and no shorter
wait. That was while the farthest region still led, and its blocks made the longest waits. Without those leaders it does
both. The table shows `forecast --seconds 30`, with the p99 for seeds 0, 1 and 2.

| Propose after this many of 100 votes | p99 at full delays, ms | Blocks/s at full delays | p99 at half delays, ms | Blocks/s at half delays |
|---|---|---|---|---|
| the own vote, which follows 67 | 1,195; 1,194; 1,188 | 5.6 | 628; 627; 628 | 10.9 |
| 59 | 1,166; 1,177; 1,169 | 5.8 | 627; 626; 628 | 11.2 |
| 51 | 1,174; 1,164; 1,174 | 5.9 | 629; 630; 629 | 11.3 |
| 41 | 1,171; 1,178; 1,174 | 5.9 | 627; 632; 634 | 11.3 |
| 31 | 1,269; 1,268; 1,266 | 5.9 | 658; 653; 659 | 11.4 |

If the leader goes too early, its block only waits at the voters while newer batches miss it. A fixed count is too early
in two more cases. With 33 dead, everybody waits for the same last vote, so no leader is late, and going at 51
cost 40 ms (1,408 to 1,454 ms against 1,393). With seven validators, going at four of five votes cost 42 ms.

So the measure is the number of spare votes, which is how far the active validators exceed a quorum. A leader goes ahead
when the votes that it lacks are fewer than three quarters of those. That is from 44 votes of 100, and never with a bare
quorum or with seven validators. Going by the chain's record of whose votes came late (`LATE=1`) also left the bare
quorum alone, but lost the gain, with 1,181 to 1,195 ms.

The price is that [the rule for starting](../docs/internals/protocol.md#the-rules), rule 6, must cover one more view, so a
validator that restarts may miss one more turn. Against 33 liars who withhold batches, it lost 0.3 more views at their
first strike, with the same p99 (1,456 ms against 1,453, means of 32 seeds). That went away if voters who had complained
of withholding did not count as spare. But then the longest gap between commits against liars who fork their lanes
stayed at 400 ms, and not 329.

## The rest

Each table gives the blocks a second of each run.

| Variant | Blocks/s |
|---|---|
| Before | 9.2; 9.2 |
| `TICK=100`: sockets are read every millisecond, not every two | 9.2; 9.5 |
| `AHEAD=50`: propose after that many votes | 9.9; 9.7 |
| and every batch goes at once to all | 9.6; 9.9 |

| Variant, with `AHEAD=50` | Blocks/s |
|---|---|
| Alone | 9.9; 10.1 |
| `DEFER=1`: a state certificate is checked only after a waiting vote has left | 10.0; 9.9 |
| `SCHED_BATCH` for execution, signatures and the API | 9.7; 9.9 |
| Time slices of 0.1 ms for the disk thread | 10.0; 9.9 |
| and of 20 ms for execution and signatures | 10.2; 10.1 |
| Lower priorities for those two, which [starve them at saturation](baseline.md) | 10.2; 10.0 |

| Variant, with `AHEAD=43` | Blocks/s |
|---|---|
| Alone | 10.0; 9.7; 9.9; 9.9 |
| **`RIDE=1`: an endorsement shares the write of a vote that waits for the disk** | **10.0; 10.0; 10.1; 10.2** |
| and `INLINE=1`: the ordering thread syncs its votes itself | 10.1; 10.3; 10.3; 10.4 |

We kept `RIDE`, which is one condition and saves writes exactly when cores are short. `INLINE` is faster still,
and we left it: a disk that stalls would then stall the links too, and a validator with cores of its own has
nothing to gain from it.

Our wrong guess was that earlier proposals leave room for batches to wait longer for a shared write. Letting them wait
half a round instead of a third (`FLUSH=2`) saves 0.005 of a core at the same block rate. But together with `RIDE` it
took the p99 against liars who fork their lanes from 1,459-1,884 ms to 1,601-1,972 (six seeds), because the
endorsement's write had been carrying batches too.

[The runs of a minute](first-version.md#on-one-machine) lie on both sides of 10. The disk is not what is left: with the
data in memory (`--out` on tmpfs) three runs gave 10.3, 10.3 and 10.0 blocks a second, against 10.1, 10.0 and 10.2.
