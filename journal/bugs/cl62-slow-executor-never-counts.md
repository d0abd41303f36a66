# CL62: a validator that executes slowly never counted for the present height

State: fixed

**Who found it.** The tester of the fix of LI21, which brought it.

**How it showed.** With one such validator and one out of reach, `waive` timed out in 3 of 3 runs on a healthy chain.

**Cause.** It could not prove the block that it had seen, and nobody asked the others again.

**Fix.** After its patience, the call follows the chain through any validator.

**Test.** `one_that_executes_slowly_counts_once_another_has_proven_what_it_has_seen`. It fails without the fix.
