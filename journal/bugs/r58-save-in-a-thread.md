# R58: Python's `Batcher` did not wait for a `save` in another thread, and hung if a `save` was cancelled

State: fixed

**How it showed.** A review of [R55](r55-save-not-awaited.md) gave it a `save` that hands the work on and returns a `concurrent.futures.Future`, as a thread pool does.
The envelope left before it was saved, and also if saving failed. And when what `save` returned was cancelled, nothing was sent, but the payments' futures never ended.

**Cause.** Such a future cannot be awaited, so it was dropped. A cancellation is no `Exception`, so nobody was told.

**Fix.** The batcher waits for either kind of future. If that is cancelled, the payments fail with a `TallyrunError`, which means that nothing was sent.

**Tests.** `test_a_save_that_must_be_awaited_ends_before_the_envelope_leaves`, with a thread's future, and `test_a_save_that_is_cancelled_sends_nothing_and_says_so`. Both failed before.

**Cost.** None.

**Review.** A first one only read the change.
A second cancelled the batcher itself at each step. The payments' futures still never ended if that came during the signing or the sending, which is [R62](r62-cancelled-batcher.md).
