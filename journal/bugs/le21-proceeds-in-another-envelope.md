# LE21: proceeds in another envelope go to a later trade

State: fixed

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** With 660 obligations due, that happened at 5 to 12 of 20 accounts.

**Cause.** `take_first_served` keeps the legs that pay from scarce funds, but not the sale that feeds them.

**Fix.** It now keeps the trades and nets that feed them too, and holds each leg to the part that its rank gives it. Trades that get nothing of such proceeds sit the pass out, unless they are in a ring: a later round would find the cash before the earlier trade's next turn.

**Test.** `proceeds_go_to_the_earlier_purchase_across_envelopes`, in which 124 of 400 dealers were served wrongly before. The finder's script passed too.

**Cost.** A purchase whose sale is in another envelope takes one more pass. Proceeds that only a set of several legs brings in are not foreseen, and go by rank within that set.
