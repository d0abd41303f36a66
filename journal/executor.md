# The executor: needs and changes, against textbook Block-STM

**The problem.** A settlement takes about 250 ns in a serial loop that prefetches, and a whole block about 1.1 µs a
transaction from its bytes to its roots. A parallel executor has to beat that loop, and never differ from it. It must
also stay fast although one market account is in 30% of all trades and can run dry.

**The answer.** Transactions run optimistically, as in Block-STM, but a debit does not read the balance. It records a
*need* ("at least 500") and a *change* ("minus 500"), so that payments from one account do not conflict. Only
transactions on a balance that could run short are then validated in order. On 32 threads this is 5.5 times as fast as
the serial loop on the market's workload, where textbook Block-STM is slower than the loop.
[Execution](../crates/executor/README.md#the-parallel-executor) describes how it works.

## The options

**Textbook Block-STM** was built, in [`experiments/block-stm`](../experiments/block-stm). It keeps each transaction's
writes as values, so every debit and credit has to read the balance, and each transaction is scheduled and validated on
its own.

**Speculating in chunks, and committing each chunk in order,** was not built. It is simple, but the committing thread
does about what the serial loop does, which by the figures above caps the speed-up of the whole pipeline below 5x.

**Needs and changes** was built and chosen. A debit records what it needs and how to fail without it, and
tells the transaction nothing. Adding up the debits of each balance shows which could fall short in some order, and
only transactions on those pass through the one step that runs in order.

## The comparison

The ledger has 25M accounts, blocks have 8,000 transactions in envelopes of ten, and signatures are not included. The
machine is a virtual one with 32 AMD EPYC cores, the commit is `12011e8`, and the commands are in [the experiment's
README](../experiments/block-stm). Both executors get the same state, decoding and parallel hashing. Each point is one
run. One thread of ours *is* the serial loop, so its scatter, 0.86x to 1.29x over all repeats, shows the noise.

![Speed-up against threads for each workload](executor-speedup.png)

In `uniform` the accounts are drawn evenly, and in `market` as in [the lab](../crates/lab/README.md#what-is-measured). In
`all-hot` one account is in every trade, and in `dry` that account hovers at zero. In `chain` each payment spends the
one before, `sweeps` is a chain of transactions that each read a balance, and `mixed` has every kind of transaction.

The table is for 32 threads. "+100 µs" adds that much useless work to each transaction, to imitate a heavier ledger.

| Workload | Our speed-up | Our executions of a transaction | Block-STM's speed-up | Its executions of a transaction | Our speed-up, +100 µs | Block-STM's, +100 µs |
|---|---|---|---|---|---|---|
| `uniform` | 5.9x | 1.00 | 0.85x | 1.00 | 14x | **19x** |
| `market` | 5.5x | 1.00 | 0.31x | 1.38 | 21x | 2.6x |
| `all-hot` | 4.2x | 1.00 | 0.06x | 2.98 | 15x | 0.82x |
| `dry` | 2.8x | 1.00 | 0.07x | 2.80 | 23x | 0.87x |
| `chain` | 3.6x | 1.00 | 0.14x | 2.11 | 26x | 0.89x |
| `sweeps` | 1.9x | 2.00 | 0.14x | 3.10 | 0.92x | 0.91x |
| `mixed` | 1.5x | 1.04 | 0.43x | 1.19 | 8.1x | 5.2x |

Block-STM reaches its paper's 17-20x where the paper measured it, on heavy transactions that rarely
conflict, and there it beat us in this run of a single block. On plain settlements it never reaches
the serial loop, and a hot account takes away everything.

Three things flatter us. The added work comes after a transaction's accesses, so a conflict wastes all of it. Production
versions of Block-STM have deferred counters, which serve the same end as our needs, and the paper's lacks them. And on
`chain` and `sweeps` we net a block's changes and never rehash an account that ends where it began, which the serial
loop does; that is why two threads can show more than 2x.

## Against the targets

Each case ran three times, on the same machine and commit, with this command:

    tallyrun-lab exec --workload W --accounts 25000000 --threads T --out out
        [--block 50000 | --work-us 100 --transactions 32000]

The serial loop took 1,160, 1,112 and 1,172 ns a transaction on `uniform`, and 1,129, 1,233 and 1,195 ns on `market`.
Against that:

| Speed-up | Target | `uniform` | `market` | `all-hot` |
|---|---|---|---|---|
| 8 threads | 3x | 4.12 / 4.38 / 3.92 | 4.14 / 5.14 / 4.52 | |
| the execution step alone | | 2.22 / 2.33 / 2.27 | 2.79 / 3.54 / 3.11 | |
| 32 threads, blocks of 50,000 | 6x | 7.20 / 6.83 / **5.77** | 7.00 / 6.05 / 6.54 | |
| the execution step alone | | 5.26 / 4.70 / 3.66 | 5.41 / 4.40 / 4.85 | |
| 32 threads, +100 µs | | 28.1 / 19.8 / 26.4 | 27.2 / 24.5 / 26.2 | 26.7 / 23.5 / 25.8 |

With added work, the target is a share of the speed-up that 32 threads reach on that work alone.

| Workload | Target, % | Share reached, % |
|---|---|---|
| `uniform` | 85 | 94 / **80** / 89 |
| `market` | 75 | 108 / 82 / 110 |
| `all-hot` | 75 | 109 / 95 / 106 |

The share passes 100% because its denominator is a noisy sample of a tenth of a second. Every median
meets its target, and the runs in bold do not. Six more runs of `uniform` with blocks of 50,000, on
the last two variants in the table below, gave 5.11x to 7.27x with a median of 5.9x, so 6x is the edge of what this
machine gives and not a safe margin.

Without added work no workload at any thread count fell below 0.86x, and none below 1.19x on two
threads or more. The execution step alone does lose: 0.76x to 1.0x on two threads for `uniform` and
`market`, and 0.40x to 0.71x on `sweeps`. With added work `sweeps` falls to 0.66x on two threads,
since all its speculation is wasted.

## What was tried on the way

A block is executed in eight parallel steps. The state is divided into *shards*, each step's work into *pieces*, and
*helpers* are the pool's threads beside the caller's.

| Change | Effect |
|---|---|
| A pool on a mutex and a condition variable, asleep between the eight steps of a block | Replaced. On a busy Xeon, steps that take 80 µs serially took 150 to 270 µs on 8 and 32 threads. |
| A shard stays on its thread, and helpers stay awake within a block | 3.7-4.3x on 8 threads, but 5.0-6.4x on 32 with large blocks, and 74-79% on `market` with added work (commit `05b9f91`) |
| Pieces dealt in equal rounds and stolen largest first, a longer wait before sleeping, mimalloc | The table above |
| Warming the threads on another ledger before timing (`c1c83ab`) | Worse, and taken back |
| Capping the size of a piece as well (`86aea2a`) | No better, and taken back |

**One thing is not understood.** With added work and eight threads or more, the first block of a pass
can take 30 to 45 ms too long, which is why the one-block points in the plot sag at 16 and 32 threads.
The first guess, new threads faulting in their heaps, was wrong: with a warm-up the delay came every
time, and `uniform` fell to 85 / 77 / 87% over seven blocks (`market` to 77 / 78 / 70%). The second
guess, a slow thread holding a large piece, was wrong too: 73 / 78 / 71% over four blocks. What remains
is that the kernel wakes helpers that have slept onto too few cores. If so, a validator, whose helpers
sleep between blocks, gains less than this benchmark, whose blocks follow each other at once.

The interleaving checker loom reported a deadlock in the new pool. We first blamed its model of `park`, wrongly: the
report stayed with a hand-written one. It comes from loom not ordering a plain store against a concurrent swap, and it
went when that store became a swap.

## The pool against rayon

The executor has a pool of threads of its own, in 160 lines with one `unsafe` block, although the
validator already uses rayon elsewhere. It stays because it is faster: on blocks of the usual size by
half on 8 threads, and by three times on 32.

    experiments/run rayon/pool

I put rayon behind the same interface in two ways. *Iterator* is the usual one, a parallel iterator for
which the caller waits. *Scope* is as near to our pool as rayon allows: the caller works too, and each
thread starts on the shards that it had before. The table gives millions of transactions a second over
5M accounts, for seeds 1, 2 and 3, at commit `be7f6b1`. The machine was a 32-core Xeon on which about ten
other threads were running, and the build had no link-time optimisation. The serial loop did 0.44 to 0.77.

| Workload, block size | Threads | Our pool, million tx/s | Iterator, million tx/s | Scope, million tx/s |
|---|---|---|---|---|
| `market`, 8,000 | 2 | **0.91; 1.11; 0.78** | 0.58; 0.70; 0.63 | 0.73; 0.81; 0.74 |
| | 8 | **2.26; 2.82; 2.12** | 1.02; 1.04; 0.98 | 1.46; 1.46; 1.45 |
| | 32 | **2.73; 3.77; 2.96** | 0.58; 0.50; 0.48 | 0.88; 0.87; 0.83 |
| `uniform`, 50,000 | 2 | 1.05; 1.06; 0.95 | 0.84; 0.86; 1.03 | 1.11; 0.96; 0.98 |
| | 8 | **3.14; 2.88; 2.61** | 2.16; 2.19; 2.30 | 2.75; 2.61; 2.58 |
| | 32 | **4.41; 3.24; 3.90** | 1.91; 1.86; 1.85 | 2.31; 2.19; 2.70 |

The gap narrows as blocks grow, so it is a cost for each of a block's eight steps. My reading, which I did
not test apart, is that rayon's threads fall asleep between two steps, and that a scope waits for every
thread that it called, where ours waits only for those that have joined in. The other threads on the
machine make that second cost larger than it would be on an idle one; a validator's machine is not idle either.

## The soak

`tallyrun-lab soak` compares every outcome and root with serial execution, over random workloads,
ledgers, block sizes and 1 to 64 threads. A run of 1,035,861,891 transactions on 100 two-core machines
at commit `fb55a38` found no difference. In a run of ten million, as in CI, 34% of the transactions
failed and 6% ran twice. Its own test plants an executor that reorders, and the soak names the height
at which it differs.
