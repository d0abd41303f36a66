# CL57: each forked worker tried a refused PIN again

State: fixed

**Who found it.** The tester of the clients. It came with the fix of CL33.

**How it showed.** After a change of PIN, a signer and six of its forks made seven refused logins. A token locks after three to ten.

**Cause.** Each process had its own note of the refusal.

**Fix.** The note is in memory that a signer shares with all its forks. Workers that log in at the same moment can still each try once.

**Test.** `test_a_worker_opens_a_token_that_its_parent_has_opened`, "but never with a refused pin". It fails without the fix.

**Cost.** After a refusal, forks no longer pick up a mended `pin-source`. The program makes a new signer.
