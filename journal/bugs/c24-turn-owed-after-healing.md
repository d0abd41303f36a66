# C24: commits can resume just too late if an honest leader owes a turn from the outage

State: fixed

**How it showed.** Seed 701082 of `sim`, with four validators and a `last-moment-leader`, commits nothing within 5 s of the healing. It was the only such seed of 1,500.
Nothing was lost and no answer was wrong.

**Cause.** The outage kept an honest leader's QC back until its view had been given up. That looks like a concealed QC, so one validator refused that leader its next turn.
The liar withheld its vote, and the two others waited for their longest timer. Two such waits and the liar's own turn had come before.

**Fix.** A leader that is short of votes now gives up after 2.5Δ, as [C12](c12-slow-epoch-ends.md) describes. The seed still has a turn that is refused while the liar withholds its vote. That view
now takes 0.9 s, and the recovery 4,260 ms. The turn is still owed, since nobody can tell it from a concealed QC. Liars that lead slowly several times in a row are [C25](c25-slow-leaders-in-a-row.md).

**Tests.** `sim-701082` in `.ci/seeds`, and C12's transcripts. All failed before the fix.

**Cost.** That of C12.

**Review.** [C12's page](c12-slow-epoch-ends.md) has the review of the rule. It shortens a view whose liars say nothing. A liar that keeps asking for batches, or votes for a block that does not exist, is waited for
as long as before. So this seed is mended, and the worst that liars can do to a recovery is not. That is C25.
