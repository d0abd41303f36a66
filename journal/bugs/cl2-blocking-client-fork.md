# CL2: An unused `BlockingClient` hangs after a fork

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** A `BlockingClient` was made before a fork. None of four workers returned from `account(timeout=2)`.

**Cause.** Its constructor started the loop's thread, which a child does not have.

**Fix.** The thread starts at the first call. A child that calls one which its parent had used gets a `RuntimeError`, and its `close` does nothing.

**Where else.** `Client` started its threads late already. But if one could not start, all later calls waited for ever. Now the next call starts it. `BlockingClient` also lacked `blocks` and `survey`.

**Test.** `test_a_worker_can_use_an_unused_blocking_client_and_is_refused_a_used_one` and `test_a_client_works_once_its_threads_can_start`.

**Cost.** None.
