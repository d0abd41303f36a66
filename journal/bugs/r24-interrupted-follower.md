# R24: After an interrupted wait, Java's `Follower.next` kept the earlier call's time limit

State: fixed

**How it showed.** After `next(15 s)` was interrupted, `next(100 ms)` took 15 s.

**Cause.** The later call waited for the earlier question without a limit.

**Fix.** It waits only for its own time, and asks anew if the earlier question fails sooner.

**Test.** `aWaitAfterAnInterruptedOneHasItsOwnTimeLimit`.

**Cost.** None.

**Review.** The test's steps were run against the earlier `Follower`: after an interrupted wait of 8 s, `next(100 ms)` took 8,003 ms, and it now takes 100 ms.
