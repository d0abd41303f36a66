# CL4: Closing a Python client during a call makes the program spin

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** A program closed its client while a task was in `while isinstance(await client.submit(e), Unknown)`. It spun for ever, and no timeout fired.

**Cause.** A closed client raised before any `await`, and `submit` made an `Unknown` of that, so it never yielded.

**Fix.** Such an `Unknown` comes after a second, or after the call's timeout if that is shorter.

**Where else.** Rust did the same for another network's envelope, and now waits likewise. A closed client in Java fails its futures, which ends such a loop.

**Test.** `test_a_task_that_submits_again_to_a_closed_client_lets_others_run` and `a_caller_that_repeats_another_networks_envelope_lets_other_tasks_run`.

**Cost.** That second.
