# The settler keeps nothing, and pays no gain before its loss

The ledger checks each `settle`, so [the settler](../docs/clearing.md#the-settler) need not be right, only useful. It lists what is due once, follows the certified chain from there, and can be killed at any moment.

**It trims, and does not solve.** It begins with all of 950 obligations, and cuts those that take from a position which is short, the latest first, until none is. With parts allowed, that came within a point of a linear
program's optimum in a model of a scarce day. Several envelopes travel at once only if the funds that each needs are there whichever comes first.

**A net is not an exchange at an agreed price.** Who buys and sells the same shares is left with a bare payment. A settler that paid those whenever the house had the cash would let a member take its gains and fail its losses.

| Rule | Verdict |
|---|---|
| Pay a net without a delivery only after that member's debts | One share defeats it: buy 1,000 and sell 1,001 |
| Settle a member's nets all together or not at all | One missing share holds up all of that member's business |
| Prices from a feed | The settler would need a file, and somebody to trust |
| **The median price of one date's nets, and a balance of value for each pair of members** | Chosen. A net whose legs differ by over 10% at that price has a value, and a set may move value only towards who is owed on balance. The trimming treats that as one more position |

Stopped and frozen nets count in that balance, although they are not sent. With fewer than five pairs of members two could set the median, so there is none, and only a net that goes all one way has a value.

**One member can void every set that it is in,** by emptying its account for a block. After a refusal the settler looks in the chain for who moved first, and tries that member's obligations alone for a time that doubles.
