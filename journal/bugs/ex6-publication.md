# EX6: A publication of all tables stops the export

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** crash. **Promise:** the guide asks only that nobody write to its tables.
- **Trigger:** `CREATE PUBLICATION … FOR ALL TABLES`, as for change data capture or a logical replica.
- **Seen:** `cannot delete from table "memory" because it does not have a replica identity`, status 1, 6 of 6 starts. **Control:** 0 of 3.
- **Cause:** schema.sql:19 has no key, and memory.rs:21 deletes. **Fix:** give it one in a migration.

**Test.** [`ex6_publication.py`](../../tests/known-bugs/ex6_publication.py), which is expected to fail.
