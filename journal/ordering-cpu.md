# The ordering thread's processor time

**The problem.** At 40,000 transactions a second a validator took a quarter of a core, of which ordering had two fifths. So a hundred validators overloaded one machine.

**The answer.** The thread's profile is flat. It pays for each wake-up, write, packet and batch, and mostly in cache misses, so fewer of them help and tuning hardly does.
These changes took it to two thirds. With [deputies](../crates/consensus/README.md#deputies) and on a slower machine it takes three quarters. **The aim was a half, and is missed.**

## How it was measured

*Quiet* figures are of `run scenarios/quayline-local.toml --validators 64 --accounts 100000 --seconds 12`, with the default build and fresh seeds, in turns on 32 EPYC cores that ran nothing else.
Each variant ran three times. In the first round the host held the cores back during the runs that are marked (*).

*Slowed* figures are of the same load on six busy Xeon cores, without link-time optimisation, and with [all clocks slowed](../experiments/cpu/dilate.c) four or five times. They are single runs, good to about 5, and say nothing of waits.

All are millicores of one validator's ordering thread.

## Each change by itself

| Quiet | Ordering | Worst member's p99, ms | So the change gains |
|---|---|---|---|
| 9f4fade | 110 (*); 121; 122 | 6,496 (*); 1,152; 1,144 | |
| **All changes,** with a tick of 10 ms and a batch every 48 | 88 (*); 80; 80 | 1,296 (*); 1,096; 1,112 | 41 |
| but the old tick, of 3 ms | 96; 99; 94 | 1,096; 1,120; 1,112 | 13 to 16 |
| but a tick of 16 ms | 80; 80; 75 | 1,120; 1,120; 1,120 | 2 to 5 more |
| but a batch every 32 ms, as before | 92; 93; 89 | 1,096; 1,112; 1,104 | 7 to 11, and 2 on the disk |
| but each certificate checked by itself | 85; 87; 83 | 1,120; 1,120; 1,104 | 1 to 5 |
| but the old tick and the old batches | 110; 109; 105 | 1,096; 1,080; 1,072 | all others gain 13 |

The lower gain allows for the other threads, which were up to a tenth slower in those runs. The waits left room, so the defaults are now a tick of 12 ms from 60 validators on, and a batch every 64 ms among 64, and every 100 from 82 on.
In `forecast --members`, a batch every 64 ms instead of 32 costs the worst member 28 ms.

**The links** changed in several small ways at once, which were not measured apart. The profile below shows where they tell.

- A step of under 0.1 ms is timed by the steady clock, which saves a call into the kernel for each frame and each read.
- A received packet gives its link a turn only if something is due. A path is worked out once for each report, and a link that is not slowed is inspected only when it has a new one.
- A thread that is awake anyway takes a tick that is half due.
- A parcel holds its frames, which all links share, and is copied straight into its datagrams. Parity is made only when it is sent. Packets are written and read in memory that is used again, so a parcel takes four or five allocations and a packet none.
  QUIC still keeps a record of each.
- A parcel's first shard is short, by as much as the vote and the report beside it take, and the middle ones are padded by about ten bytes. So a turn is one call, where it was two or three.
- A connected socket is written to without an address, and peers that have used next to nothing simply take turns.

**On real lines** the vote's copy now shares a packet with the parity, and longer batches make fewer parcels. With `--loss 0.1` a validator sent 3,419 and 3,438 packets and 3.03 MB a second, and then 3,089 and 3,116 and 2.72 MB.
Ordering took 142 and 143, and then 102 and 100. Each parcel has the same protection as before. Without parity there are 2,100 packets and 1.95 MB, so most of its cost is still there:
a parcel of two or three shards needs a whole one more, unless it waits for the next parcel, and that would make a loss dearer.

**One product of pairings.** An endorsement rides with the next vote. If the same turn completes both quorums, one product checks both, in 1.2 ms where two took 2.3. Neither waits for the other. With injected
delays that happened for two blocks in five, since each frame has a jitter of its own. In 94% of those, a quorum had signed both, which saves another Miller loop. The weight is a hash, and not a secret, so that the core stays deterministic.
With it every seed of the simulator plays differently, and seed 97 of `--epochs --growth --whole-machines` then met a fault elsewhere, which is C53 in [the list of bugs](bugs/README.md).

## The roofline, and what is left

The least is reasoned, for 100 validators on an idle core of 2.6 GHz. The slowed runs' cores are about 1.7 times slower than that, which the last column allows for.

| Part | The least that it needs each second | Least | Slowed, before | After | Times the least |
|---|---|---|---|---|---|
| BLS | five times two signatures and one product | 7 | 27 | 22 | 2 |
| The kernel | 455 writes and reads, which is one for each peer and view | 4.5 | 21 | 14 | 2 |
| QUIC and its cipher | 1,350 full packets | 2 | 17 | 14 | 4 |
| Parcels, the hub, budgets and clocks | | 0.5 | 25 | 14 | 16 |
| The core and the log | 900 signatures and 1,000 batches | 3 | 17 | 13 | 2.5 |
| Decoding and ids | 1.6 MB, read once | 2 | 10 | 9 | 2.5 |
| The allocator, copies, maps and the rest | | 0 | 36 | 24 | |
| **All** | | **19** | **153** | **110** | **3.4** |

By call graphs among 64 validators, with slowed clocks, the thread has 23% in BLS, 20% in sending, 19% in receiving, 7% in decoding batches and 4% in the log. No function outside BLS has over 5%.

**Fewer wake-ups again.** The tick became 16 ms from 57 validators on. Ordering sleeps through envelopes that join a batch which is already gathering, the ingress sets no timer after a lone check, and a busy client's lone
envelope takes one request and not two. These were not measured apart. Together with [convoys](groups.md#one-transaction-to-an-envelope), and with `ride-with-beats` but without the joint product, two runs each
on an EPYC without IFMA, whose host held its cores back, gave:

| Build | Ordering | Signatures | Execute | API | All five threads | Worst member's p99, ms |
|---|---|---|---|---|---|---|
| 9f4fade | 130; 132 | 90; 89 | 66; 62 | 51; 51 | 346; 344 | 1,896; 1,408 |
| New | 89; 92 | 55; 55 | 60; 62 | 44; 43 | 255; 259 | 1,200; 1,160 |
| with a batch every 100 ms, once | 87 | 57 | 62 | 42 | 254 | 1,272 |

That is 0.74. Many clients did not share standbys in those runs, because of [needless rescues](bugs/e20-standbys-in-lumps.md), which has been mended since. With that and the joint product, and without `ride-with-beats`, three quiet runs each on such an EPYC gave:

| Build | Ordering | Signatures | Execute | API | All five threads | Worst member's p99, ms |
|---|---|---|---|---|---|---|
| 9f4fade | 127; 123; 126 | 88; 83; 83 | 58; 56; 58 | 48; 46; 47 | 330; 317; 323 | 1,352; 1,144; 1,136 |
| 2a8d9a8c | 78; 77; 80 | 50; 50; 52 | 55; 53; 53 | 32; 32; 33 | 221; 218; 224 | 1,112; 1,120; 1,104 |

**That is 0.68 with AVX2, so the aim of 0.6 is missed.** It has not been measured with IFMA.

## Two trade-offs

**Longer batches while the validator waits for cores.** Once the thread waits for a core a third of the time, it seals a batch only every half round of votes, and at least every Δ/2. Among 48 validators on the equivalent of 12 cores, which they overload,
ordering then took 72 instead of 83, and the other threads 4% less. The median wait was 3.5 s instead of 4.3. That is one run each. It costs nothing while there are cores to spare, so it is on.

**A profile-guided build** is what `deploy/build-with-profile` makes. It trains on sixteen validators. These quiet runs were on another, slower machine, with the final periods, deputies, vector signatures and holds in groups.

| Build | Ordering | All five threads | Worst member's p99, ms |
|---|---|---|---|
| 9f4fade | 138; 137; 140 | 362; 354; 363 | 1,936; 1,368; 1,576 |
| The usual | 100; 102; 109 | 278; 281; 303 | 1,152; 1,144; 1,168 |
| With a profile | 92; 97; 99 | 252; 266; 273 | 1,128; 1,152; 1,168 |

So it gains 8%, and most in execution and the API. It stays a choice, since it compiles everything twice, needs another tool, and cannot be reproduced. We timed the lab's binary, which has the same libraries as `tallyrun`.

## What lost

- **Datagrams outside QUIC** saved 14 of a validator's 275 among 100, with slowed clocks. That is not worth nonces and a window against replays of our own. It is in [`experiments/cpu`](../experiments/cpu).
- **Sending a batch to all only after two thirds of a round** of silence, and not one third, gained nothing in the quiet runs: 80 and 80 against 84, 86 and 80, with as many packets. The other rows of the table have it, and the code does not.
- **Letting a batch wait for a beat that is near** cut a validator's writes from 1,128 to 872 a second in a forecast among 64, at the same wait. But a batch that goes to all takes the place of a beat, so it
  adds messages, and two tests of full cores then failed. The simulator prices messages and not writes, so it may well gain on a real machine. It is in [`experiments/cpu`](../experiments/cpu).
- One write for each view would need beats half as often, and so find a dead leader 120 ms later. Packets of 1,500 bytes would save a seventh of the packets but no write, which we reckon at one millicore. We built neither.
- Far longer packets would be free on one machine, and of no use between continents. We did not build them.

**A wrong guess.** The first profile was taken on cores that were full, where a thread is woken less often and does more each time. Beside it the changes seemed to gain nothing.
