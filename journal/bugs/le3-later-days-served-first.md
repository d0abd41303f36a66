# LE3: with more than one envelope of fails, scarce cash went to trades at random

State: fixed

**Found by** the tester of the ledger.

**How it showed.** A buyer got exactly the cash for 10 old purchases. Up to half went to its 2,000 of today.

**Cause.** The rank held only within an envelope. It also went by cash, so a dated payment counted as the smallest.

**Fix.** A pass first gives all trades, by rank, what each can have alone. Those that so get scarce funds go into its first envelopes (`groups.rs`). A trade without cash ranks by its quantity.

**Test.** `scarce_cash_goes_to_earlier_days_first_across_envelopes` and `a_large_dated_payment_comes_before_a_small_purchase` in `crates/settler`.

**Cost.** One more sort in each pass. The order is for the funds that are there when a pass begins: what arrives between the rounds of a pass of over 128 envelopes can still go to a later trade.
