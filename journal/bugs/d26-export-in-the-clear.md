# D26: With `PGSSLMODE=require` the export connected in the clear

State: fixed

**How it showed.** With that variable set, and a server that takes both kinds, none of the export's 17 connections had TLS.

**Cause.** The driver is not libpq, and reads no variable. The same held for every other demand that an administrator makes in that way.

**Fix.** `database/protection.rs` meets or refuses each. It meets `PGSSLMODE`, `PGREQUIRESSL`, `PGSSLROOTCERT` and `PGCHANNELBINDING`. It refuses to start with
`PGREQUIREAUTH`, `PGREQUIREPEER`, `PGGSSENCMODE=require` or a list of revoked certificates, and with `PGSERVICE` unless the URL decides on TLS itself.

It is stricter than libpq in two ways. `require` and `verify-ca` check the server's name too, as `require` in the URL always did. And `prefer` in the URL yields to the
variable, since the driver cannot tell it from a URL without `sslmode`.

**Tests.** The tests of `tests/test_export_connections.py` that set variables. Twelve of their cases failed before.

**Cost.** An export that ran in the clear under `PGSSLMODE=require` stops if the server's certificate is not from a known authority. `PGSSLROOTCERT` mends that.

**Left.** `verify-full` and `sslrootcert` in the URL, `PGPASSWORD` and `PGPASSFILE` are still errors, and `prefer` never tries TLS. None of them passes in silence for protection.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#d25-and-d26-the-export-behind-a-pooler-and-tls).
