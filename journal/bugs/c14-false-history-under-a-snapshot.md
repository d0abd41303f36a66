# C14: a snapshot took a validator off a false chain, and it went on to answer from both

State: fixed

**How it showed.** A review let a founder [begin a second chain](c15-whole-machines.md) and then hear of the true end. It was stuck, so it fetched a snapshot of the true chain,
and filled in the history down to its own last height. It then called itself healthy, and called a payment of the false chain certified, with a proof whose hashes do not hold. By the code it would
also have stated expiries from that history, for the present epoch. We did not run that.

**Cause.** History is verified from the top down, and nobody looked whether its lowest height follows the one that was held already.

**Fix.** A checkpoint that does not follow the one below it is not stored. So the gap stays open, and no search takes the two chains for one. The validator logs why, and counts as diverged.

**Tests.** `a_founder_that_a_snapshot_takes_off_its_false_chain_answers_nothing_from_that` failed without the check, with that answer.

**Cost.** One more read for each write of history. Until the filling has come down that far, also after each restart, the validator can still repeat what the false chain said, though it can neither prove it nor
state an expiry from it. That is a part of C15.

**Review.** A reading found that the checkpoints of a foothold are stored without this check. The gap then stays open, and the
seam is found once a peer supplies that height. This is left under [C15](c15-whole-machines.md).
