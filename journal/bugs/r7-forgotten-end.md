# R7: A command that had verified the end of an epoch forgot it, and the next one paid a row twice

State: fixed

**How it showed.** One command saw an epoch's closing checkpoint while the proof of the next epoch was withheld. The next command believed
statements of expiry by the retired keys, and signed a settled payment again.

**Cause.** An end without its successor was kept only in memory.

**Fix.** [One value](../readers-memory.md) holds the ends and the height, and every reader saves it whole. A review of that work found a hole: a command that
failed to save an end printed a warning and went on. It now stops with status 6 ([R9](r9-forgotten-height.md)).

**Tests.** `test_an_end_without_the_next_epoch_is_remembered_across_a_restart` for Rust, Python, Java and the command line,
`test_a_command_that_is_killed_has_remembered_the_end_that_it_saw`, `test_an_exporter_stores_an_end_although_no_blocks_follow` and
`test_a_command_prints_nothing_that_it_cannot_remember`.

**Cost.** The saved form changed. Python and Java programs still choose when to save, and one that is killed forgets what it has learnt since.

**Review.** Java's outbox still paid twice after a restart, which is now mended ([R45](r45-outbox-forgets-ends.md)).
