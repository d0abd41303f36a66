# LI25: history with over 16 holes, which only one peer holds, is filled in by the hour

State: fixed

**Who found it.** The tester of the fix of [LI23](li23-history-in-pieces.md), which brought it.

**How it shows.** The only peer that kept all history had about 19 rotted heights. A validator that filled from it stopped at 17 stretches, and lacked 54 of 357 heights, where it had lacked none before that fix.
It refuses those as if for good, which is [RE21](re21-refused-for-good-and-served.md). A restart fetched the one that was tried.

**Cause.** Each peer may begin 16 stretches in an hour, and such a peer looks just like LI23's liar.

**Fix.** The two differ in what a stretch brings. A peer now pays for one by time, as before, or by supplying eight heights. The second way counts only while fewer than half of all stretches exist.

**Cost.** A liar that alone holds a long history can take that half at once. It holds up no other gap with them, and the other half still goes at 16 an hour. A sole holder with a hole in every eight heights or less is as slow as before.

**Tests.** `a_sole_holder_with_many_holes_supplies_all_that_lies_between_them`, and `a_peer_with_many_holes_may_go_on_and_one_that_gives_a_height_at_a_time_may_not`.
