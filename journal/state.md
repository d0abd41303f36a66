# The state: layout, hashing and snapshots

**The problem.** A hundred validators on 32 cores leave each about 1.5 µs a transaction to go from a block's bytes to
its roots. With 25 million accounts a validator must also stay under 3 GiB, start in seconds, and
write snapshots without stopping. Accounts are very unequal: most hold cash and one security, the
market account holds 1,001 assets and is in every block, and the busiest ordinary accounts come to
hold hundreds of securities within minutes.

**The answer.** An account is a fixed record of 64 bytes with room for four securities, and further ones go into a small
trie. Records are hashed in SIMD batches and fetched ahead of their use. A snapshot copies an account only when it
changes. [Execution](../crates/executor/README.md#the-state) describes the layout.

All figures here are from a shared 32-core Xeon (AVX-512) that was busy with other work, at load
averages of 40 to 200. They are good for comparing neighbours, and pessimistic on their own.

## Hashing an account that holds many securities

| Option | Why not |
|---|---|
| Hash all its holdings on every change | By arithmetic, 12 KB for each large account in each block, which after a minute of skewed trading equals the cost of the whole tree, and keeps growing. Not built. |
| A leaf for each balance | A proof of the market account would need 1,001 paths, and absence would need a sparse tree. Not built. |
| Holdings in the order acquired | The root would depend on history, and on the order in which threads apply changes. Not built. |
| **Four in the record, the rest in a trie by asset id** | Chosen. Its shape depends on the contents alone, and a verifier needs six lines for it. |

At first we hashed the trie's nodes one at a time and walked it without prefetching, on the
guess that a few thousand nodes a block would not matter. The guess was wrong. With 1M accounts and
two minutes of `market`, `perf` put 19% of all time in looking balances up and 25% in hashing tries.
The trie's pages are now padded to the 256 bytes of a leaf, so that they go through the same SIMD batches, and 64
transactions walk their tries a step at a time together. That was a change of format, which is why it
was measured before anything had been stored.

    tallyrun-lab exec --workload market --accounts 1000000 --transactions 4800000 --threads 1 --out out

| The trie is hashed | From bytes to roots in each of two passes, ns/tx | Execution step of the first pass, ns/tx |
|---|---|---|
| One node at a time | 1,313 and 1,527 | 435 |
| Batched (commit `127caaa`) | 999 and 1,116 | 309 |

## What each optimisation is worth

The table gives the time from a block's bytes to its roots, on one thread and the `market` workload. Each variant ran
five times, in turns, with [`experiments/state-layout`](../experiments/state-layout).

| Variant | Median at 1M accounts, ns/tx | Its range, ns/tx | Median at 25M accounts, ns/tx | Its range, ns/tx |
|---|---|---|---|---|
| As built | 706 | 660-1,149 | 1,181 | 892-1,296 |
| Without huge pages | 875 | 847-967 | 1,245 | 1,144-1,594 |
| Without prefetching | 990 | 874-1,084 | 1,445 | 1,195-1,542 |
| Without hashing in batches | 1,517 | 1,219-1,613 | 2,211 | 1,841-2,263 |

Batching halves the time, which pays for using a module that `blake3` exports but does not document. A
test pins its output to the ordinary function's. Prefetching and huge pages each need a line of
`unsafe`. The gain from huge pages is the least certain: its ranges overlap, though it won seven of
the ten pairs and tied one. Prefetching the places where new digests are stored made no difference
that could be measured, and was taken out.

## Snapshots

Execution goes on while a snapshot is written, so whatever it changes must be copied first. The accounts lie in
*segments* of 16,384. Copying a segment on its first write looks natural and is useless: one block touches nearly every
segment, so memory would double at once. Instead an *account* is copied on its first change, and only until its segment
has been written.

    taskset -c 0-3 tallyrun-lab state --accounts 25000000 --seconds 600 --file snapshot
    taskset -c 0-3 tallyrun-lab state --accounts 25000000 --seconds 180 --envelope 1 --file snapshot

| 25M accounts, four cores, blocks of 8,000 on one thread | 10 minutes, 4,000 envelopes/s | 3 minutes, 40,000 envelopes/s |
|---|---|---|
| Time to build the opening state | 2.3 s | 0.5 s |
| Its memory | 1,840 MiB | 1,840 MiB |
| Peak memory before the snapshot | 2,028 MiB | 2,137 MiB |
| Peak memory after it | 2,060 MiB | 2,158 MiB |
| The median block before it | 12 ms | 28 ms |
| The longest block before it | 24 ms | 51 ms |
| The median block during it | 28 ms | 52 ms |
| The longest block during it | 72 ms | 88 ms |
| Size of the snapshot | 330 MiB | 476 MiB |
| Time to write it | 3.7 s | 3.8 s |
| Loaded and verified, from the page cache | 1.7 s | 1.8 s |

The second run's state holds 4.8 million ids of recent envelopes. That is the most that 40,000 envelopes a second can
leave, since an envelope's expiry is at most 120 s ahead, which is called the *horizon*. These runs predate the change
of allocator to mimalloc.

## Seen ids

The state remembers the id of each envelope until it has expired, so that it is not applied twice. The state root must
cover these ids, or a snapshot could forget one and a payment be made twice. We could have kept a bucket with a digest
for each second of expiry. But then a block would have up to 120 buckets to rehash, and senders could put everything in
one. So the ids are a log in the order of commit, which has one open page whatever senders do. The cost is that an id
can outlast its expiry by up to a horizon. The index over the log is outside the root.

## Limits

- A block that changes the registry of parties and assets copies and hashes all the parties, though only the changed pages
  of assets. That suits thousands of parties, not millions.
- A segment's part of a snapshot is about 200 KB at first, and grows with what its accounts hold.
- If senders gave millions of envelopes one second of expiry, that second's table would pause a block
  each time it doubled.
