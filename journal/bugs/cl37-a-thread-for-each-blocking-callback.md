# CL37: Java's `Outbox` takes a thread for each callback that blocks

State: fixed

**Who found it.** The tester of the clients' fixes.

**How it showed.** 3,000 payments were sent again, each with a callback that held a lock for 3 ms. Under a limit of 1,000 threads, futures failed with `OutOfMemoryError`.

**Cause.** The fix of CL8 still completed the caller's future on a pool without a bound.

**Fix.** An outbox completes its futures on a `ForkJoinPool` of 64 threads. A plain pool would deadlock once 64 callbacks waited for further payments, whereas this one replaces a thread that waits for a future.

**Test.** `anOutboxTakesNoThreadForEachCallbackThatBlocks`.

**Cost.** While 64 callbacks block, the outbox's other futures wait. The futures of a plain `Client` still take a thread for each callback that blocks.
