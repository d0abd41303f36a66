# EX7: Three refusals of the database that pass end the export

State: fixed

**Found by** the tester of the export.

**How it showed.** The exporter ended with status 1 when `lock_timeout` was set and somebody built an index, when the database was closed for 5 s, and when the password file followed a new password 5 s late.

**Cause.** It waited only for some classes of errors, and did not lift `lock_timeout`.

**Fix.** After a first success it waits out every failure to connect, and in a statement also the classes 28, 3D, 55 and 58. At the start too it waits for a server that says it is full, starting or stopping, which a random run of crashes had found it not to. It lifts `lock_timeout`, and `transaction_timeout` where the server has that.

**Test.** `test_it_waits_out_a_lock_a_closed_database_and_a_refused_login` in `tests/test_export_troubles.py`.

**Cost.** An exporter whose password stays wrong says so every second, and does not end.
