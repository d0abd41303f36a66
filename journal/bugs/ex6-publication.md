# EX6: A publication of all tables stops the export

State: fixed

**Found by** the tester of the export.

**How it showed.** With `CREATE PUBLICATION … FOR ALL TABLES`, every start ended with `cannot delete from table "memory" because it does not have a replica identity`.

**Cause.** That table has no key. All others whose rows change have one.

**Fix.** `REPLICA IDENTITY FULL`, in the step to format 12.

**Test.** `test_all_tables_may_be_in_a_publication` in `tests/test_export_troubles.py`.

**Cost.** None to speak of.
