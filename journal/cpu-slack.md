# Looking for slack on a processor without IFMA

**The problem.** On 32 EPYC cores, 100 validators at 40,000 tx/s took 0.28 of a core each, and [passed or collapsed by
luck](baseline.md). That processor lacks AVX-512 IFMA, the instructions that made checking signatures cheap elsewhere.
The aim was 0.21 of a core.

**The answer.** We got to 0.25, with a faster check for signatures and by checking two blocks' signatures together. That
passed with room on a quiet host, and still failed on one that held our cores back. Much of how badly it failed turned
out to be [the clients' doing](client-overload.md).

**Since then,** that check has become [the default on every processor](signatures.md#one-verifier-by-default). Checking
two blocks together is gone, because a block is now [executed ahead of its commit](executing-ahead.md) and its
signatures cannot wait.

There are three loads, which the tables call full, light and near:

    lab="target/release/tallyrun-lab run scenarios/quayline-local.toml --seconds 20 --out DIR"
    $lab                                            # full
    $lab --rate 10000                               # light
    $lab --rate 10000 --delays continents-half      # near

Each series had a fresh virtual machine, on which the variants took turns three times. The p99 is the worst
member's. *Held* is how many seconds our cores waited for the host's.

## AVX2 for the batched check

[The page on signatures](signatures.md#a-second-batched-check-for-avx2) has the change, which is in the second row. The
load is full, and in the last two rounds `perf` ran beside both.

| Commit | p99, ms | Signatures, cores | Held, s |
|---|---|---|---|
| 8bafd4d | 11,648; 10,496; 10,112 | 0.151; 0.148; 0.156 | 30; 6; 9 |
| **eba13fe** | 1,752; 1,760; 1,672 | 0.097; 0.098; 0.098 | 4; 4; 3 |

The first row is past saturation, where the clients' second copies add to the work. That commit took 0.13 of a core for
signatures when it kept up.

## Two blocks in one group

Signatures are checked in groups, and a group costs over a millisecond before its first signature, for its hundred keys
and for the fixed part of the multiscalar multiplication. A block had two views until it committed, and its signatures
needed only one. So we let a group of under 2,048 envelopes wait for the next block's. Each validator chose at random
whether it began with an even or an odd block, so that they did not all compute at once. The tables call this *pairs*.

*Stamps* is a [correction to the lab's injected delays](links-cpu.md), together with groups of up to 2,048 envelopes
instead of 1,024 and the spare buffer described below. No run was held for over 5.2 s.

| Load | Variant | p99, ms | Blocks/s | Signatures, cores |
|---|---|---|---|---|
| Full | 1b71d88 | 1,944; 1,720; 1,632 | 3.6; 4.0; 4.05 | 0.096 |
| | stamps | 1,712; 1,680; 1,696 | 4.0; 4.0; 4.05 | 0.096 |
| | **and pairs** | 1,560; 1,584; 1,520 | 4.35; 4.2; 4.35 | 0.090 |
| Light | 1b71d88 | 1,360; 1,360; 1,344 | 4.8; 4.9; 4.9 | 0.073 |
| | stamps | 1,336; 1,392; 1,344 | 4.9; 4.75; 4.95 | 0.072 |
| | **and pairs** | 1,312; 1,352; 1,288 | 5.1; 4.9; 5.1 | 0.065 |
| Near | 1b71d88 | 904; 908; 912 | 7.4; 7.2; 7.55 | 0.079 |
| | stamps | 888; 872; 844 | 7.6; 7.45; 7.95 | 0.079 |
| | **and pairs** | 852; 840; 800 | 7.9; 8.0; 8.4 | 0.072 |

Pairs won all nine times, and by more than 0.006 of a core explains. My guess is that half as many
validators now computed at the moment when a view's votes were due; I did not test that apart. It would
be no gain for validators on machines of their own. The faster chain spent on votes what signatures
saved, so the total stayed at 0.25.

When the code as it landed was compared with 821ca46, the host was busy. **Under full load it missed 2 s in
all three runs.** The waiting for the host swamps the difference.

| Load | p99 of 821ca46, ms | Its runs were held, s | p99 with stamps and pairs, ms | Those runs were held, s |
|---|---|---|---|---|
| Full | 24,832; 4,128; 1,560 | 312; 62; 0 | 11,904; 3,648; 2,112 | 63; 34; 19 |
| Light | 1,640; 1,576; 1,344 | 34; 66; 1 | 1,368; 1,400; 1,440 | 7; 12; 47 |
| Near | 2,064; 1,016; 924 | 92; 34; 10 | 1,080; 824; 924 | 40; 0; 41 |
| `--validators 4 --delays none --seconds 8` | 104; 152; 123 | | 118; 140; 136 | |
| `--validators 4 --rate 400000 --seconds 8` | 1,032; 1,032; 1,056 | | 1,012; 1,008; 1,008 | |

I had feared the fourth row, where a commit follows the next proposal at once and leaves no time to wait for a second
block. Its median moved by a millisecond at most.

## What did not help

These ran for 15 s on a host that was busy too, less so with each round. The patches are in
[experiments/cpu](../experiments/cpu).

- **Short time slices** for the ordering and disk threads should bring their turn forward without starving execution, as
  priorities did. At full load the p99 was 3,552, 1,856 and 1,704 ms without them, and 4,896, 1,760 and 1,664 with
  slices of 300 µs. At the near load the chain made 6.5, 7.5 and 7.7 blocks a second without them, 6.5, 7.0 and 7.7 with
  300 µs, and 7.3, 7.1 and 7.8 with 1,500 µs. That does not pay for an `unsafe` system call.
- **A spare buffer for the log.** A profile on a Xeon gave 9% of the ordering thread to copying batches
  into fresh pages. Using the buffer again left ordering at 0.089 of a core, against 0.087 in the series above.
  `MIMALLOC_PURGE_DELAY=-1` changed nothing either.
- **Building for the processor** (`RUSTFLAGS=-Ctarget-cpu=x86-64-v3`, one codegen unit) does take
  signatures from 0.098 of a core to 0.091. The binary would not start on older processors, so it is no default.
- I had suspected the clock that is read for each frame, and the status that is published on each
  wake-up. The profile gave the first 1.5% of the ordering thread and the second less, so they stayed.

## What is left

| Cores of a validator at full load | signatures | ordering | execute | api | disk |
|---|---|---|---|---|---|
| With pairs | 0.090 | 0.092 | 0.044 | 0.016 | 0.006 |

Nearly half of the signatures' share is the square root that decompresses each signature's point `R`. No library
computes that with AVX2, or lets us replace it by a hint. Ordering is a third kernel and a quarter BLS, and grows
with the number of blocks. The rest is in pieces of under 0.005 of a core.
