# LI25: history with over 16 holes, which only one peer holds, is filled in by the hour

State: open

**Who found it.** The tester of the fix of [LI23](li23-history-in-pieces.md), which brought it.

**How it shows.** The only peer that kept all history had about 19 rotted heights. A validator that filled from it stopped at 17 stretches, and lacked 54 of 357 heights, where it had lacked none before that fix.
It refuses those as if for good, which is [RE21](re21-refused-for-good-and-served.md). A restart fetched the one that was tried.

**Cause.** Each peer may begin 16 stretches in an hour, and such a peer looks just like LI23's liar.

**Why it is open.** That liar could use up a validator's files, which was worse, so the fix stays. No other has been tried.

**Test.** None of its own. `a_liar_that_offers_a_height_at_a_time_gets_only_its_share_of_stretches` demands the very limit that causes it.
