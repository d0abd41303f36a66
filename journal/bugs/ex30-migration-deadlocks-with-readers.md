# EX30: A migration deadlocks with plain readers

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** Beside one reader that repeated a query of `obligations`, the migration of 1,100,000 trades was rolled back in five of five tries. With 400,000, a query failed.

**Cause.** The steps locked tables, built indexes, and then locked the views. A reader locks a view and then its tables.

**Fix.** `locks.sql` takes all these locks before the first step. It waits without a limit only for the first, and for any other half of `deadlock_timeout` at a time. If a reader in the way is itself waiting, or stays, it gives all back within a subtransaction, so that the recount is kept, and begins with that relation.

| Option, by reasoning | |
|---|---|
| Lock the views first | A join or a transaction of two queries locks in any order, and `LOCK` on a view goes on to its tables |
| Wait for one, and take the rest with `NOWAIT` | Two busy views would starve it |
| Lock every table | A running exporter of 0.4.0 holds `progress` while it waits for that row, so each try would deadlock |
| **Brief waits, and give way** | Chosen |

**Test.** `test_a_migration_deadlocks_with_no_reader` in `tests/test_export_neighbours.py`.

**Cost.** All views now wait while the indexes are built, and not only those of obligations. Long queries that overlap without a gap on two views can put the migration off.
