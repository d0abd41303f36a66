# EX16: A frozen exporter holds up every command of its user

State: fixed

**Found by** the test of EX12's fix.

**How it showed.** An exporter was stopped with SIGSTOP. Its successor under the same user then hung without a word, in 2 of 8 runs.

**Cause.** Commands save the user's memory under a file lock, for which they waited without limit. An exporter saves all the time: it held that lock in 23 of 100 stops, on a busy disk.

**Fix.** A command that has waited 2 s puts its version into a folder beside the file. Every command reads those too, and the next holder of the lock merges them (`crates/cli/src/memory/shared.rs`). To write without the lock would not do: the frozen one would put its older version back when it woke.

**Test.** `test_nor_does_one_that_has_frozen_while_it_saved_the_users_memory` in `tests/test_export_troubles.py`.

**Cost.** One more look into a folder for each save. `epoch --trust` still waits for the lock. Commands of 0.4.0 do not read what was put aside.
