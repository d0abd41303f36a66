# LE19: beside an older fail, a sale's proceeds went to a later purchase again

State: fixed

**Who found it.** The tester of the fixes of the core and the settler.

**How it showed.** [LE17](le17-proceeds-go-to-a-later-trade.md) was back if the seller also failed a sale of a higher rank in the same security.

**Cause.** LE17's first fix, 640c968a, skipped each leg that paid from funds which an earlier trade lacked. So the sale was left to the later trimming, which does not offer proceeds by rank.

**Fix.** That of [LE18](le18-anothers-fail-costs-a-rank.md), 6d47e527: nothing is skipped.

**Test.** `the_proceeds_of_a_sale_go_to_the_purchase_that_ranks_first`, with its larger fail.
