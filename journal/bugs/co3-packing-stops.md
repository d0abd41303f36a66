# CO3: one batch that did not compress stopped all packing

State: fixed

**Who found it.** The tester of the core.

**How it showed.** After one envelope with 50 signatures, a validator sent 1.07 to 1.24 bytes for each byte of repetitive envelopes, against 0.02 before.

**Cause.** A compression that ran out of room left the thread's context amid a frame, and setting its parameters then failed each time.

**Fix.** The context is reset first.

**Test.** `a_frame_that_does_not_shrink_keeps_no_later_one_from_being_packed`.
