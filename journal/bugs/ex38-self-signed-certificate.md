# EX38: The export refuses certificates that `psql` takes

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** With `verify-full`, a self-signed certificate that `sslrootcert` names ends it with `CaUsedAsEndEntity`, and one of X.509 version 1 with `UnsupportedCertVersion`. So does 0.4.0. Under `prefer`, any certificate that fails the check leads to the clear.

**Cause.** rustls checks certificates by the rules of the web, which OpenSSL does not.

**Fix.** With an authority's file, `verifier.rs` itself checks a certificate that is in that file or of version 1: dates, purposes, signatures, and that each issuer is an authority. All others still go to rustls.
A certificate without alternative names goes by its common name, as in PostgreSQL's manual. Neither that nor version 1 is taken beside an authority with constraints on names, which are not checked here.

**Test.** `tests/test_export_certificates.py` compares it with `psql` on five good and eight bad cases, under TLS 1.2 and 1.3.
