# EX5: The export never leaves a first host that hangs

State: fixed

**Found by** the tester of the export.

**How it showed.** The primary hung and the standby was promoted. `psql` got there in 3 s, and neither a running exporter nor a new one in 130 s.

**Cause.** The driver's time limit covers only TCP's handshake, which a hung server's kernel still makes. The exporter also overwrote the URL's `connect_timeout`, and never gave up a step.

**Fix.** The limit covers the whole login at each address. While a transaction is older than 10 s, a further connection tries to log in (`database/server.rs`). If that gets no answer, and another host gives a session, the exporter moves. `entitlements` and `iso` fail once their server answers no login.

A time limit on steps was ruled out: a migration or a large block may need any time, and would be given up at every try.

**Test.** `test_a_host_that_hangs_is_left_for_the_next_and_ends_a_reader` in `tests/test_export_troubles.py`.

**Cost.** One more login every 10 s during a long step. A server that hangs behind a pooler is not noticed, since the pooler answers the login.
