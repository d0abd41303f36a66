# LE1: a restarted settler forgot the price, and paid a gain before its loss

State: fixed

**Found by** the tester of the ledger.

**How it showed.** Six fair nets settled, and a member's gain of 40,102.00 was held back beside its unfunded loss. After a restart the settler paid it, in 3 runs of 3.

**Cause.** It took prices from the nets that were still due, and kept them in memory. Once the fair nets had settled there were too few votes.

**Fix.** A net's value follows from the `due` events of its date alone (`worth.rs`). For dates before its start the settler searches the chain for the date's first block, and reads on from there (`history.rs`). It does so beside the settling, the newest dates first.
While a value is unknown, and for good if the blocks are pruned, the pair settles all nets that may be lopsided in one set or none. Taking such a net as one without a price broke 447 of the 2,000 seeds of [the seeded test](le4-two-settlers-pay-twice.md).

**Test.** `test_a_restarted_settler_knows_the_price_though_the_fair_nets_have_settled` and `test_a_price_that_is_pruned_is_not_guessed` in `tests/test_clearing_settler.py`.

**Cost.** A start reads old blocks. Where all validators have pruned them, one old fail holds up its pair's later nets that are lopsided or have no price, until somebody settles or waives it.
