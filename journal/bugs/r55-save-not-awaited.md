# R55: Python's `Batcher` sent envelopes without saving them, if `save` was `async`

State: fixed

**How it showed.** A review gave a batcher an `async def save`, as a program with an asynchronous database would. Each envelope was sent and none was saved, with only Python's warning
of a coroutine that was never awaited. After a crash such a program has no envelope to send again, and would sign its payments a second time.

**Cause.** `save` was called, and what it returned was dropped. Its type said that it must not be `async`, but only a type checker reads that.

**Fix.** What `save` returns is awaited if it can be, and a failure of that sends nothing. No other client takes such a function.

**Test.** `test_a_save_that_must_be_awaited_ends_before_the_envelope_leaves`, which failed before.

**Cost.** None.

**Review.** A thread's future was still dropped, and a cancelled save left its payments waiting: [R58](r58-save-in-a-thread.md). By reading: Python takes no other callback but a signer, whose result it needs.
Rust's `keep_with` cannot be given an `async` function, and Java's outbox does its own saving.
