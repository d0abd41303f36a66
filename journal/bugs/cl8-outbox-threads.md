# CL8: Java's `Outbox` takes a thread for each payment

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** crash.
- **Promise:** "do not wait for one before you send the next" (java.md#under-load), and "what became of an envelope is a `Verdict`, never an exception".
- **Trigger:** a burst of 3,000 `outbox.send` in a process that may have 1,000 threads. Without a limit it took 2,155.
- **Seen:** `cl8-outbox-threads.py`: 2,050 and 2,107 of 3,000 failed with `OutOfMemoryError`. With 512 threads 2,675 did, of which 173 had been paid.
- **Control:** with 100 on their way, all 3,000 are certified, on 107 threads.
- **Cause:** `Bridge.java:27` is a pool without a bound, and each send blocks one of its threads in `Outbox.save` (`Outbox.java:184`) or on the memory's file. Once no thread can start, `Bridge.failAll` (`:98`) fails every call in the JVM.
- **Fix:** give each outbox one thread for its files, and complete the caller's future in the pool.

**Test.** [`cl8_outbox_threads.py`](../../tests/known-bugs/cl8_outbox_threads.py), which is expected to fail.
