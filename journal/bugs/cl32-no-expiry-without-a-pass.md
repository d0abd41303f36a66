# CL32: Where reads are closed, a client without a pass is not told why it gets no `Expired`

State: fixed

**Who found it.** The tester of the clients' fixes.

**How it showed.** With `readers = "parties"` and no `reader`, an envelope that had expired unsent stayed `Unknown`, with the advice to ask for its fate.

**Cause.** The fix of CL11 supposed that posting an expired envelope brings a statement of expiry. A validator refuses it instead, and that refusal replaced the one that asks for a pass.

**Fix.** The reason is the want of a pass. A statement of expiry is a read, and stays closed to strangers.

**Test.** `test_a_client_without_a_pass_is_told_that_a_proof_of_expiry_takes_one`.

**Cost.** Such a client still needs a `reader` to get `Expired`.
