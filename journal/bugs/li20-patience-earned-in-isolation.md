# LI20: one liar stretched a snapshot's patience, and nothing was certified for minutes after a healing

State: fixed

**Who found it.** The tester who read the validator as a liar would.

**How it showed.** A validator reached only the liar for 90 s, and the others pruned its next block. The liar offered three snapshots and served none, and then dripped a fourth.
After the healing it stopped voting, and nothing was certified for 262 s.

**Cause.** Each failed download doubles the patience for the next, since the own line may be slow. A download never asked peers that had come back.

**Fix.** A download that began with offers from at most f validators goes on asking the others. If it is slow when f+1 of them offer, it ends, and the patience starts afresh. So it does when replaying wins. Since [LI32](li32-patience-reset-by-an-offer.md), such downloads have a patience of their own.
Not to double at all in isolation would be simpler, but then a slow line could never fetch from the one peer that has a snapshot.

**Test.** `the_patience_that_a_lone_liar_has_earned_ends_when_the_others_are_back`.
