# The first version's figures, run by run

**The problem.** A page of present figures shows one number for each case, and so hides how much the runs differed and
what was tried before them. Somebody who compares a later version with the first needs all of them.

**The answer.** This page keeps every run that [Performance](../docs/reference/performance.md) reported for the first version, which
ended at 14c52b3. On a network that lost no packets it met 2 s at up to 500,000 transactions a second. It missed with 300
validators after a crash, often with 100, and whenever a crash met lost packets.

Unless a table says otherwise, a figure is the worst member's p99 in ms from one run, of the `market` workload with the
`continents` delays. A miss is in bold. [The index](README.md#how-to-read-a-page) describes the Xeon and the EPYC.

## On separate machines

These are runs of `tallyrun-lab host scenarios/NAME.toml` with 25M accounts, on 100 virtual machines of 4 cores in five
sites. The runs before f0e36fb had 99 machines, one of them with two validators. For the runs after it we could get only
25 or 50 machines of 4 or 8 cores, and validators on one machine have no delay between them. The changes after a59f78f,
to the start and to the client, ran on one machine only.

| Scenario | Aim, ms | At 6f09362 and 89888c4, ms | At f0e36fb, ms | At c03a9ef, ms | Validators on a machine at c03a9ef |
|---|---|---|---|---|---|
| `quayline`: 100 validators, 40,000 tx/s, 10 minutes | 1,500 | 1,344 | 1,304 | 1,368 | 4 |
| its worst 10 s | 2,000 | | 1,288 | 1,432 | 4 |
| `quayline-crash`: from 10 s after 33 are killed | 2,000 | **2,144**; 1,880 | **3,264** | 1,840 | 4 |
| the same | 2,000 | | | **2,024** | 2 |
| `quayline --one-per-envelope`, 40 to 60 s | 2,000 | 1,368 | 1,520 | 1,624 | 2 |
| `--rate 200000 --seconds 30` | 2,000 | 1,344 | | | |
| `--rate 500000 --seconds 30` | 2,000 | 1,440 | 1,888 | 1,432 | 2 |
| `--rate 800000 --seconds 20` | | 3,264 | | | |
| `quayline-300`: 300 validators, 2 minutes | 2,000 | 1,440 | 1,752 | **2,480** | 4 to 8 |
| the same, from 10 s after 99 are killed | 2,000 | **2,720** | **2,240** | **2,368** | 4 to 8 |

At a59f78f, with four validators to a machine, two runs of `quayline-crash` both gave 1,752 ms. At f0e36fb the 300
validators were three to a machine. In the ten-minute runs, execution lagged by at most 1 block at f0e36fb and 2 at
c03a9ef, and a validator took 2,380 and 2,332 MiB where the aim was 4,096.

Every transaction of these runs was certified. 500,000 tx/s is the highest rate that we saw stay under 2 s.

- **After the crash** exactly a quorum is alive, so whatever delays one validator delays all. The misses had [three
  causes](bare-quorum.md): leaders that waited for acknowledgements, the last batches of the dead, and lost packets.
  Commit a59f78f mended the first two, and did not run with a machine for each validator, nor with 300.
- **300 validators missed the aim after the crash,** and on the most crowded machines before it too. There each had one
  core, which it shared with the network's tunnel. We have not shown that the crowding explains all of it.
- **With an envelope for each transaction, and at 500,000 tx/s,** the runs of f0e36fb had their worst waits in the first
  two seconds.
- **Lost packets cost more than they should.** With one in a thousand lost, 30 validators had 1,560 and 1,688 ms, and
  with a third dead 2,496 and 2,560 ms. That is why [the links](links.md) were later replaced.

Some earlier runs were worse still. A short `quayline-crash` beside two other networks gave 2,480 ms, and a run in which a
machine started late gave 10,176 ms. On machines of 2 cores, `quayline` gave 1,384 ms, 1,608 with an envelope for each
transaction, 1,480 at 200,000 tx/s, 2,352 at 500,000, and 23,040 with three of 300 validators on each machine.

## On one machine

These are runs of `tallyrun-lab run scenarios/NAME.toml --out DIR` on the Xeon, for 60 s.

| Scenario | Aim, ms | At c03a9ef, ms | At d223a53, ms | Remark |
|---|---|---|---|---|
| `quayline-local`: 100 validators, 1M accounts, 40,000 tx/s | 2,000 | 1,288; 1,304 | 1,304; 1,288; 1,320 | It gave 1,376 beside a profiler. Each validator took 0.2 core and 295 MiB. |
| `--rate 10000` | 1,400 | 1,232 | 1,224 | |
| `--rate 10000 --delays continents-half` | 800 | 728; 748; 720 | 708; 696; 744; 716; 708; 720 | |
| `--validators 300 --accounts 100000 --rate 2000` | | 3,104 | 3,008 | The p50 was 1,912 ms, and the machine was saturated. |
| `peak`: 4 validators, 25M accounts, 400,000 tx/s | 2,000 | 992 | 992 | A validator took 2,497 MiB. |
| `burst`: 160,000 tx/s, then one member with 70% | 2,000 | 1,168 | 1,152 | Nothing had to be refused. |
| `overload`: more than can be executed, judged from 10 s later | 2,000 | 1,248 | 1,248 | Refusals were explicit, and meanwhile the small members' p99 was 2,400 ms. |

At half delays the aim was 10 blocks a second. The runs of c03a9ef made 9.88, 9.80 and 10.05, and those of d223a53 made
10.13, 10.35, **9.83**, 10.17, 10.22 and 10.08. The difference is the machine's drift, and no change in the code. The
protocol alone made 11.3, and the rest was [mostly waiting for a core](block-rate.md). Checking votes and certificates
took two BLS pairings of 2.1 ms for each block there, or 4.2% of a core.

## Against the baseline

The [baseline](baseline.md) is the first commit that did the whole job. It and af0ccb7 took turns on the EPYC, for 20 s
each. *Held* is how many seconds the host kept our cores waiting during the three runs of a row.

| Commit | `regional`, ms | `quayline-local --rate 10000`, ms | `quayline-local`, ms | Held, s |
|---|---|---|---|---|
| `baseline` | 1,264 | 1,864 | never ended | 111 |
| | 1,256 | 1,536 | 24,320 | 9 |
| | 1,248 | 1,496 | 28,672 | 14 |
| af0ccb7 | 1,192 | 1,304 | 1,864 | 12 |
| | 1,192 | 1,280 | 1,864 | 5 |
| | 1,168 | 1,296 | 1,760 | 1 |

The baseline's run that never ended left accepted envelopes without an answer, which breaks
[P5](../docs/start/promises.md#p5-too-much-work-is-refused-not-dropped). An earlier round compared two other commits. *Held*
is given only where it was over 5 s.

| Commit | Case | p99 of three runs, ms | Held in the second run, s | Held in the third, s | Blocks a second |
|---|---|---|---|---|---|
| f0e36fb | `quayline-local` | **2,416; 2,960**; 1,576 | 27 | | |
| | `--rate 10000` | 1,296; 1,312; 1,296 | | | |
| | `--rate 10000 --delays continents-half` | 804; 844; 820 | | | 8.4; 8.0; 8.3 |
| c03a9ef | `quayline-local` | 1,688; **2,720; 4,096** | | 10 | |
| | `--rate 10000` | 1,264; 1,280; 1,320 | | 16 | |
| | `--rate 10000 --delays continents-half` | 804; 800; 908 | | 17 | 8.85; 8.85; 7.9 |

[Earlier proposals](block-rate.md) cost some 20 ms of the median at half delays there.

**Without IFMA, `quayline-local` needed the whole machine.** A validator took 0.25 of a core there, and [we found no
more to save](cpu-slack.md). For its full minute d223a53 met 2 s in five of eleven runs, with 1,800 to 1,992 ms, and had
up to 4,480 ms in the others. It met it in all four that the host held for under 2.5 s. Before the clients [stopped
making it worse](client-overload.md), one run of ten met it, and the worst had 18,816 ms.
