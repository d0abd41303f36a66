# One side of a trade, and what else capacity gained

**The problem.** After [the first work on the matched path](matched-path.md), a validator took 0.8 of the processor time of release 0.4.1 where the aim was 0.6, and 600,000 matched trades a second had a p99 of 4,864 ms for no known reason.
Nobody had tried three million plain ones, or profiled a hundred validators at the brief's load.

**The answer.** Protocol 3 remembers only one side of a matched trade, and several smaller changes follow below. A validator now takes **about 0.7.** Three causes of the tail at 600,000 are mended, but over a whole minute execution still falls behind.
Three million a second and `quayline-local` are bound by the machine, and **all the aims are still missed.**

*Quiet* figures are from virtual machines of 32 EPYC cores with AVX2, with the release profile. Each job had another machine, so only runs of one job can be compared.

## Where the time went

These are quiet profiles of b1613ae4 by `perf`, with the kernel, in percent of all validators' time. The least is [reasoned](matched-path.md#the-roofline), or from [the roofline of 0.4](figures-0.4.md#the-distance-to-the-roofline).

| | Matched, 300,000 | Plain, 3 million | `quayline-local` |
|---|---|---|---|
| A validator's cores | 3.0 | 5.2 | 0.235 |
| The least | 0.3 for execution | 0.6 for execution | 0.06 |
| Execution | 64 | 72 | 23 |
| of which BLAKE3 | 10 | 13 | 6 |
| the table of instructions | 16 | | |
| speculation and versions | 8 | 32 | |
| The API | 19, a third of it packing notices | 8 | 7 |
| Ordering and the links | 6 | 7 | 43: the kernel 9, BLS 6, columns 3 |
| Signatures and parsing | 5 | 5 | 24: the curve 17 |
| Deltas, results and the disk | 6 | 8 | 3 |

The curve takes 1.5 times what we reckon from its count of instructions. Beyond it and BLAKE3, no function has over 5% in the first or the last. Speculation mostly waits for the records of accounts.

## One side of a trade

Either side of a matched trade keeps both from being repeated, since both have the trade's key. So the side that would be forgotten first does nothing, and protocol 3 does not keep it. If both have the same date, as with every dated id, the deliverer's is kept.
A trade now takes three changes of the table where it took five, and 121 bytes once it has ended where it took 242. No format changed.

| Option | Why not |
|---|---|
| One line with both members and both dates | It needs a new format of lines, snapshots and deltas, and the earlier date still costs a change of the line |
| One line until the later date, against both quotas | A member could make its counterparty pay for 31 days |
| The first side on a tie | It would spare nothing, and a member that always instructs first would always pay |
| **The later side, or else the deliverer's** | Nobody pays for a time that another has chosen. A member that buys and sells has twice the room, and one that only sells has what it had |

## Why 600,000 a second was slow

- **A fresh lane had credit for a fifth of a second.** Senders without a pass stop at a third of its 8 MiB, the first result takes 0.8 s, and a refusal sends them away for a second. So the first seconds took over 4 s.
  Credit that is earned stays, so this happens only once in a network's life. A genesis with large blocks now opens its lanes with 128 MiB together, which never comes back. Doubling the first credit would also have doubled what liars get for ever.
  The first second's p99 went from 4,160 and 5,120 ms to 1,784.
- **Every array of the table of trades doubled within a few blocks,** since all fill equally fast. Each of the sixteen now has sizes of its own. We saw this on separate machines, and did not measure the gain apart.
- **A snapshot undid the tentative blocks,** which were then executed again. That is about four blocks' time by our reckoning, and enough to make admission hold members back. It now begins at the last tentative block, and is dropped if that is undone.

## Each change by itself

| Change | Before | After | How it was measured |
|---|---|---|---|
| Packing a page of 640 endings, with the same bytes | 820 ns for each | 480 | The best of 15 rounds on one Xeon core |
| Unpacking it | 160 | 134 | Likewise |
| A delta's last writes of cash are found without a hash table | 16.6 ns for each write | 13.4 | Likewise |
| A tentative block gets a thread for each 20,000 transactions, not 5,000 | 1.94 cores of execution | 1.86 and 1.69 | Quiet, at 300,000. The first had a snapshot under way. With 40,000 it was 1.73 |
| One side of a trade; new ids go to lists and not to a hash table; fewer overdue lines are read and given back; signatures wait for a group of 128 | | | Not measured apart. The first profile gave these 7, 2, 1 and 1.5% at most |

## The whole validator

One quiet run each, in turns. The cores are a validator's mean over 7 s, from about the twelfth second of `peak --matched --rate 300000`.

| | Cores | Execution | API | Ordering | Signatures |
|---|---|---|---|---|---|
| dc3af2a9 | 4.61 | 3.28 | 0.57 | 0.29 | 0.22 |
| New, with a snapshot under way | 3.20 | 1.86 | 0.71 | 0.22 | 0.13 |
| with two threads for the API and not four, and no snapshot | 2.80 | 1.69 | 0.64 | 0.21 | 0.12 |
| with one unit of code generation | 2.97 | 1.75 | 0.67 | 0.21 | 0.12 |

| Run | Worst member's p99, ms | µs for each transaction | |
|---|---|---|---|
| `peak --matched --rate 600000 --seconds 18` | **2,128** | 4.8 | Everything was certified |
| `peak --rate 3000000 --seconds 12` | **infinite** | 1.8 | Members turned 6% back. Validators and members took 25 of the 32 cores |
| `quayline-local --seconds 12`, dc3af2a9 | 1,272 | 6.0 | |
| the same, new | **1,504** | **6.4** | |
| with one unit of code generation | 1,312 | 6.1 | |

## The last comparison

These are quiet runs of 4e41c7c6, in turns with dc3af2a9. The host held back 2 s at most in any of them. The first five rows are a validator's mean cores over 5 to 9 s of `peak --matched`, from about the eleventh second, and those runs were not checked.

| | dc3af2a9 | New | Part |
|---|---|---|---|
| `--rate 300000` | 3.77; 4.01; 3.82 | 2.85; 2.54; 2.74 | **0.76; 0.63; 0.72** |
| the same, with the experiment of packing only pages of 2,048 endings or of several blocks | | 2.36 | 0.62 |
| with 100,000 accounts, whose portfolios grow large | 3.60 | 2.47 | 0.69 |
| with references of 35 characters, and 5 million accounts | 3.90 | 2.64 | 0.67 |
| `--rate 20000 --one-per-envelope`, and 5 million accounts | 1.32 | 1.21 | 0.92 |
| `quayline-local --seconds 12`, µs for each transaction | 6.08; 6.06; 6.08 | 6.29; 6.10; 6.27 | **1.02** |
| its worst member's p99, ms | 1,280; 1,264; 1,248 | **1,320; 1,328; 1,288** | |

The checker of the next run was at work during the three single rows. **`peak --matched --rate 600000 --seconds 60` certified only 89%,** with no violation. Its first seconds had a p99 of 2.1 to 2.4 s. From the eleventh second,
when ended sides begin to be removed, execution lagged by up to six blocks, and from the twenty-sixth members turned entries back. So the run of 18 s above was too short to show it.

## What lost, and what is left

- **Writing integers without branches** made unpacking a quarter slower, and did nothing for deltas. A column's numbers are mostly of one length. Both are taken back.
- **One unit of code generation** gains about 5%, but the build took 381 s where it takes 152. It is `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` for whoever wants it.
- **The API takes more than in 0.4.1,** because it packs notices. Packing only pages of 2,048 endings or more would spare most of that, but it costs bytes. One pair of runs of `national-scaled` on eight shared cores was overloaded, and says nothing about them.
  Not packing for clients on loopback would have improved this benchmark and no real network.
- Each submission reads a page or two from every recent run of the index of ids, which is 2 to 3% of a validator. A filter in memory would spare that.
- `quayline-local` has no large item that is far from its least. [Sending the x of each signature's point](matched-path.md#the-briefs-load) is the largest gain that we know, at a twelfth.
- For three million a second, a compact table of each account's member would spare speculation its reads of whole records. We reckon it at 6%, where a fifth is needed.
