# LE31: a member collected a gain, and failed a loss in another currency

State: fixed

**Found by** the design of the settler, as a part of [U9](u9-gains-that-no-settler-sees.md).

**How it showed.** A bare gain in dollars was paid beside an unfunded bare loss in euros.

**Cause.** Each currency had a cover of its own, and the ledger has no rates.

**Attempt, undone.** By [LE30's rule](le30-loss-without-a-price.md), a member with a debt in one currency got a gain in another, or a sale without a price, only in a set that ended its losses in the first.
Paying both in proportion would also be safe at every rate. But the rule binds both members, so the parts would have to match to the unit.

**Why it was undone.** Ordinary funded days in two currencies then left 35% to 65% of their value due. [The numbers](../settler.md#an-attempt-that-was-undone).

**Fix.** [A line](../../docs/connect/clearing.md#lines-and-cover) has one cover for all currencies. Without a line, the settler settles all of two members' due nets or none.

**Tests.** `test_no_loss_is_so_well_disguised_that_the_gain_is_paid` in `tests/test_house.py`, and `a_gain_waits_for_a_debt_in_another_currency` in `crates/settler`.
