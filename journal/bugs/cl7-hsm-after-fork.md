# CL7: A forked process cannot open a hardware module

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** The parent had opened and closed a signer. With SoftHSM's `library.reset_on_fork`, all four workers got `CKR_CRYPTOKI_NOT_INITIALIZED`.

**Cause.** A module was initialised once for the process, but PKCS#11 has a child do that again.

**Fix.** Each login initialises it. "Already initialised" was forgiven anyway.

**Where else.** All SDKs share this signer. It also mends a module that another part of the process has finalised.

**Test.** `test_a_worker_opens_a_token_that_its_parent_has_opened`.

**Cost.** One call for each login.
