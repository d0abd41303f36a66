# O16: `Unknown` could give the refusals of other envelopes as its reason, for one that had settled

State: fixed

**How it showed.** Once in `laggard`, and once in `standbys --churn --closed` of [the check from outside](../outside-check.md), with the seed 910118727. There two of four validators were paused, and Python sent
a settled envelope again with a deadline of a second. It got `Unknown` with the refusal `no_quorum`, although the other two had the result. The verdict was true, and its reason misled.

**Cause.** It is what [R4](r4-refused-but-settled.md) left of O1. An envelope waits in line while validators refuse others, and `refusal` counted those refusals for it, whether or not
anybody had answered its lookup. We suppose that this one went to a paused validator; the record does not show a client's own requests.

**Fix.** The refusals of others count only once a validator has said that this envelope is new: by answering its lookup with `unknown`, or by refusing it after a search of its chain.
A caller without patience no longer skips that lookup, and waits up to a second for it.

**Tests.** `test_no_refusal_is_reported_of_an_envelope_that_nobody_was_asked_about`, which was the expected failure, and three cases of the shared transcript `refusals.txt`.
Two cases of `window.txt` now have the lookup before their verdict.

**Cost.** In an overload, an envelope whose caller has less than 200 ms of patience now costs a lookup too. A call that ends before the lookup is answered has no `refusal`.
That an envelope is new is one validator's word, so one that lags or lies can still make the reason mislead. It never makes a verdict.

**What lost.** Counting only an envelope's own refusals would leave most callers in an overload without a reason. Asking f+1 validators would take 34 requests for each envelope in line, just when they have no room.

**Review.** Reading Rust and Python side by side found no difference, and no call that the lookup keeps for much more than its second. `refusals.txt` has only gained lines. The cases of `window.txt` end in the same
verdicts at the same times, and the lookup before them is what the fix requires.
