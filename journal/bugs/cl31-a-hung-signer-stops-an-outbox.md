# CL31: One hung signer stops a Java `Outbox`'s payments under all other keys

State: fixed

**Who found it.** The tester of the clients' fixes.

**How it showed.** Behind 40 payments whose signer did not answer, one under a key in memory took 31 s.

**Cause.** Since the fix of CL8, each signature held one of 32 threads, which all keys shared.

**Fix.** Each list of keys has 32 signatures under way at most, and its others wait without a thread. A signature gives up its shared thread after 500 ms. A pool for each key would have brought CL8 back for a burst under many keys.

**Test.** `aSignerThatHangsHoldsUpNoOtherKeyOfAnOutbox`.

**Cost.** Each 32 signatures that hang delay other keys by half a second.
