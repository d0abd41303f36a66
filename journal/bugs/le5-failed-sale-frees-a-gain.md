# LE5: a sale that failed freed a gain, and kept a funded loss from being collected

State: fixed

**Found by** the tester of the ledger.

**How it showed.** A member with a gain of 1,000.00, an unfunded loss of 2,000.00 and a failing sale without a price was paid the gain. Another's funded loss beside such a sale was never collected.

**Cause.** The suspicion that a debtor's sale is a disguised payment was added to the pair's balance, and made the debtor the creditor.

**Fix.** Such a sale can be held back in its seller's [cover](le4-two-settlers-pay-twice.md), and is nobody's loss.

**Test.** `a_sale_that_fails_frees_no_gain_and_holds_back_no_loss` in `crates/settler`.

**Cost.** The same mistake had held a member's bare gain back beside its unfunded *purchase* without a price, which was never promised. That gain is now paid. It is the second case above with the parts exchanged, and the settler does not know which member is the house. [LE30](le30-loss-without-a-price.md) has it.
