# EX8: PgBouncer's `PAUSE` deadlocks with the export, as does a pool of one connection

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** hang. **Promise:** "it can share a pool by transaction with other programs".
- **Trigger:** `PAUSE`, the usual step before a restart or switchover, with a pool of 20.
- **Seen:** it returned after 120 s, which is `query_wait_timeout`. 2 of 2, each at the first try. **Control** (only the other program): 120 pauses, none stuck.
- **Cause:** batch.rs:40-69 keeps one transaction open while it waits for eight that have not begun. This is the root of the known stall with a pool of one, but no size helps.
- **Fix:** roll back and try again if a shard's BEGIN takes some seconds; or let the shards commit before the transaction on `progress` begins.

**Test.** [`ex8_pause.py`](../../tests/known-bugs/ex8_pause.py), which is expected to fail.
