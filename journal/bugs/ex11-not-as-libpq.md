# EX11: The export passes over some of libpq's options and variables, and so can connect in the clear, or elsewhere

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** other broken promise; mildly security. **Promise:** it "refuses to start if a variable demands a protection that it cannot give".
- **Seen,** each 2 of 2: with `PGSSLMINPROTOCOLVERSION=TLSv1.3` it exports over TLS 1.2, where psql refuses. It ignores `PGOPTIONS` and `PGDATABASE`, so the tables land in another schema or database, with status 0. An `@` in an option, as in `?sslmode=verify-full&user=ann@corp`, makes it connect in the clear to the host after the `@`. **Control:** as psql.
- **Cause:** database/protection.rs:69; database.rs:43; database/options.rs:16 and the driver look for `@` beyond the first slash.
- **Fix:** honour or refuse those, and `PGPORT`, `PGUSER` and `PGTARGETSESSIONATTRS`. Escape an `@` after the first slash.

**Test.** [`ex11_not_as_libpq.py`](../../tests/known-bugs/ex11_not_as_libpq.py), which is expected to fail.
