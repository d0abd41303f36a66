# R6: Python's `submit` raised while the payment settled

State: fixed

**How it showed.** The signer of passes failed for a standby, after the lead had the envelope. A `Batcher` then raised as if nothing had been sent.

**Cause.** Only the SDK's own errors counted as a request's failure, and the `Batcher` treated a failure after sending like one before it.

**Fix.** Any exception of a request is that request's failure. An envelope is sent, and asked about, without a pass if none can be signed, and a signer that has failed
is left alone for a second. Whatever happens after `save`, a `Batcher` gives the envelope and a verdict.

**Tests.** `test_a_payment_gets_its_verdict_although_the_signer_of_passes_fails` and `test_nothing_is_raised_once_an_envelope_may_have_left`. Both failed before.

**Cost.** None.

**Review.** By reading `submit`, the courier, the inquiry and the `Batcher`: every request's exception ends in a verdict, and only a cancellation gets out.
