# LE30: a member collected a gain, and failed a loss that had no price

State: fixed

**Found by** the design of the settler, as a part of [U9](u9-gains-that-no-settler-sees.md).

**How it showed.** A bare gain of 1,000.00 was paid beside an unfunded purchase of one share for 80,000.00, in a security with fewer than five counterparties. An undelivered sale for a cent did the same.

**Cause.** The cover weighs values, and such a net has none.

**Attempt, undone.** 754d3967 added a rule that needs no value: a set pays a gain only if it also ends each net without a price between the two members.
The settler does not know which member is the house, so the rule binds both. The hard part was to let the house collect from a member whose sale fails ([LE5](le5-failed-sale-frees-a-gain.md)).

| Option | |
|---|---|
| Count the purchase as a loss of its cash, in the cover | Paying it frees the cover of true losses. It broke 307 of 2,000 seeds |
| Hold the gain until the purchase has settled | By reasoning: a gain that is to fund the purchase waits for ever |
| Excuse the buyer while the seller lacks the shares | By reasoning: a house always lacks them at first |
| **The same set, and an excuse only if the other member alone lacks something once all that is due is added up** | Built. By that sum a house lacks nothing. A member can feign that it lacks nothing either, but that excuses nobody |

The first version left funded nets in 39 of the 2,000 seeds, since a member that is kept out of sets had its nets sent one by one. The second left 4, where a ring took a gain away from what it waited for. The third left none.

On validators the large day settled 98.46% in 1.41 legs for each net, and 97.93% after the default, as before.
That day has prices, so the planner also ran 60 passes over two thin ones of 100,000 trades, once each:

| Settled, without the rule and with it | Exactly the net needs | Scarce funds |
|---|---|---|
| 4 members in 2,000 securities, so no price at all | All, all | 99.131%, 99.127% |
| 100 members in 10,000 securities | All, all | 98.99%, 98.89% |

A house with little cash can lock more than that: [with the large day's prices taken away](le33-falsified-price.md), 0.23% of a funded day stayed due.

**Why it was undone.** Those days misled us. On a tester's, [the rule left up to all of a funded day due](../settler.md#an-attempt-that-was-undone), and let a member put off its own loss for a cent.

**Fix.** [A line](../../docs/connect/clearing.md#lines-and-cover) values every asset at the creditor's prices. Without a line, the settler settles all of two members' due nets or none.

**Tests.** `test_no_loss_is_so_well_disguised_that_the_gain_is_paid` in `tests/test_house.py`, and `test_a_loss_at_a_wrong_price_holds_a_gain_back_in_a_thin_market_too` without a line.
