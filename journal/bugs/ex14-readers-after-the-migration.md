# EX14: The migration of an export takes `statement_page` from its readers

State: fixed

**Found by** the tester of the export.

**How it showed.** A role with SELECT on all of 0.3.0's tables got "permission denied for table leg_postings" from `statement_page`.

**Cause.** The function reads that new table with its caller's rights.

**Fix.** The step to format 12 grants the table to whoever may read `postings`, which shows the same rows. That also mends databases that 0.4.0 has migrated.

**Test.** `tests/test_export_migration.py`. The real exporters of 0.3.0 and 0.4.0 write a database, whose migration is killed at three places. It then equals a new export in 20 relations, and its reader still gets a page.

**Cost.** Those readers can also see which obligation each such posting belongs to.
