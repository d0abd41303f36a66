# R10: Rows of a forged block could stay in the export for good, under a true checkpoint

State: fixed

**How it showed.** A block that retired keys had signed failed in the main database transaction, after the shards had committed. The export then
caught up from honest validators, and had the invented payment in place of the true one.

**Cause.** A shard skipped the heights that it had written already, though no checkpoint tied those rows to the chain.

**Fix.** An exporter that starts deletes all rows above `progress`, and a shard writes only from exactly that height. The deletion runs on the
connection that holds the lock on `progress`. On a shard's connection, an exporter that had lost the lock could delete another's rows.

**Test.** `test_an_export_keeps_no_row_of_a_run_that_never_became_visible`.

**Cost.** An interrupted run is written again. The format is 9, so older databases, which may hold such rows, must be exported anew.

**Review.** We traced two exporters by reading, and ran none. A late shard of one that has lost the lock either commits before the deletion, or moves the shard's height, so that the other starts again and deletes its rows.

**The first reproduction** no longer fits the formats. A copy with the new form of an ending was run at aca8d14, and the bug did
not show.
