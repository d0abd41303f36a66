# LE21: proceeds in another envelope go to a later trade

State: fixed

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** With 660 obligations due, that happened at 5 to 12 of 20 accounts.

**Cause.** `take_first_served` keeps the legs that pay from scarce funds, but not the sale that feeds them.

**Attempt, undone.** In 754d3967 it kept the feeding legs too, held each leg to the part that its rank gave it, and had outranked trades sit the pass out. None of 400 dealers was served wrongly, where 124 had been.
But it counted a gain that was held back as proceeds, so two offsetting trades beside one [never settled](../settler.md#an-attempt-that-was-undone).

**Fix.** The same, now that a line's room is one more balance in the plan. A gain without room gets no part, so it brings no proceeds.

**Tests.** `proceeds_go_to_the_earlier_purchase_across_envelopes`, `two_offsetting_trades_settle_beside_a_gain_that_is_held_back`, and the second of `tests/test_order_of_service.py`.
