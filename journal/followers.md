# Followers

**A follower verifies a page before it parses it, keeps it as bytes, and has at most three pages on their way. So its memory has a
bound, whatever a liar sends or a member orders.**

## The problem

A follower reads the chain in pages of blocks. In the second version (adf62e6), a review found four ways to exhaust one:

| Who | What | Result |
|---|---|---|
| One validator | A false page of 255 MiB, of transactions of 4 bytes. The Rust client parsed it before it looked at the proof. | The export took 8.2 GiB. |
| One member | A true block of 1.8 MB of such transactions, which went to Java as one JSON text. | Java took 3.9 GiB. With a smaller heap the call never returned, since nothing caught an `Error`. |
| One member | 100 MB of them, while the export read 256 blocks ahead whatever their size. | The export took 2.1 GiB. |
| One member | Transactions that fail, and name another member's account. | 166 bytes in that member's database for each 4 that were sent. |

Three readers also had three limits of their own on an answer, and Python's was below what a true block could be. Reading the code
showed a fifth way. A read asks another validator every 1.2 s and never hangs up, so 25 liars that each stall near the limit could
fill 25 buffers.

## What we did

- **Every limit follows from the largest block** that the [rules of work](../docs/reference/ledger.md#work) allow, which has 53 MiB.
- **A page is skimmed.** The proof comes last in a block, and results have no lengths, so they must be decoded to be passed. Each is
  decoded alone, within the most bytes that a true one can have, and leaves only its hash. Envelopes are parsed only after the root is
  proven, one at a time. Putting the proof first would not have saved that work, since a liar can copy a true proof.
- **Three pages are on their way at most.** To ask a fourth validator, a read hangs up on the second oldest. The oldest keeps its 30 s,
  or on a slow line no page would ever arrive. Nor is a page given up while it flows at 2 MiB a second, since on a line of 100 Mbit/s the
  largest takes longer than its turn. We did not build a shared budget of bytes, because liars could hold all of it and then stall.
- **Java takes a block over as bytes,** in pieces of 1,024 transactions, and its lists unpack one piece at a time. An envelope would be
  too large a piece, as it can have 16,000. Rust keeps an item until the next is asked for, so an `OutOfMemoryError` leaves no gap.
- **The export reads ahead by size,** 16 MiB with the run that it is writing, and fetches nothing while a larger block is in memory.
- **A member's part keeps only failures that the member has invited.** Its own signature shows that. A venue's mandate is shown by the
  outcome, since the ledger looks at funds only after consent, so the export needs no table of mandates. A counterparty's mismatch is
  how a broker learns why its trade waits, so the first one for each pending instruction is kept.

## Measurements

`pytest tests/test_large_blocks.py -s -k largest` serves a made-up chain with the two largest blocks: 524,288 payments, and 174,762
instructions with 365,908 endings. Beside its one honest validator are seven liars, whose pages stall at the limit or are full of
what is costliest to parse. These are peaks of the whole process in MiB, on a very busy machine.

| | Export | Java | Python |
|---|---|---|---|
| Skimmed, but then parsed whole while other pages were open | 465 | 669 to 759 | 505 to 548 |
| Kept as bytes; a long answer's buffer is reserved once; Python clears a failure's frames | 443 | 555 | 317 |
| The root is computed as the leaves come, and Java's pieces share one buffer | | 457 and 533 | |
| The same with the JVM's settings for 512 MiB and two cores | | 266 and 349 | |

## Wrong guesses

- We counted live bytes, and expected Java to fit at the first attempt. But glibc keeps freed small objects in each thread's arena, so
  whatever is large must be one allocation, or never be made.
- The last 150 MiB of Java's grew in many arenas at once while one thread was unpacking, which points to the JVM's own threads on 22
  cores. The test first set only the heap. It now sets what a container of that size would, and the guide says so.
- In Python, a rejected page stayed in memory until the collector of cycles ran, held by the frames of its exception.
- When a follower once never got its block, we blamed hanging up on honest validators, and added the rule on flowing pages. The cause
  was an invalid envelope in the test. We kept the rule for the reason above, but have not measured it on a slow line.

## What it costs

The Rust client decodes results three times and envelopes twice. Three liars that are asked in a row can hold up one read for 30 s,
if one of them goes on sending. They are then avoided.
