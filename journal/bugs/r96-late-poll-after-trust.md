# R96: a client could call itself deceived again just after it had trusted a checkpoint

State: fixed

**How it showed.** `test_a_python_client_recovers_from_a_false_end_without_a_restart` failed once in CI, after Python had begun to call the Rust client. No answer was wrong, and trusting again would have cured it.

**Cause.** A poll listens to its last answers after it has ended. One thread weighed such an answer against the false memory while another replaced that memory, and recorded the dispute after its pairing.
The Rust test of the same case runs on one thread.

**Fix.** A poll that began before a checkpoint was trusted records nothing afterwards.

**Tests.** That test, which meets the race by chance. In a loop it failed 48 of 589 times before, and 0 of 298 after.

**Cost.** None.
