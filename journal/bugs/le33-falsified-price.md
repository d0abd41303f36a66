# LE33: half of a security's counterparties can make a loss look fair

State: fixed

**Found by** the design of the settler, as a part of [U9](u9-gains-that-no-settler-sees.md).

**How it shows.** Three of five members buy a share for 80,000 that the others buy for 100. One of the three fails, and is paid its bare gain. With two of five it is not.

**Cause.** The price is their median.

**Attempt.** We trusted no price to call a net fair, so that a gain [waited for every exchange](le30-loss-without-a-price.md) of its member. The planner ran 60 passes over the large day, once each:

| Settled | Exactly the net needs | Scarce funds |
|---|---|---|
| As it is | All | 98.51% |
| No exchange is fair | 99.77%: **4,405 funded nets stay due,** and every member has some | 98.32% |

**Why no settler can close it.** Three who falsify a price beside two honest ones give the same events as three honest ones beside two who falsify it. So only distrust of all prices helps, and that leaves a funded day unsettled.
Even then the three could book the gain as a sale, which is [LE32](le32-gain-that-looks-like-a-trade.md).

**Fix.** [A line](../../docs/connect/clearing.md#lines-and-cover) goes by the creditor's prices, in which members have no vote. Without a line, the settler settles all of two members' due nets or none.

**Tests.** `test_no_loss_is_so_well_disguised_that_the_gain_is_paid` in `tests/test_house.py`, and `a_gain_waits_for_a_loss_at_a_price_that_most_counterparties_have_falsified` in `crates/settler`.
