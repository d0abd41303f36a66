# CL50: a Java outbox floods one signer that holds many keys

State: fixed

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** Of 450 payments under 20 keys, at ten signatures a second, 155 failed after 30 s.

**Cause.** Since CL31's fix a signature gives up its turn after 500 ms, and only each list of keys has a bound.

**Attempt, undone.** In 4450c218 a signature gave up its turn only if no slow one had arrived for two seconds: a signer with a queue keeps delivering, and one that hangs does not. All 450 were paid.
But all keys shared that clock, so a healthy signer of 300 ms kept a hung one in its turns. Its 200 payments took 29.7 s instead of 2.9, which is CL31 again.
A bound for each `Signer` object would not do either, since a program may make one for each payment. Nor would a fixed bound for all.

**Fix.** Each list of keys has a window of its own, in `crates/bridge/src/envelope_files.rs`. It begins at one signature, grows with each that comes within two seconds, and shrinks with each that takes longer. So a hung signer is asked once, a healthy one soon for 32 at a time, and keys that share a slow device fall back to about one each.

**Test.** `anOutboxDoesNotFloodOneSlowSignerThatHoldsManyKeys` in Java's `FaultsTest` has the same load.
