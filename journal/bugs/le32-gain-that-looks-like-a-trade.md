# LE32: without a price, a gain can pass for an ordinary trade

State: fixed

**Found by** the design of the settler, as a part of [U9](u9-gains-that-no-settler-sees.md).

**How it shows.** In securities without a price, a member sells one share for 40,000 and is paid. It fails its purchase of another for 80,000. A purchase for far too little is such a gain too.

**Cause.** Nothing on the ledger says what either share is worth.

**Attempt.** We let each sale without a price wait as [a gain did in another attempt](le30-loss-without-a-price.md), and took the prices away from the large day's fair nets. With exactly the net needs, **none of its 140,003 nets settled** in 60 passes of the planner. Without any waiting, all did.

**Why no settler can close it.** If the shares are worth 40,000 and 80,000, the same bytes are an honest member's funded sale beside its fail. So the rule would have to hold back every such sale and purchase, and two members' nets would all end in one set or not at all.
Over 950 of them could then never settle, even with all funds there, and none could settle in parts. It takes prices from somebody who is trusted.

**Fix.** [A line](../../docs/connect/clearing.md#lines-and-cover) gives every obligation a worth, whatever it looks like. Without a line, the settler settles all of two members' due nets or none.

**Tests.** `test_no_loss_is_so_well_disguised_that_the_gain_is_paid` in `tests/test_house.py`, and `a_gain_that_looks_like_a_sale_waits_for_a_loss_that_looks_like_a_purchase` in `crates/settler`.
