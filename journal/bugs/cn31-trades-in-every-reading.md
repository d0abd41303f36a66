# CN31: Trades that match during every reading can feign a need

State: fixed

**Found by** the developer who fixed CN30.

**How it showed.** It is what remains of [CN30](cn30-need-from-a-later-trade.md) if the same happens in each reading. It was shown on the page, and the command reads in the same way.

**Cause.** Obligations and balances are of different heights, and no notice tells of a trade that is not yet due.

**Fix.** The list is read again after the balances. A trade that is new in it, or in a later notice, may have matched before or after them, and nothing shows which. What it brings is counted, and what it takes is not. So is the change of a net between the two lists.
The need that is shown is then the least, and the page and the command say that more may be needed. This replaces the three readings of CN30.

To read until nothing moves would never end for a busy member. An exact answer needs a validator that gives balances and sums at one height, which would be a new route.

**Tests.** The last case of `test_nor_does_one_that_has_matched_meanwhile_with_its_cover`, and for the command `test_trades_that_match_during_every_reading_feign_no_need`. Both fail without the fix.

**Cost.** The command always reads the list twice, and the page does when it finds a need.
