# SR22: `govern` cannot remove a validator while the one that it asks first is cut off

State: fixed

**Who found it.** The tester of the API's fixes.

**How it showed.** With four of five validators healthy, a removal that kept f waited out its timeout, and advised `--allow-lower-f`.

**Cause.** The fix of [U14](u14-f-falls-in-silence.md) waited for a later checkpoint without asking for one, so the same validator gave the same one each time.

**Fix.** Each read asks for a greater height than the last, and so goes on to a validator that has one.

The same fix had made `sign` need a network for a `set-clock` draft. Without one, it now goes by the draft's date, which its writer took from the chain, and says so. That date is only the writer's word, so `sign` checks against the chain before it sends.

**Test.** `removals_are_judged_by_the_present_although_the_first_validator_is_cut_off` and `a_draft_that_sets_the_clock_is_signed_without_a_network`.

**Cost.** Without a network, `sign` waits up to 5 s more for a `set-clock` draft.
