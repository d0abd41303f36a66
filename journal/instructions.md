# Matched instructions and limited mandates

**The problem.** In the first version the two sides of a trade had to sign the same bytes within a minute, or
give a venue a mandate. A mandate had no limit: in a test, one venue took all the cash of 99 members' accounts
for 99 shares. Real brokers do neither. Each sends its own side to a depository, which matches the two.

**The answer.** [The ledger](../docs/reference/ledger.md#matched-instructions) now keeps one side's instruction, perhaps
with a hold on its leg, until the other side comes. The first side learns of the end from a numbered *notice*
under the block's results root. Mandates have an end and daily limits. All of it runs in the parallel executor
without a second execution: holds and limits are counters that are debited and never read, and two sides in one
block say what they expect of each other. With every trade sent as two instructions, the worst member's p99 was
1,056 ms, against 1,016 ms for plain trades.

[A whole day of instructions](whole-day.md) has since changed how long they are remembered, and divided them among shards.

## How the first side learns of the end

Its instruction is ended by somebody else's envelope, or by none, so there is no result of its own to wait for.
These were weighed by argument, and only the last was built.

| Way | Against it |
|---|---|
| Prove the instruction's record in the state | The record is forgotten when its validity ends, and an absence does not say whether it settled. Each of 28,000 proofs a second would run on the execution thread, and the instructions would need a tree that proves by key |
| A leaf in the results tree for each instruction | A request and a kilobyte of proof for each trade. A member with 100,000 pending instructions would keep as many requests open |
| **A leaf for each member and block, numbered** | The proof of one ending shows up to 127 others of the same member |

A member follows its notices with one open request, whatever its volume, and the numbers show that it has missed
none. The store's index of envelopes also files each notice under its instructions' ids, so one instruction can
be waited for too, or looked up a year later. An ending repeats the whole instruction. That costs disk, but it
proves the terms to a third party, and the export needs no state to book it.

A validator that says "nothing yet" proves nothing. So a waiting client always asks its best validator, and asks
one more every 1.2 s while there is no news. Unlike a read, a wait blames nobody for being overtaken, or every idle
member would soon avoid its own validator.

## Where instructions live

Since no proof is ever made of one instruction, the state root only has to pin them all, cheaply, for snapshots. They lie
in numbered slots, in pages of 2,048 with a tree each, and a new one takes the lowest free slot. So a block's
new instructions are neighbours and share their hashing, and pages at the end go when they are empty. A page is
a chunk of a snapshot, and is copied if it changes while a snapshot has it. Undoing a block writes the old
contents of its slots back. Three indexes (by trade, by validity, and each member's two lists) follow from the slots,
and one function changes a slot and its indexes together, for a block and for its undoing alike.

A persistent trie by key would have made snapshots and undoing free, and needed no index by trade. We did not build
it: each change would copy and hash a path of its own, and there are 140,000 changes a second.

Each side of a trade is a record of its own, kept for its own validity under its own member's quota. With one
record for both, the second side could name a validity of years and have the first pay for it.

## Holds and hot counters

The executor runs a transaction again only if it *read* a counter that an earlier one changed. A debit is not a read.

- **A hold** moves an amount to a second counter of the same account, which is stored as one more security. Payments and
  sweeps need not know of holds, and the market account's holds are as harmless as its trades.
- **What is left of a mandate's limit** is put in a scratch counter when a block begins, and trades debit it. The limit is exact.
  When it runs out, its trades are checked in order but not run again.
- **The quota of instructions** is counted between blocks, as that of holdings is.
- **Two sides in one block** do depend on each other. But the block can be looked over beforehand, so the second side is shown
  the stage that the first will probably leave, and the executor checks that guess as it checks any read. It is wrong only
  if the first side fails for want of funds or authority.

The obvious way reads the trade's stage and the limit. It is `experiments/run instructions/plain-reads`. These are executions for each
transaction, from `tallyrun-lab exec --workload W --threads 8` at 4ca53b0, over 2 million transactions in blocks of 8,000:

| Workload | Plain reads | As built |
|---|---|---|
| `matched`: sides up to 2 s apart, 30% of trades on one account that holds its legs | 1.021 | 1.000 |
| `back-to-back`: the same with both sides in one block | 1.409 | 1.000 |
| `mandated`: the venue signs every trade under limits, and the market account's runs out | 1.992 | 1.000 |

So the expected read is not needed while sides come seconds apart. It is for brokers who both act on one message from an exchange.

**What does not run in parallel** is recording the block's instructions in the slots and indexes. It waits mostly for memory, with no single
peak in a profile. `matched` ran at 305,000 transactions a second on one thread and 503,000 on eight, where plain trades reach a million
and four million (0922a04). That is several times the 68,000 that the main job needs, but a network that matches more must first
divide the instructions among shards.

## A million that expire at once

A block removes a bounded number of overdue instructions, and one more for each that it brings, so that removal outruns any rate
of arrival. `scenarios/mass-expiry.toml` has about 1.07 million expire in one millisecond under the full load, on four validators.

| Removed by each block | Blocks' lag | Result (seed 714846579) |
|---|---|---|
| 4,096 (0922a04) | at most 1 | Nobody's wait rose, but **the run failed:** 63,347 instructions had still not expired 30 s after the last validity ended |
| 16,384 (4ca53b0) | at most 1 | Passed. The worst member's p99 was 888 ms during the expiry, and 868 ms over the whole run |

We had guessed that the danger was a long block, and chose the bound for that. It was the queue: an idle chain makes a few blocks
a second, and everybody's later expiries, with their holds, wait behind the million. They still do, for some 65 blocks. A member
that cannot wait can cancel. Instructions that are merely remembered take as much
of the bound as pending ones.

## The whole, on 16 validators

One machine of 32 cores, 60 s, `tallyrun-lab run scenarios/NAME.toml`, built with LTO just before 09c71a3. Both runs were made in a
row while nothing else compiled, though other programs still ran.

| | `regional` | `matched` |
|---|---|---|
| Transactions a second | 40,000 | 67,733 |
| p50; the worst member's p99 | 784; 1,016 ms | 816; 1,056 ms |
| Cores of a validator for execution | 0.08 | 0.40 |
| A validator's links, MB a second | 2.4 | 3.9 |

That run began with a burst, because every first side that belonged before the start was sent at once, and validators refused 2,806
transactions once. The lab now spreads them out. A later pair at 4ca53b0, with a load average of 60 to 78 on the machine, missed on
both sides: 13.2 s for `matched` and 4.9 s for `regional`. No promise was broken, but matching has less to spare.

With `--matched`, `mayhem` (33 restarts) and `liars` broke no promise, and the model agreed with every outcome and ending. `liars` missed its
4 s on that crowded machine with 5.1 s, all in its first three seconds; without `--matched` the same seed took 11.4 s, under a heavier load still.

The soak ran 20.3 million transactions against its rulebook, which works out what is held from the pending instructions alone, and
met every new outcome (`tallyrun-lab soak --transactions 20000000 --seed 1000`).

## What it costs plain trades

Two traces, one of a million `market` rows and one of 498,175 rows of which four in five fail, give the same outcomes as in the first
version, row for row.

An entry without a reference has the same bytes as before, since a second reference is announced in the byte that says `linked`. A
reference costs its characters and one byte, so the lab's own grew by a byte. In memory an entry grew from 64 to 96 bytes. On one thread,
`exec --workload market` was slower in ten of twelve alternating pairs against 1068316, by about 5% at the median, which is 50 ns for each
transaction. On eight threads three pairs showed no difference.

## Limits in units

A limit on cash a day stops the theft that we had seen, but not its mirror: the venue sells all of a member's securities for a cent. The ledger
knows no prices, so mandates also have a limit on units delivered. It is crude, since a unit of one security may be worth a thousand of another,
but it bounds the loss. In `crates/state/tests/state/mandates.rs` a venue tries both thefts on 99 members, in every size, and gets their limits
and no more.

## Left as it is

- A member can fill another's list of instructions that wait for it, up to its own quota. The list is paged, but cannot be filtered by sender.
- Validity has no upper bound. A member that names the year 3000 uses up its own quota until the governors raise it.
- References and trade ids are ASCII.
