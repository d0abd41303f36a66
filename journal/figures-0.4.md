# The figures of 0.4.0, run by run

These are the timings on one machine behind [Performance](../docs/reference/performance.md), the misses too. Each section had a virtual machine of its own, with 32 AMD EPYC cores
(family 25, model 1 wherever it was read) that have AVX2 and no IFMA. The commands are:

    cargo build --release --locked -p tallyrun-lab
    target/release/tallyrun-lab run scenarios/NAME.toml --out DIR OPTIONS

Times are in ms, and a miss is in bold. *p99* is the worst member's, and *cores* is the sum of a validator's `cores_by_use`. *Held* is how many seconds, over all cores, the host kept the machine waiting.
No run broke a promise, and everything was certified unless it says otherwise. A new virtual machine is slow when it first touches its memory, so 64 to 88 GiB were written during the build, except at 5e13d625.

## The release's code

These ran at cdc0e43f, in three rounds that were held for 9, 85 and 18 s. The liars ran with `--validators 40 --loss 0.1 --seconds 20`, and their scenario's limit is 2,500.

| Run | Round | Seed | p99 | Median | Worst second | Cores | Also |
|---|---|---|---|---|---|---|---|
| `peak --rate 2000000 --seconds 60` | 3 | 3746310517 | 1,720 | 692 | 1,824 | 4.39 | The first two seconds are the slowest |
| `peak --matched --rate 300000 --seconds 60` | 2 | 2013503251 | 1,480 | 756 | 1,864 | 3.82 | |
| `closing-burst` | 1 | 2499516893 | 2,432 | 916 | 2,384 | 0.298 | The small members wait 1,528 |
| `lose-a-third` | 1 | 3851002180 | 1,840 | 1,016 | 1,896 | 0.140 | Commits resume after 1,804 |
| | 2 | 3206051668 | 1,752 | 1,012 | 1,832 | 0.148 | 1,816 |
| | 3 | 3582882405 | 1,816 | 1,008 | 1,936 | 0.144 | 1,855 |
| `liars --liars link-abuser` | 1 | 3883261184 | 2,448 | 1,048 | 2,288 | 0.160 | |
| `liars --liars false-certifier` | 1 | 3394621038 | 1,928 | 1,168 | 1,928 | 0.221 | The emulator fell behind |
| `liars --liars costly` | 1 | 2990554482 | **4,320** | 1,424 | 3,472 | 0.450 | The same |
| | 2 | 2864162562 | **6,816** | 1,664 | 5,824 | 0.408 | The same |
| | 3 | 2309154795 | **3,088** | 1,488 | 3,008 | 0.362 | The same |

## The main job against 0.3.0

9f4fade and 858a1afd took turns. The later one ran with `--set 'execution.signature_vectors="avx2"'`, and lacks only the release's last changes to the client's failover and the standbys' holds.
The three rounds were held for 7.7, 39.7 and 13.9 s at 9f4fade, which fills the machine, and for 3.0, 1.1 and 1.8 s at 858a1afd.

| Run | Commit | Seed | p99 | Median | Worst second | Cores | Also |
|---|---|---|---|---|---|---|---|
| `quayline-local` | 9f4fade | 2013811933 | **infinite** | 6,304 | infinite | 0.274 | 2,394,986 of 2,400,000 certified |
| | | 2564005262 | **infinite** | 8,032 | infinite | 0.269 | 2,394,328 |
| | | 1242563456 | **infinite** | 7,968 | infinite | 0.272 | 2,385,022 |
| | 858a1afd | 234844635 | 1,328 | 996 | 1,280 | 0.230 | |
| | | 1127177733 | 1,280 | 1,000 | 1,312 | 0.229 | |
| | | 1578662813 | 1,280 | 1,000 | 1,320 | 0.230 | |
| `quayline-local --validators 64 --seconds 20` | 9f4fade | 141473393 | 1,120 | 884 | 1,104 | 0.326 | |
| | | 3077065972 | 1,168 | 896 | 1,152 | 0.330 | |
| | | 4169278720 | 1,136 | 892 | 1,136 | 0.326 | |
| | 858a1afd | 3841304345 | 1,104 | 868 | 1,088 | 0.229 | |
| | | 1822499752 | 1,104 | 860 | 1,104 | 0.220 | |
| | | 2450939379 | 1,104 | 860 | 1,080 | 0.216 | |
| `regional --validators 4 --one-per-envelope --rate 100000` | 858a1afd | 2822370769 | 1,096 | 696 | 1,296 | 3.19 | |
| the same with `--seconds 20` | | 3014075579 | 1,240 | 732 | 1,352 | 2.84 | |
| | | 387077927 | 1,240 | 700 | 1,296 | 2.80 | |

By the medians, one of 64 validators takes **0.67** of the processor time, where the aim is 0.6, and the wait is 0.97 as long. In thousandths of a core:

| Commit | Ordering | Signatures | Execution | API | Disk |
|---|---|---|---|---|---|
| 9f4fade | 121 | 83 | 66 | 46 | 8 |
| 858a1afd | 75 | 51 | 56 | 31 | 6 |

Of the mean wait at 858a1afd, 15 pass in the client, 33 in the lane, 366 until a proposal, 441 until the commit, and 4 until the certificate.

## Liars against 0.3.0

9f4fade and 5e13d625 took turns at `liars --validators 40 --loss 0.1 --seconds 20 --liars KIND`. A cell has the p99, the worst second and the seed, and a star if the emulator fell behind. The scenario's limit is 2,500.
The rounds were held for 137, 1.2 and 1.1 s at 9f4fade, and for 17.9, 0.5 and 1.1 s at 5e13d625, so the first says little.

| Liars | Commit | First | Second | Third |
|---|---|---|---|---|
| `costly` | 9f4fade | **13,184**; 13,056; 2363028659 \* | **6,048**; 5,184; 4205419864 \* | **3,936**; 3,344; 837935655 \* |
| | 5e13d625 | **6,976**; 6,624; 334273386 \* | **4,640**; 3,504; 3475254224 | **4,416**; 3,872; 296066734 \* |
| `junk` | 9f4fade | **2,784**; 2,784; 4268190468 \* | **2,704**; 2,864; 3357112908 \* | **2,832**; 2,800; 1769158542 \* |
| | 5e13d625 | **3,120**; 2,816; 2264444129 \* | **2,784**; 2,576; 1653551886 \* | **2,912**; 2,928; 4194365575 \* |
| `large-forker` | 9f4fade | **2,528**; 3,696; 1258926761 | **3,632**; 2,640; 1725881360 | **3,856**; 2,880; 4277121031 |
| | 5e13d625 | 2,480; 2,528; 1080760723 | **2,624**; 2,576; 4268309265 | **2,816**; 2,592; 3628280987 |

The medians' ratios are 0.77, 1.05 and 0.72, though the runs of `costly` differ by more than that. On the same machine 5e13d625 met the limits of `overload` (seed 497953049: the small members waited 2,864
beside the giant, and 1,047,791 of 1,600,000 were certified) and of `closing-burst` (seed 810365346: 3,280, and 1,896 for the small members).

## Earlier runs at 5e13d625

The rounds were held for 39, 1.6 and 0.4 s. `peak` ran in the first.

| Run | Seed | p99 | Worst second | Cores | Commits resume after |
|---|---|---|---|---|---|
| `lose-a-third` | 2957778123 | 1,944 | 1,944 | 0.143 | 1,923 |
| | 3253417977 | 2,008 | **2,080** | 0.144 | 2,123 |
| | 4023992132 | 1,792 | 1,880 | 0.137 | 1,816 |
| `liars --validators 40 --loss 0.1 --liars link-abuser --seconds 30` | 943422320 | 2,368 | 2,272 | 0.162 | |
| | 1734089332 | 2,160 | 2,304 | 0.176 | |
| | 73803180 | 2,336 | 2,272 | 0.170 | |
| `peak --rate 2000000 --seconds 60` | 969656719 | **25,856** | 26,112 | 5.41 | |

## A huge restart

At 35854155, `huge-restart` with seed 2845332563 met its limit: the validator answered again after 3,065, with no cache dropped. It took 20,704 MiB and 2.03 cores. The p99 was 2,032, and 79,395,618 of 80,000,000 were certified. It was held for 0.7 s.

## Against the first version

In turns at `quayline-local --validators 64 --seconds 20`, 761c62f took 1,384, 1,408 and 1,360, and cdc0e43f 1,136, 1,120 and 1,112, on 0.74 of the processor time. A first try was held for 544 to 1,959 s a round.
There they took 15,616, 24,192 and 2,352 against 1,720, 1,576 and 1,968. With 100 validators cdc0e43f then took 21 to 28 s, and 761c62f certified under 14% and listed violations, which we did not read.
cdc0e43f also met the limits of `overload` (seed 232527408) and `backlog` (235998174).

## The distance to the roofline

This is one of 64 validators in `quayline-local` at 858a1af, in thousandths of a core. The least is reasoned from what the work needs at 2.6 GHz, [as for ordering](ordering-cpu.md#the-roofline-and-what-is-left).

| Use | Takes | Least | What it grows with |
|---|---|---|---|
| Ordering and the links | 75 | 19 | The number of validators, since each writes to every other in every view |
| Execution and the state's tree | 56 | 12 | Transactions, and cache misses as accounts and portfolios grow |
| Signatures and decoding, with AVX2 | 51 | 21 | Envelopes |
| The API | 31 | 6 | The envelopes of its own members, and those that it holds as a standby |
| The disk | 6 | 3 | Bytes |

In turns with release 0.3.0, a validator there takes [**0.67** of the processor time](figures-0.4.md#the-main-job-against-030), where the aim is 0.6.

The wait itself is nearly all message delays. Of a mean of 860 ms there, 15 pass in the client, 33 in the lane, 366 until a proposal is seen, 441 until it commits, and 4 more until it is certified.
