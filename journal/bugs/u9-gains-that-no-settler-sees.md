# U9: a member can collect a gain, and fail a loss that the settler cannot see or that is not due yet

State: open

**Found by** the design of the settler, whose guide has had it as a limit.

**How it shows.** A member's bare gain is paid beside an unfunded purchase at a wrong price, if fewer than five counterparties give that security a price. It is also paid if the loss is in another currency, or falls due later, be it only while the plan is on its way.

**Cause.** The ledger has no prices, rates or margin, and a `settle` cannot be made to depend on what else is due.

| Weighed | Why not |
|---|---|
| Count each purchase without a price as a loss of its cash | That is [LE5](le5-failed-sale-frees-a-gain.md): the house's purchase then keeps it from collecting. It broke 307 of 2,000 seeds |
| Let each envelope expire before the pair's next date | A net can be booked for the next block, after the plan was signed |
| Hold gains back against open nets | Those can change until their date and have no price yet, so two settlers would not find the same cover. A gain would wait for up to 31 days |

**Tests,** expected to fail, in `tests/test_clearing_settler.py`: `test_a_loss_at_a_wrong_price_holds_a_gain_back_in_a_thin_market_too` and `test_a_gain_is_not_planned_before_a_loss_falls_due`.
