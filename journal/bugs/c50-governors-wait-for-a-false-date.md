# C50: the simulator's governors waited for the date of an abandoned block

State: fixed

**How it showed.** `sim --seeds 43000345 --epochs --fast-clocks` said "nothing commits after epoch 3" at 9f4fade.

**Cause.** The chain had not stopped: it committed 400 more blocks in that epoch, which did not end. One validator restarted while all clocks were 50 s fast, believed its own, and proposed blocks with that date. Nobody voted for them, but it had executed them.
The simulated governors were waiting for a newcomer. They then put the change off until after the latest time of any executed block, so that no checkpoint would change. That was 50 s ahead, and the seed allows 35. The product has no such rule.

**Fix.** They put it off until after the greatest executed height. No limit of the simulator has changed.

**Tests.** `an_abandoned_block_from_the_future_does_not_put_a_change_off`. The seed is in `.ci/seeds`, although later changes to the protocol have given it another course.

**What failed.** The message suggests a halt, and the seed was long taken for one.
