# EX3: SIGTERM can leave a prepared statement in a pooler's session

State: fixed

**Found by** the tester of the export.

**How it showed.** After a stop behind PgBouncer, a statement stayed in a session of the pool. A later exporter ended with `prepared statement "s105" already exists`.

**Cause.** A future that is dropped while the driver prepares a statement never closes it, and the dropped transaction's `ROLLBACK` gave the session back to the pool.

**Fix.** A transaction that is not committed closes its connection, and sends no `ROLLBACK` (`database/connection.rs`). PgBouncer then discards the session, as after a `kill -9`. Unnamed statements alone would not do, since the driver always names that of a `COPY`. A name that is taken is waited out, which also rids the pool of that session.

**Test.** `test_a_statement_that_is_given_up_while_it_is_prepared_does_not_stay_in_the_pool` and the next in `tests/test_export_troubles.py`.

**Cost.** The server logs a lost connection. Other poolers than PgBouncer were not tried.
