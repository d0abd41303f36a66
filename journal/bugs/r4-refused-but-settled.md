# R4: an envelope that had settled was reported as refused

State: fixed

**How it showed.** A settled envelope was sent again while validators had no room, or were starting. The verdict was `Refused`, and the exit status 4, sometimes
without any validator having been asked. O1 is the same bug.

**Cause.** Refusals were counted into a verdict. No counting can make one final: a liar may have kept a copy, an earlier call may have delivered the
envelope, and every reason can cease before the expiry.

**Fix.** `Refused` and the status 4 are gone. A refusal by f+1 validators is the reason given with `Unknown`, as early as before. An envelope that has waited
in the client's line for 200 ms without being sent is looked up once. The lab's members go on submitting an envelope unless all whom it reached have refused it.

**Tests.** `a_settled_envelope_that_waits_in_line_gets_its_result` in Rust and in Python, `more_refusals_than_there_are_liars_give_a_reason_and_no_verdict`,
and the shared transcript `refusals.txt`. The first and the last fail without the lookup.

**Cost.** Callers that name `Refused` no longer compile or import, and scripts must treat 6 as they treated 4. In an overload, each envelope that waits costs one
short request.

**Review.** We read the tests that expected `Refused` or the status 4. Each now asks for the same reason, or for the words of a refusal, with `Unknown`. The simulator's check no longer covers an envelope
that some request may have delivered, as such a refusal is no verdict now.

**A test that changed.** `test_changing_the_governors` expected the status 4, which is gone. It now expects 6, and the refusal's
reason as well.
