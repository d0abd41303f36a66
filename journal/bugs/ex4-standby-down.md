# EX4: With two hosts, the export stands still while the standby is down

State: fixed

**Found by** the tester of the export.

**How it showed.** While the standby was down, the exporter could not reach a healthy primary that insisted on TLS, or that had none under `prefer`. With the standby up, a restart of the primary ended it.

**Cause.** The driver goes through all hosts and returns the last one's error. The exporter decided by that whether to try the other way.

**Fix.** `database/hosts.rs` goes through the addresses itself. Each gets both tries and its own line of the password file, and the error tells of each host. All 17 connections go to the address that the first has found.

**Test.** `test_each_host_gets_its_own_fallback_and_password` in `tests/test_export_connections.py`.

**Cost.** As in libpq, a refused password now ends the search.
