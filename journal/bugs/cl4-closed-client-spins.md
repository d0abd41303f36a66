# CL4: Closing a Python client during a call makes the program spin

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** hang, new since 0.3.0.
- **Promise:** on `Unknown`, submit the same envelope again (python.md). A program of 0.3.0 still works.
- **Trigger:** plain use: the program leaves `async with Client(..)` while a task is in `while isinstance(await client.submit(e), Unknown)`.
- **Seen:** `cl4-closed-client-spins.py`, every time: the process spins for ever. No other task runs, so neither a cancellation nor `wait_for` ends it. With the SDK of 0.3.0 the same program exits with 0. **Control:** the task is cancelled first, and it exits.
- **Cause:** `_bridge.py:85` raises before any `await`, and `client.py:304` makes an `Unknown` of that, so `submit` never yields. A parent's used client does the same in a forked child.
- **Fix:** sleep for a second before that `Unknown`, as `give_up` does (`client/src/submit.rs:137`). `if_foreign` (`submit.rs:114`) also answers at once, without yielding, in Rust.

**Test.** [`cl4_closed_client_spins.py`](../../tests/known-bugs/cl4_closed_client_spins.py), which is expected to fail.
