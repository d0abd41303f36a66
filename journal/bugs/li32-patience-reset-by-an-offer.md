# LI32: a liar that offered now and then kept a slow download of a snapshot from ever ending

State: fixed

**Who found it.** A tester who read the fix of [LI20](li20-patience-earned-in-isolation.md), as a lead. It was shown later on a real validator with two scripted peers.

**How it showed.** A validator heard only one honest source, and had doubled its patience for it. A liar offered a snapshot once, and the patience was the first again.
By offering in every other round it could keep that under two minutes, which a large snapshot on a slow line does not meet. No promise was broken, since it takes more than f peers that are away or lie.

**Cause.** With the liar's offer, f+1 had offered. That counted as the end of isolation, which starts the patience afresh.

**Fix.** Downloads in isolation and the others each have a patience of their own, which only success starts afresh.

**Test.** `a_liar_that_offers_now_and_then_takes_no_patience_from_a_lone_slow_source`.
