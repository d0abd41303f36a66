# SU12: after races with a rival, a settler left a funded trade for a minute

State: fixed

**Found by** the tester who followed up the earlier testers' leads.

**How it showed.** Two settlers raced for the parts of a purchase, and the winner was killed. The rest waited 63 s after it was funded.

**Cause.** Each refusal doubled the obligation's penalty, whatever its reason.

**Fix.** A refusal that another `settle` explains makes no penalty grow. The legs of such a set still go alone for a second: without that, a member could void every set by settling a new net of its own first.

**Test.** `no_number_of_races_that_a_rival_has_won_makes_a_trade_wait` in `crates/settler`.

**Cost.** The loser of a race tries again sooner, and so pays for more refusals.
