# Links that tolerate lost packets

On a network that loses one packet in a thousand, TCP links made the worst member wait 1.9 s when all was well,
and 12.5 s once a third of the validators had died. The answer is to send live traffic as QUIC datagrams, with
parity and at a rate. A loss then costs 10 ms and no bandwidth. With 100 validators and that loss, the same two
waits are now about 1.1 s and 1.6 to 2.0 s. One case is not solved: [all uplinks being too small at once](#a-full-uplink).

The rate controller and the Reed-Solomon code of this page have [since been replaced](links-rate.md).
[The links' page](../crates/net/README.md) describes the design, and [an older entry](links-cpu.md) how their CPU was
kept low. Every wait below is the worst member's p99 in milliseconds under the `market` workload, from one run
unless it says otherwise.

## The problem, and the wrong guess behind it

We chose TCP with CUBIC from measurements on a network that lost nothing. There CUBIC's round trips were
shorter than BBR's, and QUIC cost twice the CPU. Then we ran 14c52b3 on 100 machines with packets of 1,500 bytes:

| | No loss | 0.1% lost | 0.1% lost, BBR |
|---|---|---|---|
| Healthy | 1,320 to 1,352 | 1,880; 1,912 | 1,936 |
| From 10 s after 33 are killed | 1,720 | 12,480 | 4,128 |
| One member sends 70% | 1,800 | 8,448 | |
| 200,000 tx/s | | 6,496 | |

There are two causes. TCP halves its window at each loss, which holds a far link to a few hundred kilobytes a
second. And it repairs a loss by sending again, which holds up that link's votes for a round trip. BBR cures
the first and not the second.

## The fault on one machine

Before the links changed, [the emulator](../crates/lab/README.md#the-emulator-of-packets) had to show the same fault. It
does, with the TCP links of 6e8db80:

| | Separate machines, 14c52b3 | The emulator, 6e8db80 |
|---|---|---|
| 10 validators, 40,000 tx/s, no loss | 4,352, all from the first 8 s | 5,728; each second is under 2,000 from the ninth on |
| The same with 0.1% lost | a collapse, with a p50 of 27 s (three lied) | 21,632, and still rising after 20 s |
| A third killed, 0.1% lost: the longest gap between commits | 5,759 (100 validators) | 3,750 (16 validators) |

## Datagrams against several TCP connections

The cheaper design keeps TCP, opens eight connections for each link, and sends every write on two of them
([`experiments/stripes`](../experiments/stripes)). A model had it equal to datagrams, so we built both. All three
columns have the protocol of 9cf7fe2, and none was built with LTO.

| `tallyrun-lab run` | One connection | Eight, two copies | Datagrams |
|---|---|---|---|
| `regional --validators 40 --loss 0` | | | 1,144 |
| `regional --validators 40 --loss 0.1` | 1,488 | 1,064 | 1,056 |
| `regional --validators 40 --loss 1` | | 1,472 | 1,072 |
| `regional --validators 10 --loss 0.1` | 30,208 | 1,672 | 1,368 |
| `regional --validators 10 --loss 1` | | a collapse, with a p50 of 10,048 | 1,248 |
| `crash-third --rate 10000 --loss 0.1`, from 10 s after | 1,928 | 1,568 | 1,424 |
| Cores of the ordering thread, 40 validators, 0.1% | 0.114 | 0.151 | 0.172 |
| Packets of all programs in that run, in millions | 2.1 | 3.8 | 2.4 |

The runs of 40 validators lasted 15 s, on a 32-core Xeon on which other work kept about six cores busy. The
others lasted 20 or 32 s, each on an 8-core EPYC that was nearly full. On the Xeon, the datagrams' run of 10
validators gave 1,040 while it was fairly quiet, and 1,840 while it was overloaded.

The model was right where links carry little and lose little. Elsewhere eight windows only move the collapse
further away, so we chose datagrams. They cost half as much CPU again as one connection.

## On separate machines

These machines were in five sites with the `continents` delays, and lost 0.1% of packets of 1,500 bytes. They
were joined by tunnels that use their cores. The builds had LTO and the `commonware` feature, there were 25M
accounts, and each run lasted 12 to 44 s from a cold start.

| | 10 validators on 10 machines of 4 cores | 100 validators on 20 machines of 8 cores, fffd94e |
|---|---|---|
| 40,000 tx/s | 1,064 | 1,128 |
| One member sends 70% | 1,080 | 1,136 |
| From 10 s after a third are killed | 1,608 | 2,000; 1,576 |
| The worst second of that crash (p99 of all) | 2,368 | 2,704; 2,112 |
| A third lie, of all kinds | | 2,864 |
| 200,000 tx/s | 1,032 | |
| 400,000 tx/s | | 1,256 |
| 700,000 tx/s | | a collapse: 30,592 |
| 1,000,000 tx/s | 1,424 | |

On the right, five validators shared a machine, and so had no delay between them. At 700,000 tx/s each machine
had to send about 700 Mbit/s, which is more than such a tunnel is said to carry. The
collapse was that of [a full uplink](#a-full-uplink).

Four more runs were made at 1745422, after the last changes to the rate, and three were worse:

| Run | Result | What the logs show |
|---|---|---|
| 10 machines, 400,000 tx/s | 1,088 | No link slowed. |
| 10 machines, 1,000,000 tx/s | 3,360 | No link slowed. The machines were four fifths busy, and the last three seconds were the slow ones. |
| 100 validators on 20 machines of 6 cores, a third killed | a worst second of 7,424; 1,880 from 10 s after | Eleven views in 8 s had dead leaders. |
| The same machines, 300,000 tx/s | 4,192 | Execution lagged by up to 19 blocks, and each validator's links slowed once in 3 s. We did not find out which came first. |

One of 100 validators sends 3,700 packets and 3.6 MB a second at 40,000 tx/s, and 9,100 packets and 10.9 MB at
400,000. Its ordering thread takes 0.15 and 0.22 cores. At the lower rate it repaired 1.3 losses a second by
parity, and had to ask again once in four minutes.

## What the rate controller got wrong

**A threshold of 8% for heavy loss.** At 2%, a path that loses 5% at random is taken for full, and its link
slows until frames go stale. Raising the threshold cures that, but in the simulation of a shallow queue 44% of
the packets then overflowed (losses were still counted by reports; see below). We kept 2%. Such a path is broken, and the protocol works around one slow link.

**Counting losses by reports.** The receiver learnt what was missing from the sender's reports. A report rides
at the end of a burst, which is exactly what a full queue drops, so the fuller the path was, the cleaner it
looked. The sender now works the count out from the stamp that the receiver echoes. In the simulation that took
the overflow from 38% to 7%.

**Believing every queue.** On real machines some host pauses for a tenth of a second now and then, above all
when validators start or are killed. A link that was nearly idle then slowed to four fifths of what it had
delivered, which was 16 kB/s, and took many seconds to return. The first slowdown in ten seconds is now taken
back as soon as the path is clear.

**Never growing while a queue stands.** A TCP flow keeps a queue up for ever, so a link that had once slowed
stayed slow. A validator's links may now always keep 48 kB in a queue.

## A full uplink

In `narrow-one-uplink`, one of ten validators has its line cut to 8 Mbit/s, which is under half of what it
sends, and a TCP flow shares it. The validator refuses, its members go elsewhere, and every transaction is
certified. In seven runs the flow got 0.31 to 0.52 of its fair share, and the worst member's p99 was 2,352 to
3,184. While an unused rate could still grow, the flow got 0.19 to 0.83 in nine runs, because each new burst
overflowed the queue.

In `narrow-uplink` all ten lines are cut at once, and the members' own connections share them. **That scenario
misses its expectations at full size.** At first nothing committed for 31 s, and the flow got 0.01 of its share.
The members were the cause: each refused envelope was sent again to every validator after every pause, with
three copies for standbys. A client now gives a swamped validator one envelope at a time, and a validator whose
uplink was lately full is no standby. Since then submissions are refused explicitly and the flow gets 0.16 to
0.30, but the longest gap between commits is still 20 s, and some envelopes expire. If the members have lines of
their own, the gap is 6 to 13 s and the flow gets 0.22 to 0.36.

What remains is in ordering. The batches taken in the second before the links notice are missing at most voters.
Each voter asks the author, the leader and up to f+1 others, for whole ranges. Those answers took three to four
times the missing bytes, and views failed with `missing_batches` until they had drained. A validator now gives no
answer on a link that is a quarter of a second behind. Four further ideas gained nothing that we could tell from
noise, and are not in the code:

| Idea (members on lines of their own) | Longest gap, ms | Without it |
|---|---|---|
| Acknowledge a lane in which there is a known gap | 9,970 | 12,704 |
| Admit only 40 ms of backlog under strain, not 200 | 6,257 | 6,632 |
| Keep batches for 10 s on a slow link, not 1.5 | 10,141 | 6,257 |
| On a link that has slowed, answer only for our own lane | 12,847 | 11,904 |

The next thing to try is for the asker to name single batches, and to ask one peer at a time while its links
are slow.

## No parity on a local path

Protection nearly doubles the packets of small writes. On loopback, where 100 validators must share 32 cores,
it buys nothing. So a path with a round trip under 3 ms gets none until it has lost a packet. This makes a
development network cheaper than a real one. `--loss 0` gives the true cost.

It was not enough to keep `quayline-local` under 2 s on a 32-core Xeon that had other work. The builds had LTO, and
the new one the `commonware` feature. Each run lasted 15 s.

| | Other runnable threads | Result | Blocks/s | Cores: ordering, execution, signatures, API |
|---|---|---|---|---|
| 14c52b3 | about 11 | 1,488 | 4.8 | 0.104, 0.045, 0.045, 0.014 |
| 1745422 | about 4 | 2,400 | 3.3 | 0.110, 0.078, 0.039, 0.022 |
| 1745422 | about 6 | 4,800 | 2.9 | 0.092, 0.070, 0.041, 0.018 |
| 1745422 | about 18 | 13,376 | 2.3 | 0.081, 0.059, 0.040, 0.014 |

Execution has grown most, and ordering costs half as much again for each block. Once the machine is short of
CPU, standbys admit copies, which makes it worse.
