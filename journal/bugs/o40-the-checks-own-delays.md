# O40: the check from outside blamed a validator for its own delays

State: fixed

This was a fault of the check, as far as the record can show.

**How it showed.** In `mixed -n 7 --churn` of [the check from outside](../outside-check.md), on 5852b83 with the seed 717354749. One submission had no answer after 3.1 s, just after its validator had restarted and an epoch had ended.
The verdict was "P5 a healthy validator left a request without an answer". Earlier runs had the same verdict with the checker 0.8 to 1.0 s late, and no explanation.

**Cause.** The submission asked the validator to wait 1.5 s for a result, and the check allows 1.5 s more. No quorum was up, so the validator had to wait in full. The checker has one thread, and had over a thousand requests a second
to make. Ten of its sleeps of 0.1 s took 4.3 s. A request needs several turns of its loop, and more if it opens a connection, as most do after a restart. Of the requests that began in the same 0.2 s and needed no waiting,
15 at that validator and 9 at another restarted one took 1.5 to 1.7 s. That uses up the allowance. But the judge looked only at the checker's longest single delay, which was 0.9 s, and its limit is 1 s.

The record does not say when that one request was written, so this is an inference. The validator's log has no stall, and it answered other submissions on time.

**The first fix was an excuse.** The checker added up its delays, and over a second made the run inconclusive. So a validator that really left a request unanswered could hide behind a slow checker.

**Fix.** The kernel times each request, from its last byte written to the answer's arrival (`TCP_INFO`), and no load excuses anything. [The check's page](../outside-check.md#the-check-without-excuses) has the rest.

**Tests.** In `tests/test_outside_delays.py` the checker stands still before it writes, before a late answer and after a timely one.
