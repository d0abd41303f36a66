# EX50: short readers can starve the export's migration

State: fixed

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** Six sessions read two views in opposite orders, 0.2 s at a time. The migration had no locks after 40 s.

**Cause.** Since EX30's fix it gives its locks back whenever a reader queues behind them.

**First fix.** After 10 s of giving way it insists. It keeps its locks, and waits so that PostgreSQL's check finds the deadlock at the reader, and fails that reader's query.

We believed that somebody must lose. While the migration holds one view, each reader of the other order takes the second and waits for the first, and only its failure frees the second.

| Option | |
|---|---|
| Lock only the views that change | By reasoning: three views and four tables remain, so other readers would do the same |
| A transaction for each relation | A crash would leave half a migration |
| Cancel the readers | The exporter's role seldom may |
| **Insist after 10 s** | The finder's readers: done in 12 s, and 6 queries failed. Three views in all six orders: 26 s, and 30 |

That fix failed readers' queries, and its test allowed it, although the finder's script did not.

**Fix.** After 3 s of giving way, the migration shares each busy relation and has a further session wait to lock it. New readers queue behind that *gate* while they hold nothing. A reader that is halfway through queues there too, but once the migration waits for it, PostgreSQL finds a cycle that it can solve by reordering the queue, and fails nobody. When all have drained, the locks are free. Only an exporter that can get no such sessions still insists.

**Test.** `test_readers_in_opposite_orders_neither_put_a_migration_off_nor_fail` demands again that no query fails, with two views and with three in all six orders.

**Cost.** One session for each busy relation, for some seconds.
