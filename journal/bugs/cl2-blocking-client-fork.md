# CL2: An unused `BlockingClient` hangs after a fork

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** hang.
- **Promise:** a forked process can use "those that its parent had not used yet" (python.md#installing, N73), and every call has a `timeout`.
- **Trigger:** plain use: `BlockingClient(Client.open(..))` at import time, and then a fork.
- **Seen:** `cl2-blocking-client-fork.py`: 4 of 4 workers never return from `account(timeout=2)`. **Control:** made after the fork, 0 of 4.
- **Cause:** `blocking.py:28-29` starts the loop's thread in the constructor, and `:140` waits for it without a limit.
- **Fix:** make the loop and its thread at the first call, note the pid, and raise in another process as `bridge/src/threads.rs:48` does. `close` (`:45`) hangs likewise.

**Test.** [`cl2_blocking_client_fork.py`](../../tests/known-bugs/cl2_blocking_client_fork.py), which is expected to fail.
