# EX36: A password file that serves `psql` is passed over

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** "password missing", without `$USER`, or with a comment in Latin-1.

**Cause.** The file was read as UTF-8, and matched against `$USER`, while the login used the account's name.

**Fix.** It is read as bytes, and matched against the name that the driver uses.

**Test.** `test_a_password_file_serves_the_systems_user_in_any_encoding` in `tests/test_export_connections.py`.

**Cost.** None.
