# O16: `Unknown` can give the refusals of other envelopes as its reason, for one that has settled

State: open

**How it showed.** Once in `laggard`, and once in `standbys --churn --closed` of [the check from outside](outside-check.md), with the seed 910118727. There two of four validators were paused, and Python sent
a settled envelope again with a deadline of a second. It got `Unknown` with the refusal `no_quorum`, although the other two had the result. The verdict is true, and its reason misleads.

**Cause.** It is what [R4](bug-r4-refused-but-settled.md) left of O1. An envelope waits in line while validators refuse others, and `refusal` counts those refusals for it. It is looked up
after 200 ms, but at one validator at a time and for up to 2 s each. We suppose that this one went to a paused validator; the record does not show a client's own requests.

**Why it is open.** No fix has been tried. To count only this envelope's refusals would leave most callers in an overload without a reason, and `refusals.txt` pins the present behaviour.

**Test.** `test_no_refusal_is_reported_of_an_envelope_that_nobody_was_asked_about`, which is expected to fail.

## Known issue

While validators refuse new work, an envelope that has already settled and is sent again with a short deadline can get "not known yet" with their refusal as its reason. Send the same envelope again, or look it up,
and never sign a new one. The test is `test_no_refusal_is_reported_of_an_envelope_that_nobody_was_asked_about`.
