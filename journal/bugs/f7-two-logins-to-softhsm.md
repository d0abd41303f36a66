# F7: a test failed by chance when two processes logged in to SoftHSM at once

State: fixed

**Who found it.** CI.

**How it showed.** In `test_a_worker_opens_a_token_that_its_parent_has_opened`, one of two workers got "there is no token named `broker`".

**Cause.** It lies in SoftHSM. Each login rewrites the token's file, and `strace` shows the order: lock, truncate, unlock, write. A process that reads
in between sees no token, and if that is its first look, it never sees one. Among eight processes at a time, 36 of 1,200 of our signers failed, without a parent that had
opened the token. So did 73 of 1,200 runs of `pkcs11-tool`, which has none of our code.

**Fix.** The test's workers open the token one after another. It is about what a worker inherits, and each still forks from the parent and makes the same calls.
The guide says so for SoftHSM's users.

**What was tried.** A second try after 200 ms mended 18 of the 36. The others need `C_Finalize`, which would end the sessions of every other user of that library in the process.

**Test.** The same one.
