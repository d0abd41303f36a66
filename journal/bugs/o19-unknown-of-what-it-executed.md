# O19: a validator that had just fallen behind said unknown of an envelope that it had taken and executed

State: fixed

**How it showed.** In `mixed -n 7 --churn` of [the check from outside](../outside-check.md), with the seed 398701018. A validator
took two envelopes, was paused, executed them, and learnt that its epoch had ended further on. Both were sent again in that
moment, and got `unknown` in place of their first result.

**Cause.** The fix of [O17](o17-taken-and-then-catching-up.md) answered `unknown` at once, so as to refuse nothing that had
been taken.

**Fix.** The answer waits until the validator has caught up, for the request's `timeout_ms` and at least 1.5 s. A receipt at once
would be wrong: such a chain [may be false](c1-second-chain.md). One that stayed behind for longer still said `unknown`,
which became [O23](o23-unknown-after-a-long-catch-up.md).

**Tests.** `what_a_validator_took_and_executed_as_it_fell_behind_gets_its_result_once_it_has_caught_up`, which failed before the
fix.

**Cost.** Such a request can take its whole `timeout_ms`.

**Review.** A reading of the fix found nothing. The test of O17, whose validator is now cut off whole, still fails if the answer `pending` is taken out.
