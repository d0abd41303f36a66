# Processor time: wake-ups, and snapshots that never ended

**The problem.** In `regional` the busiest validator took a quarter more CPU for a transaction than at 761c62f, and a hundred
validators no longer fitted one machine of 32 cores. At a million transactions a second, execution lagged and a validator took over 4 GiB.

**The answer.** Most of what `regional` had gained was wake-ups and helper threads. With fewer of both it is 2% above 761c62f.
The memory was a snapshot that execution kept waiting. **A hundred validators at 40,000 tx/s still do not fit one machine.**

The figures are from virtual machines of 32 EPYC cores that ran nothing else, with the default build and fresh seeds. Each table had
its own machine, unless it says otherwise. Their speeds differ by up to a fifth, so only runs that took turns can be compared.

## Where it went

On a busy Xeon, `perf` showed no cost worth a rewrite. Of the ordering thread, a fifth is the kernel, a sixth BLS and an eighth QUIC.
But that machine gave 7.3 µs for a transaction, and an idle EPYC 13.3. Signatures and execution differed little, while ordering and the
API took two and a half times as much. We take that to be the price of waking an idle core of a virtual machine, with cold caches.

These are single runs of `regional --seconds 8`, in cores of an average validator. All but the first are of 89fee4e.

| Variant | Ordering | API | Signatures | Execution | Busiest, µs/tx | Worst member's p99, ms |
|---|---|---|---|---|---|---|
| 761c62f | 0.116 | 0.079 | 0.134 | 0.052 | 10.8 | 1,264 |
| As it was | 0.161 | 0.150 | 0.102 | 0.072 | 13.3 | 1,032 |
| No helper threads | 0.157 | 0.144 | 0.085 | 0.051 | 11.9 | 1,024 |
| Sockets read every 2 ms | 0.122 | 0.144 | 0.098 | 0.062 | 11.7 | 1,040 |
| `MIMALLOC_PURGE_DELAY=-1` | 0.156 | 0.144 | 0.098 | 0.060 | 12.5 | 1,064 |

## What changed

- **Only a large block gets helpers:** one thread for each 5,000 transactions or 1,024 signatures, where it was 400 and 128. A block is
  executed while its votes travel, so nobody waits for the few milliseconds that helpers saved. In one building that may be less true.
- **Validators that are far apart read on a [tick](links-cpu.md),** however few they are, and a hundred read every 4 ms and not every 2.
  The round trip that decides is the shortest but for f, so liars cannot choose it.
- **The client does not hang up on standbys** for half a second. Their answers were on their way anyway, and each reset cost
  a packet and a wake-up. So a hold that the client has given up can last that much longer.
- **A block's answers leave in one write for each connection.** The runtime used to write each before it looked at the next.
- **Copies of an envelope share its entries,** of about 100 bytes each. Execution used to copy every block once more.

On another machine, runs of 6 s took 10.6 µs without the fourth change and 10.1 with it. Never giving memory back to the system then gave
10.3, so its row above was noise. One run on a third machine, which was slower in every thread, gave 12.6 without the fourth change.

This is `regional --seconds 20`, in turns:

| Commit | Busiest, µs/tx | Worst member's p99, ms | Ordering, cores | API | Signatures | Execution |
|---|---|---|---|---|---|---|
| 761c62f | 11.8; 11.8; 11.8 | 1,272; 1,256; 1,256 | 0.129 | 0.088 | 0.148 | 0.063 |
| bac91cc | **12.2; 11.9; 12.1** | 1,032; 1,056; 1,000 | 0.141 | 0.145 | 0.097 | 0.059 |

What is left is the three standbys' requests. On a processor with IFMA the gap will be wider, since 761c62f [used it](signatures.md#one-verifier-by-default).

## A hundred validators on one machine

This is `quayline-local --seconds 20`, in turns. We first touched 48 GiB of the machine's memory, so that no run paid for that.

| Variant | Worst member's p99, ms | Blocks/s | Timeouts | Ordering, cores | API | Signatures | Execution | The lab |
|---|---|---|---|---|---|---|---|---|
| 14c52b3 | 2,688; 1,680; 1,640 | 3.7; 4.5; 4.5 | 1; 0; 0 | 0.095 | 0.016 | 0.088 | 0.043 | 1.0 |
| 370b738, validators 5 nicer than the lab, as now | **14,016; 6,656; 9,856** | 2.9; 3.0; 3.2 | 1; 0; 0 | 0.099 | 0.028 | 0.075 | 0.051 | 2.2 |
| 370b738, 15 nicer | **12,352; 7,936; 7,360** | 1.3; 2.4; 2.2 | 9; 3; 2 | 0.089 | 0.030 | 0.076 | 0.048 | 3.0 |

The first second of each run is under 2.1 s, and then the machine falls behind. The first version just fitted, and the members' four requests
for each envelope, with the API's side of them, take three cores more. Ordering costs as much for three blocks as it did for four and a half, so
most of it goes by packet: each validator sends and receives 2,000 a second, where TCP on loopback took a batch in one piece.

**A wrong guess.** The members sent up to 0.8 s late, so we thought that the lab was starved and measured itself. With a higher priority (370b738) they sent
on time, but more views timed out and the wait was no better. That is taken back. With it, `--rate 25000` gave 7,840 and 9,408 ms while
the host held our cores back, and a fresh machine's first run at the full rate gave 17,664. `--rate 5000 --loss 0.1` gave 2,160 ms, with 3.5 cores for the emulator.

Other short runs at the full rate gave 7,584 ms at 89fee4e, 12,544 with all changes but the fourth, and 8,256 with a tick of 8 ms besides.
So the changes above have not been shown to help here, and adf62e6, with 3.2 to 5.7 s on another day, was better.

Not tried: a cheaper way for the lab to delay its 10,000 connections; leaving out the ping that each of them gets every 3 s, which is a sixth of all
exchanges; and sending a standby several envelopes in one request, which would make rescues later.

## A million a second

Execution has the accounts to itself for a whole block, and a snapshot took one segment of its 1,526 for each turn that it got. The busier
execution was, the longer a snapshot took. Meanwhile every account that changed was copied, which made execution busier still. Now a snapshot
copies many segments in a turn as they are stored (32 in these runs; since then fewer if they have many holdings), and encodes them while the next block runs.

These are single runs of `peak --rate 1000000 --seconds 20`, with four validators and the lab on 18 cores, two threads for signatures, and a snapshot due every 10 s.

| Variant | Threads that execute | A snapshot takes, s | Memory, MiB | From commit to results, ms | Worst member's p99, ms |
|---|---|---|---|---|---|
| A segment at a time (e1903b7) | 2 | 25, until after the load | 3,799 | 69 | 1,408 |
| **32 at a time** | 2 | 14 | 2,935 | 45 | 1,064 |
| | 3 | 11 | 2,917 | 27 | 1,104 |

Without a snapshot, 15 s take 2,456 MiB. Execution still takes 1.4 to 1.7 cores, so the two threads of a machine with four cores will
not reach two million. A third shortens execution and did not shorten the wait, so the default stays.

**The slow first seconds** are, as far as we can tell, page faults. The first run on a fresh virtual machine had 1,416, 1,832 and 1,584 ms in its first three seconds,
and about 920 from the sixth. Later runs there, with the first changes above, had at most 1,160. The host must back each page when it is first touched, and the heap grows by
400 MiB in those seconds. We did not separate that from the changes, and nothing touches the heap in advance. Weighing an envelope's transactions is part of parsing, and
did not show in the profile of execution.
