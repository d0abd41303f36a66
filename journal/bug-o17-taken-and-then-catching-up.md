# O17: a validator that falls behind an epoch's end refuses an envelope that it has taken

State: open

**How it showed.** Once, in `twins -n 7 --churn` of [the check from outside](outside-check.md), with the seed 910118730. An envelope was sent to two processes. The first kept the request for 2 s,
both answered `catching_up`, and the envelope settled at height 186. That breaks "one that it refused, it does not order". Both were twins, but they run the honest code.

**Cause.** This is from the code and the logs. A validator that learns of an epoch's end far ahead of its execution stops answering again ([O5](bug-o5-false-expiries.md)). The first process learnt of one just as
it refused. `follow` and `review` in `api/envelopes.rs` then give that refusal, also to a submission whose envelope is already in the lane.

**Why it is open.** No fix has been tried. One would let such a request wait, or answer `pending`.

**Test.** There is none yet but that schedule, which shows it only by chance.

## Known issue

A validator that falls behind just as an epoch ends can answer `catching_up` to a submission that it has already taken, and the envelope may then settle. As after any refusal, send the same envelope
again, and never sign a new one. No test in CI shows this yet.
