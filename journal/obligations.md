# Obligations: a debt on the ledger, and retries outside it

Until protocol 2 a trade settled when it matched, or failed. So Monday's trade could not settle on Tuesday, a buyer that was short until the afternoon lost its side, and a ring of three deliveries never settled.
In a model of a day with scarce funds, 73% of the value settled. [The rules](../docs/reference/ledger.md#obligations) add one record, and leave all searching to [a client](settler.md).

| Choice | Instead of | Because |
|---|---|---|
| A `settle` names a set, which is judged by its sum | A queue that the ledger retries when funds arrive | A credit would have to read what waits for it. Credits are blind, which is why one account can be in every trade |
| A `book` only adds to a net | Keeping each trade until its date | Memory then grows with the nets, and not with the day's trades |
| Transactions see the obligations as they were before the block | Making them part of the executor's memory | Additions to one net would conflict. So would a `settle` with each of them |
| A fifth kind, `instruct_dated` | Flags in the old instruction | An old reader would have shown a dated side as an immediate trade in asset 0. Now it sees none, and the old types' bytes and constructors stay |
| The new kinds and events carry their length | | A later reader can step over what it does not know |
| A fixed place in the order of falling due | Ordering by the date alone | A late match would come before what was listed already, and a reader of pages would miss it |

## The attacks

The design was attacked twice before its bytes were fixed. Each row is a test in [`attacks.rs`](../crates/state/tests/state/obligations/attacks.rs).

| Under simpler rules | The rule now |
|---|---|
| A lender answers only the near leg of a repo, or collects a loan that it never paid | Both sign one group, whose near leg moves at once |
| A member that gained in one security and lost in another settles the first net alone, and empties the house | A net needs both sides represented. The first mend asked that only of a member with a settler, and so failed open when the house revoked a stolen one |
| The other member's venue chooses what one's scarce cash buys | A member with a settler must be represented in all of its legs |
| A close-out and a `settle` in one block both succeed, so the member is paid twice | Each takes the obligation for the block, and a waiver names the amounts that remain |
| A member takes its mark back just before the compensation arrives | `last` fails unless it ends the obligation |
| A member flips its mark in every block, and so keeps the other from stopping | A change between two marks takes only its own side |
| The raise to protocol 2 lets every mandated venue make unfunded debts | It needs an appointment, which ends with the mandate and does not return with the next |
| A limit of 50,000.00 EUR allows selling five million shares | The appointment names the currency, which counts as cash |
| A thief's trade can be kept from settling only by freezing all honest ones | `stopped`, which a suspended member can send with its recovery key |
| 4,000 parts of one unit each round up, and take all the cash for 0.4% of the delivery | A part is at least 1%, and rounded cash at least 1,000 units |
| A venue opens a net for each millisecond, and fills the house's quota for 121 days | A net counts against who opened it |
| Amendments make a block with more endings than readers accept | An amendment earns no removals |
| A dated first side gives an old client an outcome that it cannot decode | It gets `mismatch_cash`, and lists show dated sides only if asked |
| A replaced side returns once its amendment has expired | An amendment may not shorten the validity |
| Three bookings of 2^64-1 each way overflow every reader's sums | Amounts owed have 128 bits, and all debits come before any credit |

One objection stands. A stop is also a waiver, so a member that stops a net into which a thief has booked gives up the honest trades in it. If it were none, a member could block a trade for 90 days and then still collect it.

## Measured

`tallyrun-lab state --workload booked --envelope 100` peaked at 531 MiB after 10 million booked trades (`--seconds 250`), and at 533 MiB after 60 million. That is the state alone, with a million accounts, which begin at 100 MiB.

The rest is at 5a46c5f, on five cores of a Xeon with a load average of 15 to 47 from other work.

`tallyrun-lab exec --workload booked --threads 5` executed 964,000 and 883,000 a second, each transaction once, against 275,000 and 293,000 serially. The aim is a million on eight threads, which has not been run.
`--workload market --transactions 1000000 --threads 4` gave 1.37 to 1.52 million in three runs, and 1.21 to 1.39 million in alternating runs of a build from before the obligations, which also lacked other changes.

`tallyrun-lab costs --rounds 3` holds the prices against [the yardstick of work](work.md). The dearest old kind comes to 2.46 times that.

| Kind | Work | Its worst case, times the yardstick |
|---|---|---|
| `instruct_dated` | 80 | 1.13 |
| `book` | 64 | 1.11 |
| A leg of a `settle` | 256 | 0.44 |
| `waive` | 256 | 0.15 |
| `appoint` | 32 | 0.15 |

A leg and a waiver pay mostly for the room of their two events.

## The main job beside them

`tallyrun-lab exec --workload market --accounts 1000000 --threads 4`, alternately, on four cores of a shared machine, in thousands a second. The later commit has all other changes of its release too.

| Commit | Serial | 4 threads |
|---|---|---|
| 9f4fade | 421; 542; 417 | 1,142; 1,546; 1,106 |
| 5852b83 | 378; 394; 368 | 1,281; 1,192; 1,098 |

On four threads that is within the noise. Serially it is a tenth slower in each pair, or more, and we have not found out why.

## What they cost plain trades

Nothing that shows, on cores of a busy machine. 9f4fade and 77c20ea took turns; the latter has other speed work too. `exec --workload market --accounts 1000000 --threads 8` gave 1.69, 2.01 and 2.78 million a second against
1.83, 3.19 and 2.80, and serially 0.46, 0.45 and 0.52 against 0.40, 0.49 and 0.47. On twelve cores, the worst member of `regional --seconds 15` waited 1,880, 2,032 and 1,216 ms against 1,184, 1,088 and 1,160.
