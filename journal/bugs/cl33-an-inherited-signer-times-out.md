# CL33: After a fork, an inherited `Pkcs11Signer` only times out

State: fixed

**Who found it.** The tester of the clients' fixes.

**How it showed.** A server made a signer, and a client with it as the reader, and forked. Each signature in the worker failed after 20 s.

**Cause.** The token's thread starts when the signer is opened, and does not survive a fork.

**Fix.** Python's signer has a session for each process, which a worker opens when it first signs. It tries once, since a token locks after a few wrong PINs.

**Test.** `test_a_worker_opens_a_token_that_its_parent_has_opened[inherited]`.

**Cost.** The signer keeps its URI, with any PIN in it, until it is closed.
