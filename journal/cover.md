# Cover: one invariant for what members owe each other

**The problem.** A member could collect its gains from a clearing house and fail its losses. [The settler](settler.md) tried to prevent that by guessing prices from the day's trades, and each guess had a hole:
a loss that fell due later, a security without a price, a second currency, or a price that the members had set themselves (U9, LE30 to LE33). No order of settling helps at all if one member books a gain, and an accomplice without funds the equal loss.

**The answer.** The ledger checks [one number for each line](../docs/reference/ledger.md#cover), when a trade enters and when a gain or a pledge leaves. The creditor posts the prices, and the settler guesses nothing.

**Why it holds.** A `settle` and a `release` lower the cover by exactly what they take from the room. A trade lowers it by at most what it takes, since with the bid at or below the ask a sum of trades is worth at least the sum of their worths.
A waiver needs the creditor's mark. All that a block takes fits into the room, whoever sends what, and however late.

## The designs that lost

A greedy gang of three played 400 games against a model of each.

| Rules | Games in which the house loses |
|---|---|
| The settler's guess | 400 |
| The ledger checks only `settle` and `release` | 400 |
| **It also checks each trade** | **0** |

A check that also binds the house leaves funded days due (LE15), so a line runs one way.

The first design had lines between accounts, needed one each way for any net, and flagged the obligations that lay on one. That stopped netting at the raise, and a broker's 100,000 accounts did not fit.
It also paid a new gain beside an old loss, since nothing saw both. Lines now join members, and cover all that the two owe each other. The price is that every `book` keeps the sums, with a line or without.

An attack on that design's model found eleven faults. Each has a test in [`amendments.rs`](../crates/state/tests/state/obligations/amendments.rs), in this order. [`experiments/cover`](../experiments/cover) has both models.

| | Fault | Rule |
|---|---|---|
| 1 | Anything with a bid was collateral without limit | A quote has a `pledge_limit` |
| 2 | A split paid the seller twice its due | Credit may be negative, and changes in one group with the price |
| 3 | Once a stop gave nothing up, a buy-out that used one paid twice | A stop counts as a waiver beside the other member's mark in its group |
| 4 | A buy-out bypassed the cover | It takes room as a `settle` does |
| 5 | Prices had no work | They have, and a room is made only when a block touches it |
| 6 | A validator could keep a stale price fresh by ordering a later update first | Updates have consecutive numbers |
| 7 | A thief's terms outlived the suspension | Nothing is released while the creditor is suspended, and the recovery key signs lines and prices |
| 8 | The room had only 64 bits | It is counted in units of a power of two |
| 9 | Nets that nobody secured filled quotas for ever | Only an obligation on a line outlasts its 90 days |
| 10 | A close-out let a net's id return | An open net ends at its turn to fall due |
| 11 | The charge for opening obligations could overrun the overdraft | It stops at the payer's quota |

## Choices in the code

- **The room is a counter that is debited and never read,** like a mandate's. So the executor gains no new kind of conflict, and transfers and plain trades meet no check.
- **Two sums for each pair of members and asset,** to get and to give. The cover is linear in them, so a new price looks at no obligation. They are rebuilt from a snapshot, and not stored in it.
- **Constants in place of quotas:** 1,024 lines, 128 pledges on each, and 16,384 prices. A lying poster could otherwise fill its member's quota.
- **`existing`.** A new line values all that the two owe each other, and is charged for that. A split must change a thousand credits in one envelope, so a `line` can promise not to open one.
- **Only the survivor may mark in a close-out,** since a defaulter's mark could change what the survivor's signed group does.
- **The export values the lines itself,** in SQL. It could have asked a validator, but not for the height that it shows.

## What the soak catches

`tallyrun-lab soak --cover` compares 1 to 8 threads with the serial run and with the rulebook, and a judge works the invariant out from nothing after each block.
`experiments/run weakened-rules/cover` breaks 29 rules of the ledger in turn, and the soak caught each. The first seed did, unless another is named.

| Caught by | Broken rule |
|---|---|
| The invariant | no check of a book; no check of a dated match; no check of a last waiver (seed 2); each take gets all the room; strangers may trade; a defaulter may release; a creditor may take a pledge; obligations settle in a close-out; trades enter a close-out; a close-out ends an open net at once; a close-out is over with pledges left (seed 2); a line's obligations lapse (seed 3); a stop gives up a net; a new line ignores old obligations; a new price leaves the pledges as they were |
| The rulebook | no check of a settle; no check of a release; no check of a buy-out; no room for a group with upkeep; prices never expire; updates may be overtaken; no limit on a pledge; release while the creditor is suspended (seed 1); a defaulter may mark; a stop in a buy-out is no waiver; a stop takes no waiver back (seed 9); no count by the day of falling due (seed 18); no charge for opening an obligation |
| The serial run | undoing a block leaves the sums |

## What it costs

The figures are medians of alternating runs of `tallyrun-lab exec` on the EPYC, against dc3af2a9. They include all of protocol 3. `booked` has no lines, so it shows what every `book` pays for the sums.

| Workload | Serial | 2 threads | 8 threads |
|---|---|---|---|
| `market`, 25 million accounts, 7 runs | 768,000 to 760,000 | 1,196,000 to 1,233,000 | 3,223,000 to 3,318,000 |
| `booked`, 9 runs | 625,000 to 541,000 | 1,089,000 to 892,000 | 2,139,000 to 1,939,000 |

`booked` first lost 20% to 27%, in four noisy runs. A block then noted its changes in a thousand short lists, and waited for each sum in turn.

`tallyrun-lab costs` times the new kinds on a house with 1,008 lines, each with obligations in as many securities as an update can name. The slowest of the old kinds took 1.8 to 2.4 times [the yardstick](work.md).

| Case | Work | Times the yardstick |
|---|---|---|
| `prices` of 1,024 assets, at 128 work for each | 164,096 | **5.1** |
| `prices` of 512 assets, at 416 for each, as it is now | 246,016 | 1.8 |
| `prices` of one asset | 33,440 | 1.2 |
| `line` that is opened | 33,024 | 0.4 |
| Any other, such as a `pledge` or a `book` on a line | 320 to 768 | at most 0.6 |

The first transaction of a block that touches a member's lines copies and hashes all of them, which is far more than its work pays for. A block can do that only once for each member.
So the last row is for a block in which 1,025 members that have each given all their lines do so. It grows with the number of such members.

## What stays a limit

- **A price can jump out of its band,** and a false price has the same bytes as a true one.
- **Cover is value, not liquidity.** A house still needs working cash.
- **Under a margin call even a closing trade is refused** if it lies within the band, since it is valued alone.
- **The survivor can take the whole pledge.** Its own prices could not bound that.

Left out on purpose are payments of variation margin, offsets between securities, a default fund, automatic liquidation, and an event for a margin call.
