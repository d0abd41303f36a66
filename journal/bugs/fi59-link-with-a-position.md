# FI59: a correction through a refused link with a position becomes a second trade

State: fixed

**Who found it.** The tester of the third fixes of files.

**How it showed.** B names A with `PrcgPos` `AFTE`, and is refused. C names B. Both A and C settle.

**Cause.** Since FI22 such a link joins no trade, as it may order two different ones.

**Fix.** The journal notes that a refused message had such a link, and a correction of that message is refused. To join the trades would be a guess: B would then hold an unsent A back, although it may only be meant to follow it.

**Test.** `test_a_link_through_a_refused_link_with_a_position_makes_no_second_trade`. It fails without the fix.

**Cost.** If B was a trade of its own, its next version must come without a link.
