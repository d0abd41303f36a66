# U4: the SDKs sign a linked group that settles by half

State: fixed

**Found by** a reader of the code. The tester who followed up such suspicions showed it in Python.

**How it showed.** A payment that was linked to an instruction gave `settled, pending`. 5,000.00 were gone, and no shares came.

**Cause.** Only a failure undoes a group, and only the command line checked for what may stay pending. Rust and Java lacked the check too.

**Fix.** `check_signable` in the Rust client comes before any key is asked, in all three SDKs and the command line. It has this rule, the validators' parser, and the check for dates in seconds, of which Python had a copy.

The rule changed in two ways as it moved. Both sides of a trade without a date now count as whole, like those with one, since the second settles or fails. And a `cancel` between the two sides, which
leaves the second pending, no longer passes.

**What is not checked.** `sign_as_given`, with which a file that an earlier release has begun is finished, checks only the form. The bare `Envelope::sign` and `Envelope.sign` are for test vectors and forgeries, and know no such rule. [CL12](cl12-cosigning-is-unchecked.md) and [CL13](cl13-again-signs-half-a-close-out.md) are two ways that this fix had missed.

**Tests.** `a_linked_group_that_could_settle_by_half_is_not_signed` in Rust, `test_a_payment_is_not_linked_to_what_may_stay_pending` in Python, and `aPaymentIsNotLinkedToAnInstructionThatMayStayPending` in Java.
`repos_close_outs_and_replacements_are_signed` has what must pass.

**Cost.** An envelope is parsed once more before it is signed. `SignError` has a new variant.
