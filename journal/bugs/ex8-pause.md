# EX8: PgBouncer's `PAUSE` deadlocks with the export, as does a pool of one connection

State: fixed

**Found by** the tester of the export.

**How it showed.** `PAUSE` returned only after 120 s, in which no program could use the pool. Behind a pool of one the export stood still for good (U19).

**Cause.** A run locked `progress` first, and kept that transaction open while its eight shards waited for sessions.

**Fix.** The shards commit first, and only then does the transaction on `progress` begin. What the lock did is done by a *turn*: a random number that an exporter writes into the shards when it starts, under the lock on `progress`, where it also discards unfinished rows. A shard is written only in its turn, and a run becomes visible only if all eight are at its height and still in its turn. So no run has rows of two exporters, or of two servers.

An exporter that is displaced stands by while the database moves on (`rivalry.rs`). Its patience doubles with each turn in which it finishes no run, or two exporters would undo each other's slow runs for ever. The opening state is now built before its transaction begins.

| Option, by reasoning | |
|---|---|
| Roll back if a shard gets no session in some seconds | Every `PAUSE` would take that long, and a pool of one would never do |
| Let the shards commit first, and check only their heights | Two exporters divide a run's instructions among the shards differently, and one may have false blocks |
| Begin the last transaction once all shards have their sessions | It needs the turn too, and is still idle while they write, which its own limit of 5 minutes would end at every try |
| **Shards first, with a turn** | Chosen |

**Test.** `test_a_pooler_can_be_paused_just_after_a_run_has_locked_the_height` and the three before it in `tests/test_export_troubles.py`. `test_no_run_is_visible_whose_rows_went_to_another_server` changed servers between the lock and the shards. It now does so between the shards and the lock, with the same assertions.

**Cost.** The small tables are written after the large ones, and no longer beside them. Catching up with 300,000 transfers and `book`s took 5.3 to 6.6 s in four runs, and 5.4 and 5.6 s before, on four shared cores. The rates in the guide were not measured again.
