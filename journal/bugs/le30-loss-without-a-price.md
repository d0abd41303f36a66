# LE30: a member collected a gain, and failed a loss that had no price

State: fixed

**Found by** the design of the settler, as a part of [U9](u9-gains-that-no-settler-sees.md).

**How it showed.** A bare gain of 1,000.00 was paid beside an unfunded purchase of one share for 80,000.00, in a security with fewer than five counterparties. An undelivered sale for a cent did the same.

**Cause.** The cover weighs values, and such a net has none.

**Fix.** A second rule, in `doubts.rs`, needs no value: a set pays a gain only if it also ends each net without a price between the two members. It only takes gains out of sets, which are then filled anew, so the cover's argument stands.
The settler does not know which member is the house, so the rule binds both. The hard part was to let the house collect from a member whose sale fails ([LE5](le5-failed-sale-frees-a-gain.md)).

| Option | |
|---|---|
| Count the purchase as a loss of its cash, in the cover | Paying it frees the cover of true losses. It broke 307 of 2,000 seeds |
| Hold the gain until the purchase has settled | By reasoning: a gain that is to fund the purchase waits for ever |
| Excuse the buyer while the seller lacks the shares | By reasoning: a house always lacks them at first |
| **The same set, and an excuse only if the other member alone lacks something once all that is due is added up** | Chosen. By that sum a house lacks nothing. A member can feign that it lacks nothing either, but that excuses nobody |

The first version left funded nets in 39 of the 2,000 seeds, since a member that is kept out of sets had its nets sent one by one. The second left 4, where a ring took a gain away from what it waited for. Both now keep them together, and no seed is left.

**Tests.** `test_a_loss_without_a_price_or_in_another_currency_holds_a_gain_back`, and `crates/settler/src/tests/doubts.rs`.

**Cost.** A gain of any size waits for the smallest such fail of its member. So does the house's, while a third member keeps it from delivering. On validators the large day settled 98.46% in 1.41 legs for each net, and 97.93% after the default, as before.
That day has prices, so the planner also ran 60 passes over two thin ones of 100,000 trades, once each:

| Settled, without the rule and with it | Exactly the net needs | Scarce funds |
|---|---|---|
| 4 members in 2,000 securities, so no price at all | All, all | 99.131%, 99.127% |
| 100 members in 10,000 securities | All, all | 98.99%, 98.89% |

A house with little cash can lock more than that: [with the large day's prices taken away](le33-falsified-price.md), 0.23% of a funded day stayed due.
