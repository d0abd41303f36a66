# CL35: `verify` refuses the first signer's true receipt of a co-signed draft

State: fixed

**Who found it.** The tester of the clients' fixes.

**How it showed.** The buyer finished and sent its copy of a draft, and the seller saved what `sign` printed for its own. `verify` said that it had a false signature. So it did of a half-signed draft's proof of expiry.

**Cause.** The fix of RE12 wanted every signature to hold. But `sign` prints an unfinished draft with zeros for all of them, and so did 0.4.0.

**Fix.** `verify` takes an envelope of several signers whose signatures are all zeros, since that claims none. Any other must be well signed.

**Test.** `test_the_receipt_of_a_draft_verifies_although_another_copy_was_finished`.

**Cost.** Whoever blanks all signatures of a co-signed receipt still has one that verifies. What it proves is true.
