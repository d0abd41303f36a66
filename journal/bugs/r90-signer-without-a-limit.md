# R90: a signer that hung kept a Java call open for ever

State: fixed

**How it showed.** By looking for waits without a bound. `sign` and `prove` were given the client's timeout and ignored it. A call to a PKCS#11 token holds the key's lock, so each further signature took another thread for good.

**Fix.** Both fail with a `SignerException` after the timeout, or after 30 s if that is longer: programs choose short timeouts for validators, and a cold JVM or a person's touch would miss them. Nobody waits over 30 s for a token's lock.

**Tests.** `a_signer_that_hangs_is_given_up`, in the bridge. The token's lock has none.

**Cost.** The one thread that is inside the token cannot be freed.
