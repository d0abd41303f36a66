# A validator's threads, their priorities and their allocator

**The problem.** A hundred validators have to do 40,000 tx/s on 32 cores, which leaves each 0.3 of a core. On a
processor without AVX-512 IFMA they need 0.26, so the cores are nearly always busy. They are also busy
in bursts, because one proposal makes all hundred check signatures at the same moment. The first runs there
passed or failed by luck.

**The answer.** One thread does the links and consensus, and slow work is handed to others a block at a time. The
allocator is mimalloc. We also gave ordering a higher priority than execution, and later took that out again (4d975ec).
At saturation it turned a p99 of under 2 s into one of over 8 s in [every
run](baseline.md#why-the-later-commit-loses-at-saturation), for a gain of about 50 ms below saturation.

The figures are the first version's, whose links were TCP. They are from a 32-core AMD EPYC virtual machine that ran
nothing else, unless a Xeon is named:

    tallyrun-lab run scenarios/quayline-local.toml --out DIR --seconds 18 --seed K

## The shape

The links and consensus share a thread, because a hand-over for each of 2,000 messages a
second would cost more than handling them. Everything that can take milliseconds has its own thread
and is handed a block's worth at a time. [The architecture](../docs/internals/architecture.md#threads) has the list.

My first plan gathered batches for 120 ms before checking their signatures, to make the groups large. It was never run:
consensus hands over a block's batches together when the proposal arrives, and that is a larger group for free.

| Cores of a validator | signatures | ordering | execute | api | disk |
|---|---|---|---|---|---|
| EPYC, seed 2 | 0.127 | 0.075 | 0.039 | 0.014 | 0.005 |

Within `ordering`, on a Xeon, `perf` gives 36% to the kernel (TCP) and 29% to BLS. Nothing else has
more than 3%.

## Allocator and priorities

Envelopes are allocated on one thread and freed on another. With glibc, `malloc` and `free` were a
fifth of the ordering thread and a fifth of the signature thread, in a profile of an overloaded Xeon.
And a vote, which is a fraction of a millisecond of work, queued for a core behind other validators' signature
checks, which are tens of milliseconds.

The three variants ran in turn. The proposal and the commit are two [stages](../docs/internals/architecture.md#the-way-of-a-trade)
of an envelope's way.

| Variant | Seed | Mean wait for a proposal, ms | Mean wait for the commit, ms | p50, ms | Worst member's p99, ms | CPU, µs/tx | Memory, MiB |
|---|---|---|---|---|---|---|---|
| glibc | 0 | 478 | 520 | 19,584 | 27,392 | 6.6 | 250 |
| | 1 | did not end in 60 s | | | | | |
| | 2 | 479 | 515 | 1,408 | 2,368 | 7.1 | 143 |
| mimalloc | 0 | 509 | 518 | 1,640 | 3,504 | 7.4 | 190 |
| | 1 | 476 | 501 | 1,336 | 1,824 | 6.9 | 187 |
| | 2 | 472 | 496 | 1,304 | 1,800 | 6.8 | 186 |
| **mimalloc; signatures at nice 10, execution at 3** | 0 | 422 | 459 | 15,744 | 23,680 | 8.2 | 278 |
| | 1 | 422 | 457 | 1,176 | 1,688 | 6.9 | 191 |
| | 2 | 427 | 455 | 1,192 | 1,768 | 7.3 | 188 |

During all runs of seed 0, and glibc's run of seed 1, the host held our cores back, for 2 to 14 s against
under half a second in the other runs. So those rows show what happens past saturation.

- **mimalloc saved less than the profile promised,** about 4% of the CPU, for 45 MiB more. So close to
  saturation that was still worth keeping.
- **Priorities took 120 to 160 ms off the median,** nearly all of it from ordering.
- **They also made overload worse,** as seed 0 shows. Ordering no longer slowed down when the cores ran
  out, so execution fell 45 blocks behind. The bound on waiting work (16 MiB, eight seconds at this rate)
  refused nothing. That led to [a bound on the time that a block may wait](admission.md#two-bounds-on-lag).

## A second series, at saturation

Later, with that bound in place, the host held our cores back in every run, by 4 to 75 s
for each pair of runs and less as time went on. **Eleven of twelve runs missed 2 s.** All 40,000 tx/s were
still certified in the end, and no promise was broken. The waiting for the host swamps the differences in the p99, so
only the cost of ordering can be compared.

| Variant | Worst member's p99 for seeds 0, 1 and 2, ms | Ordering, cores |
|---|---|---|
| as chosen | 12,416; 8,160; 7,616 | 0.090; 0.086; 0.086 |
| `peers.tuning`: `lazy_ms` 130, `read_interval_ms` 5 | 8,960; 8,000; 3,600 | 0.077; 0.077; 0.078 |
| signatures at nice 5, execution at 0 | 9,216; 6,272; 5,120 | 0.081; 0.083; 0.082 |
| `consensus.batch_period_ms` 80 | 11,712; 6,208; 1,632 | 0.077; 0.084; 0.083 |

Fewer writes and reads, in the second row, save a tenth of ordering, which is 3% of a validator. They add 10 to 20 ms to
the commit. We kept the defaults, since no setting gives this processor the headroom that it lacks.

## Late clients

In a profile of overloaded validators the API threads used twice as much CPU as ordering, mostly in
decoding results and hashing them. A client that asked about an envelope more than 32 blocks after its
execution made the validator decode that block's results twice and build its Merkle tree, for that one
answer. Delay thus made more work, and more work made more delay. Now an old block is loaded once and
kept for whoever asks next. I did not measure this change alone.

## What limits it

Signatures are half of everything on this processor, and were a quarter on one with IFMA. Most of a batched
check is the square root that decompresses each signature's point `R`. An author could send the missing
coordinate along, which takes only a few multiplications to confirm, but no library that we could use accepts a
point in that form.
