# EX31: With `sslmode=prefer`, a list of revocations turns TLS off

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** With a `~/.postgresql/root.crl`, all 17 connections went in the clear without a word. `psql` and 0.4.0 used TLS.

**Cause.** Under `prefer`, any failure to load the authorities left an empty set, so the handshake failed and the exporter fell back.

**Fix.** That failure is an error by name, as under `require`. It covers a missing or empty `sslrootcert`, with which 0.4.0 too went in the clear.

**Test.** `test_the_users_own_authority_takes_the_place_of_the_systems` and `test_a_demand_that_cannot_be_met_is_refused_by_name` in `tests/test_export_connections.py`.

**Cost.** Whoever names a file that cannot be used must mend that.
