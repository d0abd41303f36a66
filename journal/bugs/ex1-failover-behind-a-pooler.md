# EX1: after a failover behind a pooler, the export's balances are wrong for good

State: fixed

**Found by** the tester of the export.

**How it showed.** The primary crashed while the folds waited for a session of a busy pool, and a standby that was behind took over. `transactions` had every transfer, but `balances` lacked 10,000.00 of them.
A new `export --once` exited with 0, and mended nothing.

**Cause.** A fold took its target from the exporter's memory. A pooler keeps its clients across a failover, so the fold ran on a server that lacked those postings, and recorded them as folded all the same.

**The same mistake elsewhere.**

- A run became visible because its shards had said that they had committed, which they may have done on another server.
- A run checked the height that it followed, but not that height's checkpoint or whose part it was.
- An end of an epoch counted as stored because an earlier transaction had stored it.
- A member's accounts and keys were read in another transaction than the height that they belong to.

**Fix.** Each shard's transaction checks that its server shows the blocks that it builds on. The transaction on `progress` checks the place (`place.rs`), stores the epochs again if they are gone, and
looks for the shards' work before it commits. On any difference the exporter begins again from what the database says.

**Databases that were spoilt.** Once `progress` has passed the false fold, no height gives it away.

| Option | |
|---|---|
| Refuse a fold that is beyond `progress` | It finds the damage only in the seconds before the exporter goes on |
| Compare the balances with the ledger's | A validator proves only its present state, one account at a time |
| Add up all postings at each start | An export that follows 40,000 transactions a second could hardly be restarted |
| **Add them up once, in a migration** | Chosen. The new format also keeps the older exporter from spoiling it again, and `iso` and `entitlements` from reading it unchecked |

A fold beyond `progress` starts that recount too. A database whose shards have written less than is visible is refused.
An exporter of 0.4.0 wiped out that sign at its next start, so rows that it sent to a second server that took writes at the same time are not found.

**Tests.** `tests/test_export_failover.py` has a real PgBouncer change servers at a chosen statement. All seven fail on 0.4.0. The first is `test_no_fold_passes_over_heights_that_a_failover_has_lost`.
A database that the exporter of 0.4.0 had spoilt in that way was corrected too.

**Cost.** Two more small queries for each run. Format 12, from which there is no way back to the exporter of 0.4.0, and whose migration reads every posting once. For a million transfers that took 3.6 s, in one run on four shared cores.
