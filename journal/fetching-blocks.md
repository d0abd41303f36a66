# Fetching blocks

**The problem.** Two walks solved one task, in five files of the core. Three guesses at whether the quorum was waiting decided how fast a validator caught up, and one that nobody waited for took about 90 blocks a second
([K6](bugs/k6-laggard.md)).

**The answer.** `BlockFetch` decides what to ask for and when, and `Walk` takes a chain by hash, from the closing block of an epoch or from a block with a QC. [The protocol](../crates/consensus/README.md#catching-up) has the rules.

## The roofline

| Limit | Among 4 | Among 100 |
|---|---|---|
| A pairing for each block's state certificate, at 1.2 ms | 830 blocks a second | the same |
| A megabyte of blocks in each round trip of 300 ms | 3,400 | 850 |
| A line of 1 Gbit/s, for the blocks alone | over 100,000 | 21,000 |
| That line, with the batches of 40,000 transactions a second | 390 | 390 |

So under a light load the pairings are the limit, and more requests in flight would gain nothing. They cannot be left out: a block's id does not cover its certificate's signature, and clients are later given that certificate.

## What each change gains

On the simulated clock of `crates/node/tests/cluster`, which leaves out the processor and the lines' capacity. Four validators, across continents. The changes were measured together, so each row names the one that it depends on.

| Change | Case | Before | After |
|---|---|---|---|
| Always hurry, unless the own line is full. Peers already send history last, and within a budget. | 2,000 blocks that nobody waits for | about 90 blocks a second | 1.05 s |
| The same, which also ends the wait of 5.5Δ before a start hurries | Restarted, five minutes behind, and needed | 4.1 s | 2.05 s |
| A sliding window from one source, and stretches up to 2,048 blocks ahead | Twenty minutes behind, and needed | 6.5 s | 4.0 s |
| The walk keeps its lowest 2,048 blocks, and asks for several pages at once | An ended epoch of 1,280 blocks | each page but one fetched twice, one by one | each once, eight at a time |
| The last pages and batches of later epochs are fetched ahead (measured by itself) | `sim --seeds 6408 --epochs`, in which one is six epochs behind | over 5 s | 0.86 s |
| The same, with one that is two epochs behind passed over as leader | The mean recovery of `sim --seeds 0..200 --epochs --growth --whole-machines` | 1,815 ms, and one seed late | 1,451 ms |

## Wrong guesses

- **That two round trips for each ended epoch could stay.** They were the cause of most late seeds with `--growth`, whose epochs are a few blocks long.
- **Starting a walk only after two barren rounds,** so that one liar cannot cause it. A replay from peers without QCs then took 2.2 s where one with them took 1.05. A needless walk at worst fetches each block twice, so the first page without a QC starts it.
- **Blaming the peer whose page completes a walk.** The kept pages may be another's, with a false signature in a certificate. Each kept block remembers its sender.
- **That the tree could stay as it was.** With 2,048 blocks in it at every catch-up, each poll and each commit walked them all. It is now indexed by height.

## What is left

The pairings, which could be checked in batches. And an ended epoch that is long or heavy still begins with a round trip or two of its own.
