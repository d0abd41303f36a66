# EX14: The migration of an export takes `statement_page` from its readers

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** other broken promise (#upgrading names no such step).
- **Seen:** a role with SELECT on all of 0.3.0's tables gets "permission denied for table leg_postings". 3 of 3. **Control** (a new database): it works.
- **Cause:** views.sql:136 reads a new table with the caller's rights. **Fix:** read it through a view that readers have, or copy the grants and say so.

**Test.** [`ex14_readers_after_the_migration.py`](../../tests/known-bugs/ex14_readers_after_the_migration.py), which is expected to fail.
