# The figures up to release 0.3.0

[Performance](../docs/reference/performance.md) has today's.

The number is **the worst member's p99**: for each member, the time within which 99% of its transactions went from the
moment that it meant to send them until it had verified the certified result, and then the largest of those times.
[The lab](../crates/lab/README.md#what-is-measured) says how that is counted.

A commit that is named here and is not in the repository lay between 732dbe8 and 150b927, and was folded into the latter.

## On the way to the third version

These are runs of d98ad6f by `tallyrun-lab host`, on the same kind of machines and under the same conditions as those of the second
version below. Each is one run of 15 to 25 s from a cold start.

| Case | Worst member's p99, ms | Worst second, ms | Also |
|---|---|---|---|
| Healthy | 1,128 | 1,120 | The median is 860. A validator takes 2,132 MiB, and sends 30 Mbit/s |
| One member sends 70% | 1,352 | 1,552 | |
| 1,000,000 a second | **2,080** | 2,024 | 4,179 MiB. The record of one machine is missing |
| 33 go silent | 1,992 | 2,016 | About 1,420 from 6 s later. The record of one machine is missing |
| 33 `false-certifier`s, with 100,000 accounts | **4,608** | 4,800 | Under 1,750 from the tenth second on |
| 33 `costly` liars, with 100,000 accounts | **2,512** | 2,464 | The records of 27 machines are missing |

The missing records were cut off by the time limit that we had set for each run, so the lab counts those three runs as failed, and
their worst member may have been among the missing. The records that came back show no broken promise.

On one quiet machine of 32 EPYC cores, `run scenarios/regional.toml --seconds 20 --loss 0.1` ran alternately at adf62e6 and c68bd51:

| Commit | Worst member's p99, ms | CPU for a transaction, µs |
|---|---|---|
| adf62e6 | 1,012; 1,020; 1,020 | 14.1; 13.5; 13.5 |
| c68bd51 | 1,056; 1,040; 1,024 | 14.7; 13.8; 13.6 |

At 98d518f, on 32 Xeon cores, `detour --validators 40 --rate 40000 --seconds 60` had a worst second of 1,272 ms. Two runs of `bad-day`, side by
side, committed again within 2,529 ms of every fault. In the calms their worst members had 1,936 ms and **2,512** (seed 2631691617), where the aim is 2,000.

### Liars

Each is one run of `run scenarios/liars.toml --validators 40 --loss 0.1 --liars KIND` at dae6c71, on one quiet machine of 32 EPYC cores. Thirteen lie, the run lasts 60 s, and the aim is
2,500 ms. No promise was broken, and nothing ended refused or expired. Where the emulator fell behind, the machine was too small, and the network was worse than asked for.

| Liars | Worst member's p99, ms | With an honest home | Worst second | Also |
|---|---|---|---|---|
| `copier` | 1,064 | 1,064 | 1,144 | |
| `double-voter` | 1,616 | 1,568 | 1,760 | |
| `censor` | 1,800 | 1,800 | 1,784 | |
| `equivocator` | 1,864 | 1,736 | 1,952 | |
| `client-liar` | 1,920 | 1,064 | 1,896 | |
| `false-root` | 1,928 | 1,784 | 1,976 | |
| `false-certifier` | 1,968 | 1,920 | 2,224 | |
| `bad-signer` | 2,064 | 1,280 | 2,288 | |
| `lane-forker` | 2,192 | 1,760 | 3,664 | |
| `time-bomb` | 2,192 | 2,192 | 2,512 | |
| `flooder` | 2,224 | 2,224 | 2,528 | The emulator fell behind |
| `mute-leader` | 2,272 | 2,272 | 2,352 | |
| `large-forker` | 2,304 | 1,992 | 2,656 | |
| `withholder` | 2,384 | 2,176 | 2,384 | |
| `phantom` | 2,480 | 2,336 | 2,912 | The emulator fell behind |
| mixed | **2,640** | 2,640 | 2,944 | At a3be706 |
| `junk` | **3,216** | 2,864 | 3,840 | The emulator fell behind, and 34,428 transactions were refused once |
| `usurper` | **3,424** | 3,424 | 3,520 | |
| `last-moment-leader` | 3,808 | 3,808 | 3,984 | The aim is 5,500 |
| `link-abuser` | **3,968** | 3,440 | 5,088 | The emulator fell behind |
| `sitter` | **6,432** | 6,432 | 6,912 | The aim is 5,500 |
| `costly` | **7,616** | 6,720 | 8,192 | The emulator fell behind |

Among 16 validators, `link-abuser` gave 2,112 ms and `large-forker --uplink 150` 2,040 at a3be706, and `costly` 2,208 and `false-certifier` 2,160 at 8877665. Among 100, which fill that machine even without liars,
runs of 20 s at fec3609 gave **7,552** for `false-certifier`, **17,792** for `junk`, **17,920** for `lane-forker` and **29,824** for `bad-signer`. [The journal](liars.md) has the causes.

### Other faults

These are single runs on one quiet machine of 32 EPYC cores. The two of `bad-day` ran side by side.

| `tallyrun-lab run` | Commit | Worst member's p99, ms | Also |
|---|---|---|---|
| `reconfigure --validators 100` | 8877665 | 2,192 | 1,936 with 16 validators, and 1,896 with 4 |
| `silent-third --validators 100 --rate 5000 --loss 0.1` | a3be706 | **3,648** | The worst second was **3,168**, and from 10 s later it was 1,560 |
| `bad-day`, in its calms, seeds 2054760928 and 2631691617 | a3be706 | **2,224** and **2,704** | Commits resumed within 2,060 ms of every fault |

### Processor time

These runs of 20 s took turns on quiet machines of 32 EPYC cores, one for each scenario. Both comparisons miss their aim, which is to be no worse than the earlier commit.
[The journal](processor-time.md) has the other runs, and where the time goes.

| Scenario | Commit | Worst member's p99, ms | CPU for a transaction, µs |
|---|---|---|---|
| `regional` | 761c62f | 1,272; 1,256; 1,256 | 11.8; 11.8; 11.8 |
| | bac91cc | 1,032; 1,056; 1,000 | **12.2; 11.9; 12.1** |
| `quayline-local` | 14c52b3 | 2,688; 1,680; 1,640 | 6.7; 6.5; 6.5 |
| | 370b738, with the lab's priority as it is now | **14,016; 6,656; 9,856** | 7.6; 6.8; 7.0 |
| | 370b738, with the higher priority that it gave the lab | **12,352; 7,936; 7,360** | 7.2; 7.2; 7.3 |

At a million transactions a second, four validators that were writing snapshots took 2,935 MiB each, and the worst member's p99 was 1,064 ms.
At e1903b7 those were 3,799 MiB and 1,408 ms. Each is one run of 20 s.

## Where it is slower than promised

These are the measured cases behind the [known issues](../docs/start/known-issues.md) K14, K17 and K20, as of 150b927. Each costs time.

- Liars can make one check of a timeout certificate take a pairing for each of them, some 50 ms among 100 validators, once in a view that has failed.
- 33 validators that flood another can still keep its honest peers' messages waiting for up to about 200 ms.
- Among 40 validators on one machine, five kinds of gang other than slow leaders cost [2.6 to 7.6 s](#liars), and 100 validators that share one machine of 32 cores do not withstand them.
- A stranger who sends handshakes from very many addresses can delay new links. After a line has really been full, the links take up to five
  seconds to notice that it has grown, and a policer is handled well only if the operator [states its rate](../crates/net/README.md#for-operators).
  Unless it is stated, a TCP flow that starts on a full line gets a sixth to a half of its share.
- Liars that ask for everything again can make a validator send 1.7 times as much, and [2.3 times](full-lines.md#what-lying-reports-could-do) within one building.
- While liars use up their budgets, an honest peer that sends far more than most can [seem over its own](full-lines.md#what-lying-reports-could-do) for a moment. Its lane then waits for acknowledgements.
- Ten seconds after a fault of the network has ended, the worst member can still wait 2.7 s.
- When every line suddenly becomes too small, commits pause for up to about 3 s, and [the first ten seconds](full-lines.md) go to what was admitted just before.
  While one member overloads execution, small members wait about 2.6 s.
- A validator that is heard but cannot lead when its turn comes, because it is catching up after a partition or its disk is full, loses its turns until a pardon, which can take minutes. It votes and serves its members meanwhile.
- 33 lying leaders that are slow but never miss a turn make the wait 3.7 to 5.2 s. If they also sit on envelopes, it is 5.3 to 6.4 s,
  and in forecasts [up to 8 s](liars.md#sitters). The governors can [see who they are](../docs/operate/operating.md#slow-leaders), and remove them.
- Leaders that [conceal their QCs](liars.md#concealed-qcs) make the wait 7 to 14 s in forecasts, until each has led twice and is benched. If they also sit on
  envelopes, it can be 20 s or more meanwhile.
- If a client's own line is too small, its standbys still take three quarters of it.
- Liars whose members pay can keep about a core of every validator busy, until those members' quotas are used up. Validators that
  have no core to spare then [take up to 12 s](heavy-lanes.md#what-is-left).
- Payments between accounts with many securities can take [about three times](work.md#what-is-still-open) as long for their quota as ordinary envelopes do.
- Liars who give large batches to a third of the honest validators can still [fail honest leaders' turns](overload.md#what-is-left) on lines of little bandwidth.
  While lines are full they can hold up an honest validator's lane by 5 s.
- Liars who ask for history share the [budget for it](../crates/store/README.md#what-peers-are-sent) with those who catch up. A large snapshot then takes minutes, and on a chain
  far busier than 40,000 transactions a second a validator may not catch up until its peers raise the budget.
- A hundred validators and their members [do not fit one machine](processor-time.md#a-hundred-validators-on-one-machine) of 32 cores at 40,000 transactions a second: the wait is 7 to 14 s.

## The second version

These are runs of adf62e6 on 100 machines of 4 cores in five sites, with the default build and 25 million accounts. The packets
had 1,500 bytes, and 0.1% of them were lost. Each row is one run of 20 to 70 s from a cold start, at 40,000 transactions a second
unless it says otherwise. No promise was broken in any of them. The *worst second* is the p99 of all transactions sent in it.

| Case | Worst member's p99, ms | Worst second, ms | Also |
|---|---|---|---|
| Healthy | 1,120 | 1,120 | The median is 876. A validator takes 0.48 cores and 2,181 MiB, and sends 30 Mbit/s |
| Every trade as two instructions | 1,312 | 1,376 | Execution takes 0.44 cores |
| An envelope for each transaction | 1,448 | 1,360 | Signatures take 0.66 cores |
| 400,000 a second | 1,400 | 1,192 | Execution takes 0.60 cores |
| 1,000,000 a second | **2,368** | 2,432 | Execution takes 1.4 cores. A validator takes 4,243 MiB, and sends 187 Mbit/s |
| 33 are killed, and restarted after 25 s | 1,728 | 2,000 | |
| 33 go silent | **2,944** | 2,944 | About 1,400 from 6 s later |
| The same with 1% lost | **3,616** | 3,792 | |
| 33 lie, in mixed ways | **4,320** | 3,456 | About 1,600 after the first 5 s |
| 300 validators, three to a machine; from 10 s after 99 are killed | 1,352; 1,672 | **4,736** | |

That version took a quarter more CPU for each transaction than the one before: 12.8 µs against 10.3 in `regional`.

## What a validator uses

[The manual's table](../docs/operate/operating.md#what-it-needs) takes its cores, memory and line at 40,000 transactions a second from the healthy runs above. The line at 400,000 is not
measured: it lies between the 30 Mbit/s there and the 187 at a million. The rest is from one run each of `tallyrun-lab run scenarios/NAME.toml --validators 4 --rate R --seconds 40`,
on 12 cores of a busy machine, shortly after 732dbe8. The disk's growth is that of one validator's `chain/` and `results/`.

| Scenario | Rate | Accounts | Cores | Memory, MiB | Disk, MB a second | GB a day |
|---|---|---|---|---|---|---|
| `peak` | 40,000 | 25M | 0.8 | 2,128 | 1.9 | 165 |
| `peak` | 400,000 | 25M | 1.8 | 2,754 | 9.1 | 790 |
| `matched`, with two instructions for each trade | 40,000 | 1M | 1.0 | 467 | 6.6 | 570 |

Among four validators each serves a quarter of the members, so its API works more than one's among 100. Its blocks are smaller, though: among 100 the disk
grows by 2.3 MB a second at 40,000.

## The first version

**All further figures on this page are those of the first version, 14c52b3, on a network that lost no packets.** With 0.1% lost, its
healthy 1,304 ms became about 1,900. Each figure was taken at the commit that it names, on the way to that version.

| Validators | Case | Transactions a second | Aim, ms | Worst member's p99, ms | Validators on a machine | Commit |
|---|---|---|---|---|---|---|
| 100 | `quayline`, for 10 minutes | 40,000 | 1,500 | 1,304 | 1 | f0e36fb |
| 100 | `quayline-crash`, from 10 s after 33 are killed | 40,000 | 2,000 | 1,752; 1,752 | 4 | a59f78f |
| 100 | `quayline --one-per-envelope`: every transaction has its own signatures | 40,000 | 2,000 | 1,520 | 1 | f0e36fb |
| 100 | `quayline --rate 200000 --seconds 30` | 200,000 | 2,000 | 1,344 | 1 | 6f09362 or 89888c4 |
| 100 | `quayline --rate 500000 --seconds 30` | 500,000 | 2,000 | 1,888 | 1 | f0e36fb |
| 300 | `quayline-300`, for 2 minutes | 40,000 | 2,000 | 1,752 | 3 | f0e36fb |
| 300 | the same, from 10 s after 99 are killed | 40,000 | 2,000 | **2,240** | 3 | f0e36fb |

These ran with 25 million accounts on separate machines, by `tallyrun-lab host scenarios/NAME.toml`
([how](../crates/lab/README.md#across-machines)). Every transaction was certified. A figure in bold misses its aim.

Other runs were worse. The crash of 33 gave 3,264 ms with a machine for each validator, before two of its
[three causes](bare-quorum.md) were mended, and 300 validators gave 2,480 ms on more crowded machines.
[The journal](first-version.md) has every run.

## How the figures were taken

Every run is of the `market` workload with the `continents` delays (50 to 200 ms one way, and jitter) unless it says
otherwise, and was checked against [the promises](../docs/start/promises.md). Each figure is one run with a fresh seed, and semicolons
separate the runs of one case. When a third die, the wait includes the way from a member to its new validator, which is
up to 400 ms there and back.

| Machines | What they are |
|---|---|
| **Network** | Up to 100 virtual machines of 4 cores, in five sites. The network makes the delays, through tunnels that use the same cores. Validators on one machine have no delay between them. |
| **Xeon** | One virtual machine of 32 cores, for all validators and the load. The validators add the delays themselves. It has AVX-512 IFMA, which the first version used for signatures. |
| **EPYC** | The same without IFMA, so that signatures cost three times as much. Other tenants of its host sometimes hold it back. |

## On one machine

`tallyrun-lab run scenarios/NAME.toml --out DIR`, on the Xeon, for 60 s, at d223a53.

| Scenario | Validators | Transactions a second | Aim, ms | Worst member's p99, ms |
|---|---|---|---|---|
| `quayline-local`, with 1M accounts | 100 | 40,000 | 2,000 | 1,304; 1,288; 1,320 |
| the same with `--rate 10000` | 100 | 10,000 | 1,400 | 1,224 |
| and `--delays continents-half` | 100 | 10,000 | 800 | 708; 696; 744; 716; 708; 720 |
| `quayline-local --validators 300 --accounts 100000 --rate 2000`, which saturates the machine | 300 | 2,000 | | 3,008 |
| `peak`, with 25M accounts | 4 | 400,000 | 2,000 | 992 |
| `burst`, and then one member sends 70% | 16 | 160,000 | 2,000 | 1,152 |
| `overload`, from 10 s after more was offered than can be executed | 16 | 10,000 | 2,000 | 1,248 |

With half the delays the chain made 9.83 to 10.35 blocks a second. On the EPYC, `quayline-local` needs the whole machine,
and met 2 s in only five runs of eleven.

## Where the time and the CPU go

These are the means of the ten-minute run at f0e36fb. [The architecture](../docs/internals/architecture.md#the-way-of-a-trade) explains the stages.
That version executed a block only after its commit, so the certificate took a further message delay.

| Stage | Gathering in the client | Lane | Until a proposal is seen | Commit | Execution | Certificate |
|---|---|---|---|---|---|---|
| Mean, ms | 15 | 25 | 380 | 440 | 9 | 178 |

Message delays alone gave a p99 of about 1,195 ms then (`tallyrun-lab forecast`), so the code adds some 100 ms.
What limits the wait is the number of delays, and [the journal](latency.md) has what we tried against that.

The next table gives the share of one core that each validator spent on each use.

| Validators | Accounts | Transactions a second | Machines | Ordering | Signatures | Execution | API | Snapshots |
|---|---|---|---|---|---|---|---|---|
| 16 | 1M | 48,600 | Xeon | 0.10 | 0.04 | 0.07 | 0.05 | |
| 100 | 1M | 5,000 to 10,000 | Xeon | 0.09 | 0.03 | 0.02 | 0.01 | |
| 100 | 1M | 40,000 | Xeon | 0.09 | 0.04 | 0.05 | 0.01 | |
| 100 | 25M | 40,000 | Network | 0.11 | 0.05 | 0.09 | 0.03 | 0.04 |
| 100 | 25M | 40,000, an envelope each | Network | 0.14 | 0.20 | 0.11 | 0.11 | 0.03 |
| 100 | 25M | 200,000 | Network | 0.11 | 0.06 | 0.24 | 0.03 | 0.02 |
| 100 | 25M | 500,000 | Network | 0.13 | 0.09 | 0.55 | 0.03 | 0.03 |

- **Validators** cost messages: each writes to every other about 18 times a second, whatever the rate.
  On one machine the total grows with the square of their number, which is what stops 300.
- **Accounts** cost memory, about 85 bytes each, and cache misses: execution takes half as long again
  at 25M as at 1M.
- **The rate** costs about 1.1 µs of execution for each transaction. The cost of signatures goes by envelopes.
  At 800,000 tx/s the wait for a proposal grows first. We take that to be the limit on a block's and a
  lane's work, but have not shown it.

## The executor

`tallyrun-lab exec --workload W --accounts 25000000 --threads T` times the way from a block's bytes to its roots,
against the serial loop in the same run. The EPYC ran 12011e8, and the Xeon 6f09362.
[The journal](executor.md) has the plots, and a comparison with textbook Block-STM.

| Threads | Workload | Aim, times serial | Speed-up on the EPYC | Speed-up on the Xeon |
|---|---|---|---|---|
| 8 | `uniform` | 3 | 4.1; 4.4; 3.9 | 4.6 |
| 8 | `market` | 3 | 4.1; 5.1; 4.5 | 4.5 |
| 32 | `uniform --block 50000` | 6 | 7.2; 6.8; **5.8** | **5.9** |
| 32 | `market --block 50000` | 6 | 7.0; 6.1; 6.5 | **5.2** |

With `--work-us 100`, each transaction also does 100 µs of useless work. The limit is then the speed-up that 32 threads
reach on that work alone, and the table gives the executor's share of it. Shares over 100% are noise in the limit.

| Workload | Aim, % | On the EPYC, % | On the Xeon, % |
|---|---|---|---|
| `uniform` | 85 | 94; **80**; 89 | **76** |
| `market` | 75 | 108; 82; 110 | 81 |
| `all-hot` | 75 | 109; 95; 106 | 79 |

Figures under faults are in [the runs of the tests](past-test-runs.md#real-processes).
