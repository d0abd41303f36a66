# O17: a validator that falls behind an epoch's end refuses an envelope that it has taken

State: fixed

**How it showed.** Once, in `twins -n 7 --churn` of [the check from outside](../outside-check.md), with the seed 910118730. An envelope was sent to two processes. The first kept the request for 2 s,
both answered `catching_up`, and the envelope settled at height 186. That breaks "one that it refused, it does not order". Both were twins, but they run the honest code.

**Cause.** This is from the code and the logs. A validator that learns of an epoch's end far ahead of its execution stops answering again ([O5](o5-false-expiries.md)). The first process learnt of one just as
it refused. `follow` and `review` in `api/envelopes.rs` then give that refusal, also to a submission whose envelope is already in the lane.

**Fix.** A submission whose envelope is in the lane gets `pending` in place of `catching_up`, and one whose envelope has been
executed meanwhile gets `unknown`. Neither says anything of the chain.

**Test.** `a_validator_that_misses_the_end_of_an_epoch_refuses_nothing_that_it_has_taken`, which failed before the fix.

That test failed now and then. The validator that it cut off could still fetch the snapshot of the epoch's end, so it said
`catching_up` only for a moment. With a delay planted before the first question, the test failed at once. The validator's links
are now cut whole, so the state lasts.

**Cost.** None.

**Review.** A reading found that a first form of the fix missed an envelope whose block a snapshot had skipped. A ticket now
remembers that its envelope was ever taken. [O19](o19-unknown-of-what-it-executed.md) came of this fix.

**A second review.** That a ticket remembers this now has a test of the tickets alone, `an_envelope_is_known_to_have_been_taken_after_a_snapshot_has_skipped_its_block`.
