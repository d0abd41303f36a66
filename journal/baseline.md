# The baseline, and what later work gained and lost

**The problem.** About a hundred commits had followed the first one that did the whole job, and several of them were
meant to make it faster. Nobody had checked whether they did, taken together.

**The answer.** With 16 validators nothing was gained, and with 100 at a light load a tenth. At full load the later code
was slower, because of priorities that we had given to the threads. Without them the p99 was 1,680 to 2,224 ms in six
runs, so they were taken out.

Both commits belong to the first version. The *baseline* is **761c62f, tag `baseline`**: real validator processes,
signed load from a hundred members, certified results, and a check of the whole chain afterwards. *Later* is **1c8ebc2
before 70c6a33**, where 70c6a33 takes back a cap on the executor's pieces of work. (The third section runs 1c8ebc2
itself.) The table gives the worst member's p99.

| Case | Baseline's median, ms | Its range, ms | Later's median, ms | Its range, ms | Verdict |
|---|---|---|---|---|---|
| 16 validators, 40,000 tx/s | 1,240 | 1,240-1,248 | 1,232 | 1,224-1,240 | No gain |
| 100 validators, 10,000 tx/s | 1,552 | 1,520-1,792 | 1,392 | 1,360-1,448 | A tenth better |
| 100 validators, 40,000 tx/s | 9,472 | 2,320-infinite | 16,512 | 15,040-17,024 | **Both miss 2 s; later is slower, but always ends** |

## Machine and commands

The machines were virtual, with 32 AMD EPYC cores and 125 GiB. They are **without AVX-512 IFMA**, so Ed25519 runs its
portable code. Each series had a fresh machine that ran nothing else. Each commit was built in its own
folder, and the two took turns, with no warm-up and a fresh seed for every run.

    cargo build --release -p tallyrun-lab
    lab="timeout 100 target/release/tallyrun-lab"
    $lab run scenarios/regional.toml --seconds 20 --out DIR
    $lab run scenarios/quayline-local.toml --rate 10000 --seconds 20 --out DIR
    $lab run scenarios/quayline-local.toml --seconds 20 --out DIR

Both scenario files are the same in both commits, with 1M accounts and delays as between continents. The
binaries' SHA-256 begin with `6d14e77189a3b787` (baseline) and `4ad71c706b1c792d` (later).

The host has other tenants. *Held* is how many seconds our cores waited for the host's during a run, and it is bold where
the host was holding us back. The p99 is the worst member's, and CPU and peak memory are those of the busiest validator.
Unless the text says otherwise, a run certified everything and broke no promise.

## Every run of the two commits

The first two commands ran back to back, so each figure for *held* covers one run in each of the first two tables.

| 16 validators, 40,000 tx/s | Seed | p50, ms | p99, ms | CPU, µs/tx | Memory, MiB | Held, s |
|---|---|---|---|---|---|---|
| baseline | 165879261 | 972 | 1,240 | 10.5 | 145 | 3.2 |
| | 2147660247 | 976 | 1,240 | 10.8 | 147 | **33.8** |
| | 3673957874 | 976 | 1,248 | 11.2 | 146 | **8.2** |
| later | 3428126782 | 968 | 1,232 | 10.3 | 225 | 4.8 |
| | 2311714934 | 964 | 1,240 | 11.3 | 221 | **7.1** |
| | 1597946248 | 972 | 1,224 | 10.5 | 225 | 0.8 |

| 100 validators, 10,000 tx/s | Seed | p50, ms | p99, ms | Blocks/s | CPU, µs/tx | Memory, MiB | Held, s |
|---|---|---|---|---|---|---|---|
| baseline | 2573818275 | 1,192 | 1,520 | 4.2 | 24.7 | 127 | 3.2 |
| | 2048408669 | 1,256 | 1,792 | 4.1 | 24.4 | 128 | **33.8** |
| | 1643329728 | 1,200 | 1,552 | 4.2 | 24.6 | 127 | **8.2** |
| later | 518458587 | 1,104 | 1,392 | 4.7 | 25.2 | 194 | 4.8 |
| | 746629183 | 1,128 | 1,448 | 4.6 | 24.9 | 192 | **7.1** |
| | 2359549460 | 1,096 | 1,360 | 4.8 | 24.2 | 193 | 0.8 |

The host favoured the later commit, and in both commits the p99 rises with *held*. Runs that were held about
alike still differ by 104 and 128 ms, so that is the fairer size of the gain.

| 100 validators, 40,000 tx/s | Seed | p50, ms | p99, ms | Lag, blocks | CPU, µs/tx | Memory, MiB | Held, s |
|---|---|---|---|---|---|---|---|
| baseline | 854842652 | infinite | infinite | 2 | 46.7 | 256 | **59.0** |
| | 1505109891 | 1,448 | 2,320 | 3 | 7.2 | 142 | 0.6 |
| | 3003032726 | 1,568 | 9,472 | 11 | 7.3 | 146 | 1.0 |
| later | 1014047149 | 7,072 | 16,512 | 58 | 8.2 | 277 | 0.4 |
| | 2427594924 | 7,200 | 17,024 | 61 | 8.7 | 269 | 3.6 |
| | 2969392136 | 6,528 | 15,040 | 55 | 9.1 | 276 | 0.7 |

The baseline's first run collapsed. Of 800,000 transactions, 110,901 were certified, 1,276 expired and 687,823 were
never answered. The checker listed ten violations of [P5](../docs/start/promises.md#p5-too-much-work-is-refused-not-dropped),
which is the most that it keeps: accepted envelopes that came to no end within the run. An earlier series of three runs
of the baseline, on the same kind of machine, collapsed like this every time. The causes were in [the lab](lab.md), [the
client](client-failover.md#overload) and [the validator's threads](validator-threads.md). The later commit refused 58 to
66% of the transactions at least once, and certified all in the end. None of its runs was held back as hard as that one,
so this series alone does not show that the collapse is cured.

## Why the later commit loses at saturation

Execution fell further behind throughout those runs. So we suspected the threads' priorities, which put execution and
the signature checks behind ordering. Two more series compare a commit with itself, with the priorities switched off in
this way:

    sed -i 's/nice(self as i32)/nice(0 * self as i32)/' crates/node/src/priority.rs

| 100 validators, 40,000 tx/s | Seed | p50, ms | p99, ms | Lag, blocks | CPU, µs/tx | Memory, MiB | Held, s |
|---|---|---|---|---|---|---|---|
| 1c8ebc2 | 3143275547 | 5,952 | 11,712 | 51 | 8.8 | 266 | 1.4 |
| | 7244526 | 5,440 | 12,352 | 50 | 8.6 | 275 | 0.4 |
| | 1990661619 | 3,120 | 11,456 | 43 | 8.5 | 266 | **6.2** |
| without priorities | 2621491452 | 1,320 | 1,680 | 1 | 7.0 | 207 | 0.3 |
| | 2965528193 | 1,312 | 1,776 | 3 | 6.9 | 207 | 0.3 |
| | 3709529671 | 1,336 | 1,928 | 3 | 7.0 | 206 | 0.5 |
| 39e22be | 3336533307 | 1,488 | 8,320 | 27 | 8.1 | 236 | 1.8 |
| | 3027327471 | 4,576 | 12,736 | 48 | 8.6 | 272 | 0.6 |
| | 2021585889 | 2,416 | 9,856 | 40 | 8.5 | 231 | 1.5 |
| without priorities | 3112300977 | 1,336 | 1,728 | 3 | 7.0 | 207 | 1.2 |
| | 3204061944 | 1,328 | 1,736 | 2 | 6.9 | 208 | 0.8 |
| | 69427057 | 1,360 | 2,224 | 6 | 7.0 | 212 | 0.9 |

Each run of 39e22be came straight after one at 10,000 tx/s, and shares its figure for *held* with it:

| 100 validators, 10,000 tx/s | Seed | p50, ms | p99, ms | CPU, µs/tx | Memory, MiB |
|---|---|---|---|---|---|
| 39e22be | 2926742489 | 1,112 | 1,384 | 24.6 | 199 |
| | 1557575484 | 1,088 | 1,352 | 23.1 | 195 |
| | 1989898992 | 1,096 | 1,376 | 23.4 | 191 |
| without priorities | 3229678911 | 1,128 | 1,432 | 23.2 | 191 |
| | 121663760 | 1,104 | 1,376 | 22.6 | 184 |
| | 2383561917 | 1,120 | 1,448 | 23.1 | 186 |

Without priorities, a full machine slows ordering to 4.0 blocks a second, and execution keeps up. With
them, ordering goes on at 4.5 to 4.8. Our reading is that the smaller blocks, and then the clients' second
copies, take the CPU that execution lacks; we did not test that apart.

## What changed, and what it costs

Most of the commits between the two were for safety, tests and documents. The following bear on the
figures. Only the priorities were measured alone here.

| Change | Gain | Cost |
|---|---|---|
| Priorities for the threads (6912358) | About 50 ms of p99 at 10,000 tx/s, though the ranges overlap | At saturation, six times the p99, a fifth more CPU a transaction, and 20 to 70 MiB |
| The allocator mimalloc (d46d1a9) | About 4% of the CPU at saturation, [measured earlier](validator-threads.md) | 45 MiB a validator, measured then |
| The time that a block travels counts towards the least time before the next (55b2145) | It was meant to shorten the wait for a proposal | Each further block is more votes to check |
| Clients wake all their waiting calls at once, and limit the envelopes in flight (e8964f0, 425e698); validators keep old blocks' results at hand (3a14b43), and refuse after 2 s of lag (6912358) | Overload ends in refusals and late answers, [not in a collapse](client-failover.md#overload) | Waiting moves into the client, and the kept blocks take memory |
| Snapshots and retention (44b2307) | None here, since they are for restarts | At most 0.001 core in runs so short |
| The lab runs validators five steps nicer than its members (9004d47) | The members send on time | **This changes the harness, not the product** |

In all, below saturation, the CPU for a transaction is unchanged, and peak memory is up by half. That is 66 MiB more for
each of 100 validators, and 79 MiB for each of 16. Of the gain in the mean wait at 10,000 tx/s, about 5 ms is in the
time for which members gather transactions, which is probably the harness. About 60 ms is in the proposal and the
commit.

## What this leaves open

Every commit measured here has the priorities, and on this processor they cost far more than they
gain, so 4d975ec took them out. Without them five runs of six meet 2 s, with little to spare. A processor with IFMA, and
validators on machines of their own, were not part of this comparison. Runs of 20 s say nothing of
what grows slowly.
