# R95: the export refused the URLs and passwords that `psql` takes

State: fixed

**How it showed.** `sslmode=verify-full`, `sslrootcert`, `PGPASSWORD` and `PGPASSFILE` failed, and `prefer` never tried TLS.

**Cause.** The driver is not libpq.

**Fix.** The export takes those two options out before the driver parses the rest, and looks for passwords itself. `prefer` and `allow` try the other way if the first is turned down. Unlike libpq it never uses TLS without checking the certificate, and without any mode it tries the clear first, as before.

**Tests.** `tests/test_export_connections.py`, and the fuzzer `database_url`.

**Cost.** With several hosts, all got the password of the first line that named any, until [EX4](ex4-standby-down.md).
