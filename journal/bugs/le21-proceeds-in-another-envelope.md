# LE21: proceeds in another envelope go to a later trade

State: open

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** With 660 obligations due, that happened at 5 to 12 of 20 accounts.

**Cause.** `take_first_served` keeps the legs that pay from scarce funds, but not the sale that feeds them.

**Why it is open.** No fix has been tried.

**Test.** [`le21_proceeds_in_another_envelope.py`](../../tests/known-bugs/le21_proceeds_in_another_envelope.py), which is expected to fail.
