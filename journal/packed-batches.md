# A national load on real lines

**The problem.** 100 validators on separate machines [did not carry](separate-machines.md#national) `national`. Each receives every instruction and sends as much, 185 Mbit/s each way, which was about all that their tunnels had.
One in a hundred packets was dropped at the sender, and copies did the rest.

**The answer** has three parts. Each was found only after the one before it.

1. **Batches travel compressed.** A validator then sends 90 Mbit/s in all.
2. **Standbys give busy lanes up to 600 ms longer.** With the lines free but the cores short, they still admitted over a quarter of all bytes in the first ten seconds. They judged others' large batches by their own small ones.
   The grace follows the median lane's work, which liars' own lanes cannot raise, and is nothing at 40,000 a second.
3. **A busy line's ordinary lumps are no burst.** The heaviest member's envelopes reach each lane about once a second, and each counted as one. So every leader waited for acknowledgements all the time.

**Since then,** batches travel [by columns](columns.md), and Zstandard serves only where those cannot.

## Each part by itself

`national --accounts 1000000 --seconds 25` on 100 machines of 8 cores in five sites, without LTO, one run each. Times are in ms. All was certified each time. The machine that replays the chain was stopped too early,
so these runs were checked by each member against its certificates, but not against the serial model.

| | Seed | Median | p99 of the seconds from the eighth on | Sealed until proposed | Rescues | Worst member's p99 |
|---|---|---|---|---|---|---|
| All three | 1799447717 | 1,088 | 1,576 to 1,744 | 462 | 11 | 3,488 |
| but every lump a burst | 1799447812 | 1,272 | 1,624 to 1,976 | 666 | 13 | 5,216 |
| but no grace | 1799447907 | 1,128 | 1,688 to 2,320 | 469 | 1,520 | 5,152 |

In the last two runs some machine fell 57 and 42 blocks behind, so their last column says little. In the first it is the cold start: the first three seconds take 3.5 to 4.3 s, while lanes earn their credit and connections gather speed.

## Choices

Zstandard at level 1 shrinks a chain of instructions 1.52 times in pieces of 2 KiB, and 1.67 times from 8 KiB on. It packs 120 MB/s and unpacks 350 to 410, so `national` costs the ordering thread about 6% of a core, and saves it
two fifths of its packets. By those rates a sender gains only from about eight peers on, so small networks do not pack. Answers to requests are not packed either, since each goes to one peer.

A frame of Zstandard may have thousands of tiny blocks, each with tables to build. So a piece must be one block, and a frame has no more pieces than its length could need.

## What it costs

On a chain as busy as this, an envelope that a liar sits on is rescued up to 600 ms later. A dead lead is still left at once, by the client. A leader that orders nothing doubles the next block, and can so raise the grace for a moment.

A few hundred packed bytes can cost as much as the longest batch, out of their sender's budget. None of the lab's liars sends such a frame.
