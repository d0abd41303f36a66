# O12: `Unknown` can give a refusal as its reason although the envelope was taken, and settles

State: fixed

**How it showed.** In [the check from outside](../outside-check.md), a lead took a payment and lost power before it had answered. Two others were starting, and said
`catching_up`. At its deadline the client gave `Unknown` with that refusal, and the payment settled. Python and the command line both do so. The verdict is true, and its reason misleads.
The rule is "P5 a client reported a refusal, yet it committed, with no liar and no other sender", which the check applies to that reason as it did to the verdict `Refused`.

**Cause.** At 732dbe8 a request that failed kept the client from reporting a refusal. After [R22](r22-patience.md) only `pending` or a receipt did
(`taken` in `_delivery.py` and `policy/delivery.rs`), and two cases of the transcript `refusals.txt` pinned that.

**Fix.** After any request that ended in something other than a refusal, a want of room is no longer given as the reason. An impatient caller still hears
`Unknown` in time.

**Test.** `test_no_refusal_is_reported_of_an_envelope_that_a_lost_lead_may_have_taken`, which failed before, and those two cases of the transcript. The check from
outside was not run again for this fix.

**Cost.** A connection that was never made counts as a lost request. So an envelope that met a dead validator in an overload has only `last_failure`, and no `refusal`.
A refusal of the envelope itself by f+1 validators, as for a wrong key, is still given as the reason whoever else may have it ([O11](o11-refused-though-taken.md)).

**Review.** By reading: Rust and Python have the same rule. What was left of it, for an envelope that is never sent, was [O16](o16-refusals-of-other-envelopes.md).
