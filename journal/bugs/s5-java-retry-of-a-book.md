# S5: Java's `Outbox` refuses the retry of a booking whose date has microseconds

State: fixed

**Who found it.** The tester of suspected faults.

**How it showed.** A booking whose date had microseconds, as `Instant.now()` has, was `MATCHED`. Its retry under the same name threw "holds other entries than these".

**Cause.** The outbox compared Java's objects, and those of the saved envelope had lost the microseconds. A number in quotes, or a proof in capitals, differed likewise.

**Fix.** Rust reads the entries as it does for signing, and compares those.

**Where else.** Python and Rust have no outbox.

**Test.** `anOutboxKnowsItsEntriesAgainAlthoughATimeHasMicroseconds`.

**Cost.** None.
