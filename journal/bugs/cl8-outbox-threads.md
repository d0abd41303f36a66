# CL8: Java's `Outbox` takes a thread for each payment

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** A burst of 3,000 `outbox.send` took 2,155 threads. Under a limit of 1,000, two thirds of them failed with `OutOfMemoryError`.

**Cause.** Each send blocked a thread of a pool without a bound, while it waited for the outbox's disk.

**Fix.** An outbox signs and saves on 32 threads at most, and has one more for its other files. The caller's future is still completed in the common pool, so a callback that blocks holds up nothing. The same burst now takes 72 threads.
One thread for the files alone would not do: a slow signer would still get a thread for each payment, and envelopes would age between their signature and their turn at the disk.

**Where else.** The other SDKs have no outbox, and take no thread for a call.

**Test.** `anOutboxTakesNoThreadForEachPaymentOfABurst`.

**Cost.** An outbox has at most 32 signatures under way [for each list of keys](cl31-a-hung-signer-stops-an-outbox.md).
