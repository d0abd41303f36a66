# EX34: A second exporter that cannot write stops a sound one

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** Beside a spare whose pooler took ten clients, the database stood still for up to 150 s.

**Cause.** The spare took the turn before it had its connections, and again each second. Only an exporter whose own failure was a lost turn stood by.

**Fix.** All connections come before the turn. After any failure, an exporter stands by if the database has another's turn.

**Test.** `test_a_spare_without_enough_connections_takes_no_turn` in `tests/test_export_neighbours.py`.

**Cost.** Sixteen connections are idle during an opening or a migration.
