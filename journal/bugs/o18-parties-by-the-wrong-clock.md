# O18: the list of parties stated a height, but went by the validator's own clock

State: fixed

**How it showed.** In `suspensions` of [the check from outside](../outside-check.md), one validator gave two lists for one height,
with and without a mandate. One whose clock is fast hid mandates that were in force, and what a party had used that day.

**Cause.** `GET /v1/parties` judged the ends of mandates, and the day, by the system clock.

**Fix.** It goes by the time of the block whose height it states.

**Tests.** `a_validator_whose_clock_is_fast_hides_no_mandate_that_is_in_force`, which failed before the fix.

**Cost.** None.

**Review.** A reading of the fix found nothing.
