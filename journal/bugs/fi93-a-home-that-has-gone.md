# FI93: A client takes a validator that has left for its home

State: fixed

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** The home, which is seat 0 by default, was marked `"gone": true` in `network.json`. A client still asked that address first, and waited for it.

**Cause.** The mark only kept a seat from counting among those that must confirm an epoch.

**Fix.** The home is the next seat that has not gone.

**Test.** `a_home_that_has_gone_is_not_waited_for` in `crates/client/tests/client/heights.rs`, on a simulated clock. It fails without the fix.
