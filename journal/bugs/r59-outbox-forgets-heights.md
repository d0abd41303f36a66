# R59: After a restart, a Java program could read a state from before a payment that its outbox had reported

State: fixed

**How it showed.** A review of [R52](r52-false-receipt-holds-up-reads.md) paid through an `Outbox` at height 24, and opened its folder with a new client. That client's `minHeight()` was 0.
So a validator that lags or lies could have shown it the balance from before the payment, if that was within `maxAge`.

**Cause.** Since [R45](r45-outbox-forgets-ends.md) the outbox keeps the client's memory, but it wrote the file only when an epoch had ended.

**Fix.** It also writes it before it hands out a verdict, if the height is new. The heights of other answers are saved with the next verdict, or by the program, as before.

**Test.** `anOutboxThatStartsAgainReadsNothingOlderThanItsResults`, which failed before.

**Cost.** Two more syncs for each new height that an outbox finds when it signs or reports. The process's other Java clients with an outbox wait for those too. We did not measure that.

**Review.** A first one only read the change.
A second found that an outbox which had been closed still handed out results, and saved no height for them. That is [R61](r61-closed-outbox.md).
