# R62: When Python's `Batcher` was cancelled, its payments' futures never ended

State: fixed

**How it showed.** A review of [R58](r58-save-in-a-thread.md) cancelled the end of `async with Batcher(...)`, as a timeout around it does. Whoever waited for a payment then waited for ever, and could not tell whether it had left.

**Cause.** R58 had dealt with a cancellation during `save` alone.

**Fix.** Before the envelope is sent, the futures fail with a `TallyrunError`. Afterwards they get the envelope with the verdict `Unknown`.

**Test.** `test_a_batcher_that_is_cancelled_says_whether_the_envelope_may_have_left`, whose cases `signing` and `sending` failed before.

**Cost.** None.

**Review.** 500 batchers were cancelled once or twice at random moments, with several envelopes under way. Every future ended, and had an exception exactly if its payment had not been sent.
