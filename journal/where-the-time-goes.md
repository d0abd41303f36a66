# Where the time goes

**The question.** At full size, how far is a member's wait from the least that the delays and the machines allow, in which phase does the rest arise, and
why are the last machines last? One machine of 32 cores cannot say, since its 100 validators wait for each other's cores, and 25 million accounts for each do not fit in its memory.
The smallest network that can is one machine for each validator.

**The answer.** The typical request takes 2.0 times the limit, and the worst member's p99 takes 2.9 times. The machines mostly wait for each other. The largest loss is the third of a second before a request is
in any block. The last machines are far ones whose hosts hold their cores back. With a third silent, every round waits for the slowest machine.

## The runs

They ran at a4173aa7, with the release profile and the shipped settings, on 100 virtual machines in five sites. Each had 3 EPYC cores with IFMA and 12 GiB, but for the one that replayed the chain, which had twice that.
Each held one validator and its member. There were 25 million accounts, and 40,000 transactions a second of `market`. The conditions were `internet`, with socket buffers of 4 MiB.

    tallyrun-lab host scenarios/quayline.toml --hosts hosts.txt --index I --seed 1799561535 --start T --data DIR --out OUT
    tallyrun-lab host scenarios/silent-third.toml --rate 40000 --accounts 25000000 --linger 70 --seed 1799562325 (the rest alike)

The first lasts 600 s. The second lasts 40 s, and its column below is of the last 20, which begin 10 s after 33 validators went silent. Each ran once. All 100 machines left their findings, every transaction
was certified and settled, and the checker found no violation. **Each missed one expectation.**

The hosts were shared, and the packets went through tunnels that used the same cores. When all machines sent over TCP at once, without delays, the median took in 690 Mbit/s, one in ten under 180, and the worst 23.
Under load a round trip took 31 ms more than the stated delays, where the jitter accounts for 20, and 0.10% of the packets were lost.

## The table

Times are in ms, and a miss is in bold.

| | Healthy | Limit | A third silent | Limit |
|---|---|---|---|---|
| ***The whole wait*** | | | | |
| The typical request (median) | 976 | 486 | 1,592 | 590 |
| The slowest 1% begin at | 1,272 | 498 | 2,288 | 590 |
| The worst member's p99 (aims: 1,500 and 2,000) | 1,440 | 498 | **2,752** | 590 |
| The p99 of the worst 10 s (aim if healthy: 2,000) | **2,032** | 498 | 2,384 | 590 |
| The members' p99: half, 90%, the last | 1,240; 1,313; 1,440 | | 2,256; 2,450; 2,752 | |
| This protocol with free processors: median; worst member's p99 | 824; 1,056 | | 1,024; 1,388 | |
| ***A request's phases: typical; slowest 1%*** | | *Delays* | | *Delays* |
| 1. From its intended time until a leader proposes its block | 344; 567 | 126 | 451; 907 | 128 |
| 2. The proposal reaches the member's validator | 161; 252 | 125 | 161; 167 | 128 |
| 3. The vote waits for the parent's QC | 65; 33 | 0 | 189; 216 | 0 |
| 4. Votes, until the QC | 202; 225 | 188 | 357; 688 | 241 |
| 5. Endorsements, until the commit | 194; 278 | 165 | 353; 337 | 217 |
| 6. Results are stored and certified | 1; 22 | 0 | 17; 70 | 0 |
| Together | 967; 1,377 | 604 | 1,528; 2,385 | 714 |
| ***From a block's proposal until half, 90% and the last of the machines*** | | *Delays* | | *Delays* |
| hold it (2) | 166; 238; 279 | 135; 208; 218 | 162; 233; 252 | 135; 206; 216 |
| have its QC (3 and 4) | 425; 469; 522 | 311; 365; 369 | 692; 753; 815 | 358; 432; 434 |
| have committed it (5) | 621; 658; 711 | 477; 522; 527 | 1,063; 1,121; 1,184 | 580; 652; 654 |
| have certified it (6) | 622; 660; 730 | 477; 522; 527 | 1,087; 1,136; 1,225 | 580; 652; 654 |
| have certified it, for the slowest 1% of blocks | 700; 746; 1,125 | | 1,515; 1,588; 1,704 | |
| The long tail, from 90% to the last: median; p99 of blocks | 64; 446 | 5 | 50; 419 | 2 |
| From one proposal to the next, on average | 211 | | 371 | |
| ***A machine's cores, on average*** | | | | |
| Computing: the validator | 13% | | 12% | |
| Sending and receiving: the tunnel | 10% | | 9% | |
| The member and our probe; the rest of the system | 3%; 9% | | 3%; 7% | |
| Held back by the host | 14% | | 17% | |
| Idle, with the disk at work | 1% | | 1% | |
| Idle, waiting for messages and timers | 50% | | 51% | |
| ***Its line and disk: median machine; 90%; the last*** | | | | |
| Sent, in Mbit/s of the 1,000 allowed | 27; 34; 58 | | 24; 40; 55 | |
| Share of the time in which the log is being synced | 8%; 13%; 19% | | 5%; 14%; 26% | |
| The mean sync, which takes 1.6 on an idle machine | 4.9; 8.8; 15.5 | | 4.2; 11.6; 32.3 | |
| ***Why the last machine to certify a block was last*** | | | | |
| Share of its cores that the host held in that second (of any machine's) | 53% (8%) | | 51% (11%) | |
| Blocks for which it was among the fifth whose hosts held back most | 63% | | 87% | |
| Blocks for which it was in region 4, the farthest fifth | 55% | | 35% | |
| Blocks for which it was among the fifth with the busiest members | 15% | | 31% | |
| Blocks for which it was saving a snapshot (share of any machine's time) | 30% (11%) | | 19% (4%) | |

## How the limit is counted

**The limit** is three message delays: a proposal, a round of votes and a round of endorsements. It supposes that the member's own validator proposes each request the moment that it is meant to be sent.
Each message takes its `continents` delay and jitter, and a round ends at a validator with the 67th message. That comes to 422 ms in region 0, 477 for the median request, and 489 as the p99 of region 4.
Three idle syncs and two pairings of [2 ms](block-rate.md#where-a-round-goes) add 9, and execution overlaps the votes. With these 33 silent, the same count gives about 590 in the three slowest regions. Bandwidth and cores add nothing to it, since
the load takes 3% of a line and 0.4 of a core. A design that commits on the votes of all 100 could do with two delays, but [only while none is down](latency.md#a-second-look).

**Delays** is the same count without syncs and pairings, for the leaders that the runs really had, and for a block that waits for no other. In phase 1 it is the way from the member's validator to that leader.
Beside the phases it is that of the typical request.

**Free processors** is `tallyrun-lab forecast --members --cases healthy,killed --seconds 30 --seed 1799561535`, which runs the real consensus core in simulated time. Seeds 1 and 2 agree within 20 ms.
It draws its own 33 victims. Their median counts from the fault, and their p99 is of the second half.

## How the rest was measured

A script on each machine asked its validator for `/v1/status` about every 9 ms, and noted when each height was proposed, committed, executed and certified, and when each view began. It also read the kernel's counters, and
exchanged timestamps with five other machines. By those we corrected the clocks, which drifted by up to 9 ms around that correction. The script took 0.03 of a core, and is not in the repository.

The replaying machine ran with `--committed`, which gives each transaction's intended time and height. We joined every 101st (with a third silent, every 11th) to the times of its block at its member's validator.
*Typical* is the mean of the middle tenth of those requests by their whole wait, and *slowest 1%* the mean of the slowest hundredth, so each column adds up. With a third silent, they are of members whose validator was up.
The rows for blocks are medians over 2,844 and 54 blocks. The whole waits are the lab's, of every transaction.

The validators' own metrics agree with the healthy run's phases. Their means, and the p99 or its bucket, are: gathering 15 (29), lane 51 (100 to 150), proposal 433 (500 to 750), commit 465 (500 to 750), execution 3.7 (25 to 50) and
certificate 0.5 (5 to 10). The lab's mean wait is 9 ms more than that of the six phases, which leaves that much for the answer and its check.

## What they waited for

The typical healthy request takes 490 ms more than the limit.

| ms | Goes to |
|---|---|
| 152 | Phase 1: the batch is synced and sent, and then waits for a leader to propose. One does every 211 ms |
| 126 | Phase 1: the way to that leader, which is a fourth message delay |
| 66 | Phase 1: 15 while the member gathers, and 51 until the batch is sealed, which happens every 100 |
| 137 | Phases 2 to 6, beyond their delays and the limit's 9. Each of the three rounds takes some 31 ms more than its senders' times and the stated delays explain. We put the rest down to the wait for the parent's QC |
| 9 | The answer and its check |

Of those 31 ms, about 6 are the tunnels' and 6 a sync. The others are computing and waiting for a core, which we did not separate.

So of the 660 ms until 90% of the machines have certified a block, 522 are the stated delays. Meanwhile a validator takes 0.40 of a core: 0.16 for ordering and the links, 0.11 for execution, 0.07 for the API,
0.03 for signatures and 0.03 for snapshots and deltas. Its ordering thread runs for 16% of the time, a third of that in the kernel, and is ready but without a core for another 7%.
Even free processors, lines and disks would leave 824 ms of the 976. The 338 between that and the limit can be had only by changing how validators coordinate, above all in phase 1.

## Why the last ones were last

- **Slower machines, more than distance.** The last machine to certify a block was 87 ms behind the median of its own region, and that region 28 ms behind the median of all. How far a machine lags behind its region follows
  the time that its host held back (a rank correlation of 0.86), its wait for a core (0.95) and its syncs (0.96). It does not follow its member's load (0.13) or its lost packets (-0.01).
- **The worst member** had both handicaps. Validator 49 is in region 4, its host held back a quarter of its cores, and its syncs took 10 ms. The median member's p99 was 1,284 in that region, and 1,168 in region 0.
- **Snapshots** may add to the tail, as the table's last row suggests. Each validator saved one a minute, in 4.9 s as a rule and 27 s at worst.
- **The missed 10 s are one failed view,** of 2,844. At 466 s the host of leader 88 held back 63% of its cores. Its proposal took 419 ms to reach the first other validator, and the others timed out.
  That second's p99 was 2,192. No 10 s away from it took over 1,424.
- **With a third silent, everybody waits for the slowest,** since a quorum needs all 67. No view failed, but a round of votes or endorsements took 68 ms more than its delays explain, and up to 370. Blocks came every 371 ms, so phases 1 and 3 grew too.
  Validator 46, whose host held back 53% of its cores, was last for a third of the blocks. The worst member's own machine was the one with 6 cores, in region 4, and was never last. Members whose validator was silent
  had a p99 of 2,208 to 2,464, and the others 2,080 to 2,752. The lab's `recovery_ms` was 2,101.

## What was not measured

- **Machines with cores of their own, and real lines of 1 Gbit/s.** Much of the tail, and of the miss with a third silent, may be these hosts'. The forecast bounds how much. One run of each says nothing about their spread.
- **Shares within one phase.** About three blocks are in flight at once, so the shares of cores, line and disk are of the whole load, and not cut off at each block's 90%.
- **The inside of phases 1 and 4** for single requests: when a batch reached the leader, when a vote left, and how long it waited for batches. Execution ahead of the commit shows only as processor time. No metric has these times.
- **The phases of members whose validator was silent,** and anything shorter than the probe's 9 ms.
- **Higher loads, matched instructions and liars.** [Earlier runs](separate-machines.md) have their whole waits, but no phases.
