# CL56: a forked worker's signer never recovered from one failure

State: fixed

**Who found it.** The tester of the clients. It came with the fix of CL33.

**How it showed.** If the token was away at a worker's first signature, each later one raised the same error. Of 40 workers that began together on SoftHSM, 7 or 8 stayed dead.

**Cause.** The process kept whatever had gone wrong with its first login, so as never to repeat a wrong PIN.

**Fix.** It keeps only [a refused PIN](cl57-forks-repeat-a-refused-pin.md). It also keeps [a login that has timed out](cl63-slow-refusal-of-a-pin.md). Java and the command line do not fork.

**What is left.** The workers that begin together on SoftHSM still fail. That library lists its tokens once in each process, and [hides one while another process logs in](f7-two-logins-to-softhsm.md).
To finalise it would end the sessions of all else in the process.

**Test.** `test_a_worker_opens_a_token_that_its_parent_has_opened`, "after a failure". It fails without the fix.
