# LE31: a member collected a gain, and failed a loss in another currency

State: fixed

**Found by** the design of the settler, as a part of [U9](u9-gains-that-no-settler-sees.md).

**How it showed.** A bare gain in dollars was paid beside an unfunded bare loss in euros.

**Cause.** Each currency had a cover of its own, and the ledger has no rates.

**Fix.** By [LE30's rule](le30-loss-without-a-price.md), a member with a debt in one currency gets a gain in another, or a sale without a price, only in a set that ends its losses in the first. A net whose value is not known yet counts as both.
Paying both in proportion would also be safe at every rate. But the rule binds both members, so the parts would have to match to the unit.

**Tests.** That of LE30, and `a_gain_waits_for_a_debt_in_another_currency` with the three after it.

**Cost.** Such gains have no parts until the debt is funded. If each member has a debt, all those losses must fit into one set, as in [LE15](le15-over-950-tied-nets.md).
