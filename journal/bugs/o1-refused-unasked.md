# O1: a settled payment was reported as refused without having been sent to anybody

State: fixed

**How it showed.** With two of four validators down, a settled payment that was sent again behind new ones was `Refused(no_quorum)`.

**Cause.** Refusals of other envelopes were counted for this one.

**Fix.** That of [R4](r4-refused-but-settled.md), which is the same bug.

**Tests.** `a_settled_envelope_that_waits_in_line_gets_its_result` in Rust and in Python.

**Cost.** That of R4.

**Review.** Both tests fail without the lookup, in Rust and in Python. By reading, no client has a verdict of refusal left, so at worst the reason beside `Unknown` is wrong.
