# Executing two million a second

**The problem.** `peak --rate 2000000 --seconds 60` [fell behind](windows.md#in-real-time), while execution used 4.2 of its eight threads.

**The answer.** Execution now takes about a fifth less time for a transaction. Two runs on a machine that had already run the scenario were under 2 s.
The first run on that machine took 20 s. The checker was off in all of them, and the code before these changes was not run on a warm machine. So we do not know how much of the gain is theirs.

## Each change's own gain

A probe executed `market` on 25M accounts, with BLAKE3 held to AVX2, on a busy Xeon. The figures are single runs, in nanoseconds of wall time for a transaction.
With four threads, both variants ran at once. With eight they took turns, and the noise is a tenth. All variants gave the same checkpoints.

| Change | Threads | Step | Before | After |
|---|---|---|---|---|
| Portfolios are found by a table, for two bytes more an account | 8 | Versions, apply and rehash | 167 | 154 |
| A counter's change comes from its sums, less what failed | 8 | Apply | 47 | 44 |
| Each thread writes its groups where they stay, at half the size | 8 | Plan | 13 | 9 |
| A portfolio's last cache line is fetched too | 4 | Rehash | 184 | 180 |
| A bitmap replaces sorting, and digests are stored batch by batch | 4 | Rehash | 180 | 163 |
| A page is searched by halves | 4 | Apply | 81 | 79 |
| Longer strides (192 were measured, and 128 kept) | 4 | Apply | 73 | 69 |
| The table of counters does not branch on whether a key is new | 4 | Versions | 58 | 48 |
| A delta drops its repeats one segment at a time | 1 | Saving the delta | 101 | 83 |

Blocks of 6,400 on one thread gain only 5%: 1,803 ns became 1,712, from their bytes to their roots. BLAKE3 is a quarter of what is left, at either size, and the roots fix that part.

Earlier, ac9d3d7e took two walks off the `execute` thread. In a network with slowed clocks and two threads each, they took 18 ns a transaction without it and 9 with it, of about 310.

| What lost | Why |
|---|---|
| Copying inputs before hashing, since `blake3` fetches what lies behind them | 171 against 167 |
| A fork for every portfolio over a page | Rehashing takes 139 against 151, but each such account takes 700 bytes more |
| A flag for envelopes of plain payments, which spares the plan a walk | The plan takes 6 against 13, but the whole only 1% less, and nothing in small blocks |

## In real time

These ran in this order on 32 EPYC cores without IFMA, with timers for each step and without the checker. Everything was certified.

| Variant | Seed | Worst member's p99, ms | Execution, cores | The host withheld, s |
|---|---|---|---|---|
| Rounds of 5,000 for each thread, on the fresh machine | 1660935197 | **19,968** | 3.3 | 44 |
| The same again | 378950844 | 1,672 | 3.3 | 3 |
| One round, and threads that linger for 30 µs and not 500 | 1171316148 | 1,656 | 2.9 | 13 |
| Rounds of 5,000, six threads, and no snapshots | 2526456187 | **3,360** | 3.4 | 199 |

So a round is now 25,000 for each thread. The lingering and the eight threads stay, and that combination is not among these runs.

In the two good runs the `execute` thread was idle for over a third of the time, even at the end. In the first, the steps that take new memory were three to nine times as slow, and the thread was still idle for much of the time.
We take that for the host, which must back each page when it is first touched.
