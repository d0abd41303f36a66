# EX7: Three refusals of the database that pass end the export

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** crash.
- **Promise:** it waits "for a database that it has reached once"; "It waits out failures … of the database" (`export --help`).
- **Trigger and seen:** status 1 when `lock_timeout` is set and somebody builds an index (55P03); when the database is closed for 5 s (55000); and when the password file follows a new password 5 s late (28P01). Each 2 of 2. **Control:** it goes on.
- **Cause:** database.rs:157-158, and database.rs:23 does not lift `lock_timeout`. **Fix:** lift it, and after a first success wait on classes 28, 3D, 55 and 58 too.

**Test.** [`ex7_passing_refusals.py`](../../tests/known-bugs/ex7_passing_refusals.py), which is expected to fail.
