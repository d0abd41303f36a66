# Flat instructions, and their room on disk

**The problem.** An instruction cost four to six trades, and 460 bytes while it was pending. Three B-trees and an allocation for each pending side made it wait for memory
again and again, and each change hashed its pending neighbours anew. On disk a matched transaction took 155 bytes, and the index's merges fell behind within minutes.
The roots of protocol 1 cannot change, so all gains had to come from layout.

## In memory

| Part | Was | Is |
|---|---|---|
| A slot | A struct, copied into a line for each hash | The line itself, hashed where it lies |
| A pending side's terms | An allocation with both texts at full width | Their canonical bytes, in one array for the page |
| By trade | `hashbrown` | Open addressing, whose places can be prefetched |
| By due time | A B-tree | An array of times, with a lower bound for each 32 slots and each page |
| By member | A B-tree | A list that grows at its end, and is swept when half has ended |
| Recording, notices, their packing and their ids | One thread | All threads |

| `exec --workload matched --accounts 25000000 --block 64000 --transactions 6400000` | Before | After |
|---|---|---|
| Serial, a second | 152,000 | 229,000 |
| Four threads | 395,000 | 689,000 |

That is one pair of runs, on a busy machine. With short ids, `footprint.rs` counted 208 bytes for a pending instruction and 121 for one that has ended. Each character of its id and
reference adds one. The profile is now flat: hashing takes 11%, copying 8%, and nothing else over 4%.

**By due time, two designs lost on paper.** Scanning every page that has anything overdue is simplest, but reads all of them in every block while millions wait for removal. A calendar of buckets needs
sweeping for each pending side that ends, and one sort of millions when they share a time. With bounds, a search stops as soon as it has enough.

## On disk

A settled trade's two endings lie in the same block and repeat each other, so the receiver's now refers to the deliverer's. An entry of the index counts its height from the start of its run.

**Sixty bytes are out of reach this way:** the chain alone takes 65. An ending could be a pointer into the chain, at about 7 bytes. But a first side can be a month old and pruned, a look-up would parse
whole blocks, and damage to the chain would take the results with it. Compressing the chain would give 1.66 times, on the thread that orders.

**Merges** rested for 20 ms after each megabyte, and one long merge kept all short ones waiting. Now the rest is as long as the work was, there is none while runs are waiting, and short merges run
in the pauses of long ones.

We first raised the folder's format at the start. That broke the promise that the release before can be put back until the protocol is raised, so it now waits for protocol 2.

## The rest of the serial work

`peak --matched --rate 300000` took 6.8 s on a slow host, and we blamed the `execute` thread. **Most of it was the lab.** Its generator took one lock and a B-tree for each message. With one validator at 150,000 a second, members sent
1,140 ms late on average, and the worst waited 20.7 s. With the trades drawn on a thread of their own, that was 58 ms and 3.5 s, on five busy cores.

A profile then put 9% of execution's processor time outside the threads' steps, which is over 40% of a block's time on eight threads.

| Share of execution's samples | Was | Is |
|---|---|---|
| 1.4% | One table of all the block's trades, to find those that are named twice | Sixteen, on all threads. Only such trades are followed in order |
| 0.7% | Recording followed every trade's stage again | The same few |
| 0.7% | One table for the index's latest ids | Sixteen, on all threads |
| 3%, in parallel | Each ending copied its whole side twice | It refers to it |

Integers are also encoded without a call to copy their few bytes, and a search of the index no longer unpacks whole pages, which was 7% of the API's time. We measured these changes only together, with
`exec --workload matched --accounts 25000000 --block 64000 --transactions 3200000`, alternately on a busy machine. That leaves out the index.

| Thousands a second | Serial | Four threads |
|---|---|---|
| Before | 172, 213, 206 | 585, 606, 607 |
| After | 193, 222, 252 | 623, 649, 761 |

On a quiet EPYC with 32 cores, `peak --matched --rate 300000 --seconds 60` then had a worst member's p99 of **1,544 ms** (4ceecd17, seed 4013063208, one run). Execution took 2.9 cores of each validator.

Still serial are the joining of the plan's pieces, the choice of the overdue, and what is done for each envelope. Short hashes one at a time take 5%, but `blake3` hashes many at once only in whole blocks.
