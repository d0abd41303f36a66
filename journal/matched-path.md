# The matched path

**The problem.** Real trades are matched ones. At 300,000 a second, which is 508,000 transactions, a validator took 7.1 to 7.8 µs for each transaction, and two thirds of that in execution.
The aim was 0.6 of that time.

**The answer.** The profile was flat, so many small changes were needed, and none of them changes a format or a root. They brought a validator to **about 0.8, so the aim is missed.**
Sides and endings did not become places in the chain, which would have gained a tenth of execution at most.

## The roofline

These are reasoned for one transaction of the scenario's rate, which is 0.7 trades of two instructions and 0.3 transfers.

| Stage | It needs | Least, ns |
|---|---|---|
| Parsing | 83 bytes read, hashed and stored | 100 |
| Keys, digests and ids | 6 compressions, sixteen at a time | 110 |
| The table of instructions | 12 lines from memory, ten at a time | 150 |
| Balances and the trees | 2.7 accounts, and 25 compressions | 450 |
| Notices, their packing and their index | 1.4 endings written three times | 150 |

That comes to about 1 µs. On our virtual Xeon a random line took 60 ns or more even when it had been asked for ahead, which we put down to nested page tables. At that price the table and the accounts alone take 1.3 µs.

## What each change gained

This is `exec --workload matched --accounts 5000000 --block 80000 --transactions 6000000 --threads 4` under `perf`, on four busy Xeon cores without link-time optimisation. Samples are counted by
the source file that they fall into, in ns for each transaction of the rate. The machine had no counters of cycles, and its speed drifts. **Code that did not change took 0.81 of its time in the second run,**
so the last column divides by that. Each is one run, and the changes were built together, so a row can include waits that another has moved there.

| Change | Before | After | Gain |
|---|---|---|---|
| Integers are written and read without a branch for each byte. Common entries are read in place, and weighed in one pass | 970 | 510 | 340 |
| Short hashes are taken sixteen at a time | 460 | 230 | 180 |
| The table of trades has buckets of one cache line, and mixes half a digest where it hashed all of it | 660 | 240 | 360 |
| Members' lists are swept by a bitmap, and going forward no entry is read | 290 | 70 | 200 |
| A side is encoded from where it lies, and endings and sides are made where they stay | 1,390 | 720 | 500 |
| A match asks ahead for the first side's account | 250 | 100 | 130 |
| All of `exec` | 8,480 | 4,730 | 2,630 |

A later change asks for memory one item at a time and not in bursts. Side by side with the build before it, it took 4,400 where that took 4,680.

Three more changes lie outside `exec`, and were not measured apart. A lane's author no longer parses its envelopes again, which an earlier profile put at 210 ns. Helpers no longer spin between the steps of a long
block, which it put at 540. And the store packs endings without copying their texts.

## Against release 0.4.1

This is `run scenarios/peak.toml --matched --rate 300000 --seconds 20` with the default build, in turns on 32 EPYC cores without IFMA. The new build lacks the last change above, and the later changes to holds and notices.
The host held the cores back in most runs, for the seconds in the last column, which are summed over the cores and over all that the round ran.

| Round | Build | µs for each transaction | Execution, cores | Worst member's p99, ms | Held back, s |
|---|---|---|---|---|---|
| 1 | dc3af2a9 | 7.80 | 2.69 | 1,656 | 520 |
| | New | 6.01 | 1.95 | 1,848 | 383 |
| 2 | dc3af2a9 | 7.55 | 2.62 | 6,208 | 164 |
| | New | 6.31 | 2.04 | 1,832 | 88 |
| 3 | dc3af2a9 | 7.05 | 2.44 | 1,536 | 5 |
| | New | 4.48 | 1.40 | 18,688 | 330 |

The last run fell seconds behind, so part of its work lay outside the measured time, and it does not count. One run at 600,000 a second with [large blocks](larger-blocks.md) certified everything at 4.6 µs, but its p99 was **4,864 ms.**

`tallyrun-lab costs` has other loads. Side by side, an instruction that holds and is matched took 46 ns for each unit of work where it took 55, and one that expires 50 where it took 65. Transfers that open holdings and envelopes of one
entry moved by less than those runs' noise. Long references were not timed, though reading a text now takes the same time at any length.

## Sides and endings as places in the chain

A pending side could be kept as its height and index, and an ending as two such places. That would save encoding, hashing and reading a side's terms, and packing its endings: about 450 of the 4,730 ns, and some 300 in the store.
But a match needs the first side's terms. They would come from a random place in the log, which may be a month old, pruned or damaged, and a validator that joined by a snapshot would not have them at all. So the state
would have to carry those bytes anyway, and a notice must carry them to its member. We did not build it.

Nor would places shrink an id that has ended. Its 121 bytes are the key, the member and the date by which a repeat is found and later forgotten, with their share of the tree and of two indexes. One line for both sides of a trade would halve
them, but each side is kept until its own date and counts against its own member's quota. That needs a new format. [Keeping only one side](one-side.md) does not, and protocol 3 does that.

## The brief's load

`quayline-local` is bound by signatures, packets and cache misses, which these changes hardly touch. One pair of runs of 15 s took 5.17 and 4.98 µs, but the host held back so much that both builds fell 20 s behind.
So neither 0.8 of the processor time nor a p99 of 1,200 ms has been shown. We weighed two more changes, and made neither.

| Change | Gains | Costs |
|---|---|---|
| A batch every 50 or 25 ms among 100, and not every 100 | In `forecast --members --cases healthy --seconds 20`, the worst member's p99 goes from 1,064 ms to 1,012 or 988 | Among 64, halving the period [took a twentieth more processor time](ordering-cpu.md#each-change-by-itself). On one machine the wait is for cores, and on real lines bytes are what is short. An operator with both to spare can set `batch_period_ms` |
| A lane's author sends the x of each signature's point, so that nobody else takes a square root | By counting multiplications, 45% of checking signatures: a tenth of a validator with AVX2, and less with IFMA | A new frame, and 32 bytes for each signature, which is a fifth more on every link at that load |

## Wrong guesses

- We expected running payments on one thread to take less processor time than speculating on four. At blocks of 80,000 it took as much.
- Reading an entry into a value and then moving it took over a quarter of the parser's time. The move loads a text in other pieces than those that were just stored, and such a load waits for every earlier store that has missed the cache.
- A locked instruction does the same, so the standard `Arc::make_mut` took a hundred ns for each transaction. The pages now use `triomphe`, which has no weak count and needs only a load.
- One run without giving memory back to the system took 5.19 µs. But the allocator already waits four seconds, and one run on that host proves little, so we changed nothing.
