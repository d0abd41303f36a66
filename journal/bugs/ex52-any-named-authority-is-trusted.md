# EX52: the export trusts named authorities that `psql` refuses

State: open

**Found by** the tester of the attempt at [EX38](ex38-self-signed-certificate.md). It is older than that attempt.

**How it shows.** With `verify-full`, the export connects to 3 of 26 servers although `psql` refuses them. The certificate in `sslrootcert` has signed the server's, but it has expired, says that it is no authority, or is an intermediate without its root.

**Cause.** rustls takes each certificate of that file as an anchor of trust, and does not check its dates, its issuer or its right to sign.

**Why it is open.** No fix has been tried. One would check those certificates as the file is read.

**Test,** expected to fail: `test_it_judges_the_named_authority_as_psql_does` in `tests/test_export_certificates.py`.
