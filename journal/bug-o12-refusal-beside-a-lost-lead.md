# O12: `Unknown` can give a refusal as its reason although the envelope was taken, and settles

State: open

**How it showed.** In [the check from outside](outside-check.md), a lead took a payment and lost power before it had answered. Two others were starting, and said
`catching_up`. At its deadline the client gave `Unknown` with that refusal, and the payment settled. Python and the command line both do so. The verdict is true, and its reason misleads.
The rule is "P5 a client reported a refusal, yet it committed, with no liar and no other sender", which the check applies to that reason as it did to the verdict `Refused`.

**Cause.** At 732dbe8 a request that failed kept the client from reporting a refusal. Since [R22](bug-r22-patience.md) only `pending` or a receipt does
(`taken` in `_delivery.py` and `policy/delivery.rs`), and two cases of the transcript `refusals.txt` pin that.

**Why it is open.** No fix has been tried. One would tell a connection that was never made from a request that was lost, and give no refusal after the second.

**Test.** `test_no_refusal_is_reported_of_an_envelope_that_a_lost_lead_may_have_taken`, which is expected to fail.

## Known issue

If a validator dies just after an envelope has reached it, while others are starting or full, the verdict "not known yet" can name their refusal as its reason, and the envelope
may settle all the same. Treat it like any `Unknown`: send the same envelope again, and never sign a new one.
The test is `test_no_refusal_is_reported_of_an_envelope_that_a_lost_lead_may_have_taken`.
