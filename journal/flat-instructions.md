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
