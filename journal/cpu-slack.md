# Looking for slack on a processor without IFMA

## The problem

On 32 EPYC cores, 100 validators at 40,000 tx/s took 0.28 of a core each, and passed or collapsed by
luck ([baseline.md](baseline.md)). The aim was 0.21. **We got to 0.25.** That passes with room on a
quiet host, and still fails on one that holds our cores back. Much of how badly it failed
turned out to be [the clients' doing](client-overload.md).

    lab="target/release/tallyrun-lab run scenarios/quayline-local.toml --seconds 20 --out DIR"
    $lab                                            # full
    $lab --rate 10000                               # light
    $lab --rate 10000 --delays continents-half      # near

Each series had a fresh virtual machine, on which the variants took turns three times. p99 is the worst
member's, in ms. *Held* is how many seconds our cores waited for the host's.

## AVX2 for the batched check

[signatures.md](signatures.md) has the change. In the last two rounds `perf` ran beside both.

| Full | p99 | Cores for signatures | Held |
|---|---|---|---|
| 8bafd4d | 11,648; 10,496; 10,112 | 0.151; 0.148; 0.156 | 30; 6; 9 |
| **eba13fe** | 1,752; 1,760; 1,672 | 0.097; 0.098; 0.098 | 4; 4; 3 |

The first row is past saturation, where second copies add to the work. It was 0.13 when it kept up.

## Two blocks in one group

A group costs over a millisecond before its first signature, for its hundred keys and for adding up the
buckets. A block has two views until it commits and needs only one, so a group of under 2,048 envelopes
now waits for the next block's. Each validator starts on a random foot.

*Stamps* is the [correction to the injected delays](links.md), with groups of up to 2,048 envelopes
instead of 1,024 and the spare buffer described below. No run was held for over 5.2 s.

| | | p99 | Blocks/s | Cores for signatures |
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
validators now compute at the moment when a view's votes are due; I did not test that apart. It would
be no gain for validators on machines of their own. The faster chain spends on votes what signatures
saved, so the total stayed at 0.25.

The code as it landed, against 821ca46, met a host that was busy. **Under full load it missed 2 s in
all three runs.** The waiting, in brackets, swamps the difference.

| p99 (held) | 821ca46 | With stamps and pairs |
|---|---|---|
| Full | 24,832 (312); 4,128 (62); 1,560 (0) | 11,904 (63); 3,648 (34); 2,112 (19) |
| Light | 1,640 (34); 1,576 (66); 1,344 (1) | 1,368 (7); 1,400 (12); 1,440 (47) |
| Near | 2,064 (92); 1,016 (34); 924 (10) | 1,080 (40); 824 (0); 924 (41) |
| `--validators 4 --delays none --seconds 8` | 104; 152; 123 | 118; 140; 136 |
| `--validators 4 --rate 400000 --seconds 8` | 1,032; 1,032; 1,056 | 1,012; 1,008; 1,008 |

I had feared the fourth row, where a commit follows the next proposal at once and leaves a pair no
time. Its median moved by a millisecond at most.

## What did not help

These ran for 15 s on a host that was busy too, less so with each round. The patches are in
[experiments/cpu](../experiments/cpu).

- **Short time slices** for the ordering and disk threads should bring their turn forward without
  starving execution, as priorities did. Full: 3,552; 1,856; 1,704 without, and 4,896; 1,760; 1,664 with
  300 us. Near, in blocks/s: 6.5; 7.5; 7.7 without, 6.5; 7.0; 7.7 with 300 us and 7.3; 7.1; 7.8 with
  1,500 us. That does not pay for an `unsafe` system call.
- **A spare buffer for the log.** A profile on a Xeon gave 9% of the ordering thread to copying batches
  into fresh pages. Using the buffer again left ordering at 0.089, against 0.087 in the series above.
  `MIMALLOC_PURGE_DELAY=-1` changed nothing either.
- **Building for the processor** (`RUSTFLAGS=-Ctarget-cpu=x86-64-v3`, one codegen unit) does take
  signatures from 0.098 to 0.091. The binary would not start on older processors, so it is no default.
- I had suspected the clock that is read for each frame, and the status that is published on each
  wake-up. The profile gave the first 1.5% of the ordering thread and the second less, so they stay.

## What is left

| Cores, full | signatures | ordering | execute | api | disk |
|---|---|---|---|---|---|
| With pairs | 0.090 | 0.092 | 0.044 | 0.016 | 0.006 |

Nearly half of the signatures' share is the square root that decompresses each `R`, which no library
does with AVX2 or lets us replace by a hint. Ordering is a third kernel and a quarter BLS, and grows
with the number of blocks. The rest is in pieces of under 0.005.
