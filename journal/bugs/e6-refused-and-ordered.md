# E6: a validator refused an envelope that it had taken, and ordered it

State: fixed

**How it showed.** The same envelope came on two connections at once. The first request was admitted, and the second got `backlog` for the room that the first had taken.

**Cause.** Only refusals for good were checked against what the validator knew.

**Fix.** Every refusal of an envelope, a lead's or a standby's, leaves through `review`, which first looks into the lane and the chain. A validator that has just started
also holds a second request for an envelope that it has taken early, where it used to answer `catching_up`. What is turned away before the envelope is looked at, such as an address over its limits, cannot be reviewed.

**Test.** `an_envelope_is_not_refused_for_the_room_that_its_own_copy_has_taken`, which failed before.

**Cost.** One more look into the index for each refusal.

**Review.** By reading, and not run: a validator can still refuse an envelope that it took earlier, and then order it, if it has restarted or has lost and regained its vote since. [P5](../../docs/start/promises.md#p5-too-much-work-is-refused-not-dropped) excepts a validator that was asked earlier.
