# R56: The length of Python's proof of an expiry was a matter of chance, and a test failed by it

State: fixed

**How it showed.** On a busy machine `test_a_refusal_is_a_reason_and_only_an_expiry_is_a_verdict` once got four statements, where it expects a quorum of three. The verdict was true.

**Cause.** Each answer is weighed in a task of its own. When the last two come together, both tasks make a proof, and the longer one can be handed out.

**Fix.** A proof is the first quorum of statements. The test is as it was. Rust weighs one answer at a time, and stops at the quorum.

**Test.** `test_a_proof_of_expiry_is_a_quorum_however_many_statements_came_together`, which failed before.

**Cost.** None.

**Review.** By reading: statements are kept by epoch and validator, so the first quorum is of different validators, and `are_enough` checks the shortened proof itself. Nothing was found.
A second review looked up 200 expired envelopes at once, among five validators and two observers. Every proof had four statements, of four different validators.
