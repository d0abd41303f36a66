# EX37: Three needless refusals at the start

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** The exporter ended for `channel_binding=require` without an `sslmode`, for `tlsv1.3` in lower case, and when PgBouncer was full.

**Cause.** It tried the clear first, compared values exactly, and knew only PostgreSQL's codes for a full server.

**Fix.** Channel binding demands TLS, values are compared in any case, and a full pooler is waited for. The guide now also says that a pool by session needs all 17.

**Test.** `test_channel_binding_that_is_demanded_is_not_passed_over` and `test_no_older_version_of_tls_is_used_than_was_asked_for` in `tests/test_export_connections.py`. `test_a_pooler_that_is_full_at_the_start_is_waited_for` in `tests/test_export_neighbours.py`.

**Cost.** None.
