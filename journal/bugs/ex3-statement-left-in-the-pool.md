# EX3: SIGTERM can leave a prepared statement in a pooler's session

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** crash.
- **Promise:** "The exporter leaves no setting or statement in a session."
- **Trigger:** stopping and starting the exporter behind PgBouncer. Roughly one stop in thirteen leaves one.
- **Seen:** statements stayed in 3 of 4 runs. In two of them a later exporter then ended with status 1: `prepared statement "s105" already exists`. **Control** (40 ends by `--until`): none.
- **Cause:** a future that is dropped during the driver's `prepare` never closes its statement, while the dropped transaction's ROLLBACK returns the session to the pool (the `select!` in crates/cli/src/export.rs; also `try_join` in lib.rs:203 and batch.rs:69). Every process counts names from s0. Other users of this driver in the pool can be hit too.
- **Fix:** use unnamed statements (`query_typed`), or close the connection without a ROLLBACK. Let 42P05 pass.

**Test.** [`ex3_statement_left_in_the_pool.py`](../../tests/known-bugs/ex3_statement_left_in_the_pool.py), which is expected to fail.
