# CL50: a Java outbox floods one signer that holds many keys

State: fixed

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** Of 450 payments under 20 keys, at ten signatures a second, 155 failed after 30 s.

**Cause.** Since CL31's fix a signature gives up its turn after 500 ms, and only each list of keys has a bound.

**Fix.** A signature gives up its turn only if no slow one has arrived for two seconds (`Pace.java`). A signer with a queue keeps delivering, and one that hangs does not.
A bound for each `Signer` object would not do, since a program may make one for each payment. A fixed bound for all would bring CL31 back.

**Test.** `anOutboxDoesNotFloodASlowSignerThatHoldsManyKeys`, in which 273 of 320 waited at the signer before. In the finder's script all 450 were paid.

**Cost.** Other keys wait their turn behind such a burst. Some 64 signatures can be under way, so a signer should make three a second.
