# CL63: a forked worker repeated a PIN whose refusal came after its time limit

State: fixed

**Who found it.** The tester of the fix of CL56, which brought it.

**How it showed.** Six calls made six refused logins.

**Cause.** The worker began anew after any failure, and so never heard the refusal.

**Fix.** A worker whose first login has timed out does not try again, and needs a new signer. That is so even if the time ran out before the PIN was sent, which it cannot tell.

**Test.** `test_a_worker_does_not_repeat_a_login_whose_answer_it_has_missed`. It fails without the fix.
