# EX11: The export passes over some of libpq's options and variables, and so can connect in the clear, or elsewhere

State: fixed

**Found by** the tester of the export.

**How it showed.** With `PGSSLMINPROTOCOLVERSION=TLSv1.3` the exporter used TLS 1.2. It ignored `PGOPTIONS` and `PGDATABASE`, and wrote to another schema or database. With `?sslmode=verify-full&user=ann@corp` it connected in the clear to the host `corp`.

**Cause.** The driver parsed the URL, by other rules than libpq's, and the exporter picked out the few options and variables that somebody had thought of. D26 and R95 had each added some.

**Fix.** The exporter parses both forms itself (`database/syntax.rs`). One table (`database/options.rs`) has each of libpq's options with its variable, and says whether it is honoured, refused or immaterial. Its 50 names and their variables are exactly those that `PQconndefaults` gives in libpq 18.6. `sslnegotiation=direct` was tried once against that server; CI has only version 15. `~/.postgresql/root.crt` now counts, and `root.crl` is refused.

**Where it differs from libpq on purpose.**

- TLS always checks the certificate and the name. Without an `sslmode` the clear is tried first, and `prefer` in the URL yields to a variable that demands TLS.
- There is no default host, since the folder of the socket is compiled into libpq.
- A URL that can be read in two ways is refused. libpq takes `postgresql://host?user=ann@corp` for the host `corp`.
- Only a refused login ends the search through the hosts. A server that is full or closed does not.

**Test.** `test_the_export_goes_where_the_variables_send_psql` and the five that follow it in `tests/test_export_connections.py`, and seven more cases of `test_a_demand_that_cannot_be_met_is_refused_by_name`.

**Cost.** An exporter that ran with such a variable set by accident now goes where `psql` goes, or refuses to start. `PGSERVICE` is always refused, since a service can name another database. A `/` in a URL's password must be escaped.
