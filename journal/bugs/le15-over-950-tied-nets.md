# LE15: a loss without parts never settles beside over 950 gains

State: open

**Who found it.** The tester of the ledger and the settler.

**How it showed.** One large loss that left one share to deliver, and 1,000 small gains, all funded, stayed due. With 900 gains all settled in 2 s.

**Cause.** That loss is the house's cover, so its set must pay all that the house owes the member, and a set has at most 950 legs.

**Why it is open.** Any order of several sets creates a debt, which the settler promises not to do: the loss first one of the house, and a gain first raises the member's. So it takes larger sets, or a house that may owe. Neither was built. A `settle` of that loss by hand frees the rest.

**Test.** `any_number_of_funded_gains_settle_beside_a_loss_that_has_no_parts`, which is expected to fail.
