# C35: a validator that had been back for a moment no longer shortened the timers when it came back for good

State: fixed

**How it showed.** A review of [C10](c10-long-timers.md) let the missing validator come back for 8 s, in which nothing committed, as with a disk that has room for a moment.
The liars only timed out. After its second return the next commit took up to 16 s among four, and 87 s among seven, in 40 simulated outages each.

**Cause.** Each validator could shorten the timers only once in each way between two commits, so that liars cannot keep them short on a slow network.

**First fix.** A further return counts too, but only once Δ has grown to twice what the last one needed. So a second return leaves Δ at no more than twice its setting, and a third at four times.
A liar can still not keep the timers short, and gains nothing on a network that is less than twice as slow as Δ.

**What that left.** Many brief returns used these up as well, if the timers had grown again between them. With the default Δ the seventh did nothing. To the others that validator looks just
like a liar on a slow network, so every rule that we found for the one helps the other.

**Second fix.** Δ no longer grows with failed views, beyond a stretch by half. It [follows the round trips](../measured-delay.md), so there is nothing for a return to reset, and no allowance to use up. The rules for returns are gone.

**Tests.** `timers_are_short_again_however_often_the_validator_had_been_back_for_a_moment`, in `crates/node/tests/cluster`, was an expected failure. It waited for the liar to drive Δ to 15 s by timing out, which can no longer
be done. So its liar now also seems 60 s away, which gives 15 s while the honest validator is silent and the whole stretch while it is heard. It runs both ways.

**Cost.** Liars that seem near can keep Δ at what the middle honest validator needs. [The protocol](../../crates/consensus/README.md#timers) states that limit.
