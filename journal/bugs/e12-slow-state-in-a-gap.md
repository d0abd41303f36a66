# E12: a validator with a gap still called a settled envelope pending if its execution was slow

State: fixed

**How it showed.** A review of [K1](k1-pending-in-a-gap.md) held up execution, and sent an envelope that had settled in the gap. The answer was `pending`.

**Cause.** If the state did not say within 1.5 s whether it had seen the envelope, that counted as a no.

**Fix.** The validator then refuses with `catching_up`.

**Tests.** `an_envelope_that_committed_in_a_gap_is_not_called_pending_while_execution_is_slow`, which failed before the fix. `a_validator_that_lacks_the_history_of_an_envelope_does_not_refuse_it_for_good`
could have failed on a busy machine for the same reason, and now asks again after `catching_up`.

**Cost.** A validator that lacks the last two minutes of history refuses new envelopes too while its execution stands still for 1.5 s. By default it does so after 2 s anyway.

**Review.** A reading of the fix found nothing.
