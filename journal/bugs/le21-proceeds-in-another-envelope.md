# LE21: proceeds in another envelope go to a later trade

State: open

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** With 660 obligations due, that happened at 5 to 12 of 20 accounts.

**Cause.** `take_first_served` keeps the legs that pay from scarce funds, but not the sale that feeds them.

**Attempt, undone.** In 754d3967 it kept the feeding legs too, held each leg to the part that its rank gave it, and had outranked trades sit the pass out. None of 400 dealers was served wrongly, where 124 had been.
But it counted a gain that was held back as proceeds, so two offsetting trades beside one [never settled](../settler.md#an-attempt-that-was-undone). The next attempt must count only what will be sent.

**Test.** [`le21_proceeds_in_another_envelope.py`](../../tests/known-bugs/le21_proceeds_in_another_envelope.py), and `proceeds_go_to_the_earlier_purchase_across_envelopes`. Both are expected to fail.
