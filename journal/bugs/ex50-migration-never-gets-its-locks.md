# EX50: short readers can starve the export's migration

State: open

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** Six sessions read two views in opposite orders, 0.2 s at a time. The migration had no locks after 40 s.

**Cause.** Since EX30's fix it gives its locks back whenever a reader queues behind them.

**Why it is open.** No fix has been tried.

**Test.** [`ex50_migration_never_gets_its_locks.py`](../../tests/known-bugs/ex50_migration_never_gets_its_locks.py), which is expected to fail.
