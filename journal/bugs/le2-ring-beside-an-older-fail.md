# LE2: a ring never settled beside an older fail that was owed onward

State: fixed

**Found by** the tester of the ledger.

**How it showed.** A ring of three stayed due for 45 s, and settled by hand.

**Cause.** The trimming cut the ring's leg, which ranked last, and then the chain too. It did the same in every pass.

**Fix.** After a pass that has hardly lessened what is due, a walk in a random order takes cycles out of the debts, and each is trimmed alone (`rings.rs`). Passes take turns at what a cycle's legs must share: the security, also its price or its quantity, the currency, or also the cash. The narrow kinds find a ring among thousands of cycles that lack cash.

**Test.** `a_ring_settles_beside_an_older_fail_that_is_owed_onward` in `crates/settler`.

**Cost.** One walk over the fails in each such pass. Knots of several rings are still left to the trimming.
