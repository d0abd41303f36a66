# LE17: a sale's proceeds went to a later, smaller purchase

State: fixed

**Who found it.** The tester of the ledger and the settler.

**How it showed.** They paid for 9 shares of the day's trade and 1 of the last day's, where a transfer paid for 0 and 10.

**Cause.** One sweep by rank left what a leg brought in to those after it.

**Fix.** What a leg brings in is offered at once to the earlier trades that lack it. The first fix caused [LE18](le18-anothers-fail-costs-a-rank.md).

**Test.** `the_proceeds_of_a_sale_go_to_the_purchase_that_ranks_first`.
