# S5: Java's `Outbox` refuses the retry of a booking whose date has microseconds

State: open

**Who found it.** The tester of suspected faults. No fix has been tried; what follows is that report.

- **Class:** other broken promise. **Promise:** it repeats the same envelope for a name (N77).
- **Trigger and seen:** with microseconds in the date, the booking is `MATCHED`, and its retry throws "holds other entries than these". **Control:** whole milliseconds.
- **Cause:** in sdk/java, Transaction.java:106 and Outbox.java:161. **Fix:** compare encoded entries.

**Test.** [`s5_java_retry_of_a_book.py`](../../tests/known-bugs/s5_java_retry_of_a_book.py), which is expected to fail.
