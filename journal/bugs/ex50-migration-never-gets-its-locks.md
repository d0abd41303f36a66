# EX50: short readers can starve the export's migration

State: fixed

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** Six sessions read two views in opposite orders, 0.2 s at a time. The migration had no locks after 40 s.

**Cause.** Since EX30's fix it gives its locks back whenever a reader queues behind them.

**Fix.** After 10 s of giving way it insists. It keeps its locks, and waits so that PostgreSQL's check finds the deadlock at the reader, and fails that reader's query.

Somebody must lose. While the migration holds one view, each reader of the other order takes the second and waits for the first, and only its failure frees the second.

| Option | |
|---|---|
| Lock only the views that change | By reasoning: three views and four tables remain, so other readers would do the same |
| A transaction for each relation | A crash would leave half a migration |
| Cancel the readers | The exporter's role seldom may |
| **Insist after 10 s** | The finder's readers: done in 12 s, and 6 queries failed. Three views in all six orders: 26 s, and 30 |

**Test.** `test_readers_in_opposite_orders_cannot_put_a_migration_off_for_ever`. The finder's script also demanded that no query fails. The test allows that for a deadlock, and `test_a_migration_deadlocks_with_no_reader` still forbids it where giving way works.

**Cost.** Those queries, once for each upgrade.
