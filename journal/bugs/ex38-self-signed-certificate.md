# EX38: The export refuses certificates that `psql` takes

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** With `verify-full`, a self-signed certificate that `sslrootcert` names ends it with `CaUsedAsEndEntity`, and one of X.509 version 1 with `UnsupportedCertVersion`. So does 0.4.0. Under `prefer`, any certificate that fails the check leads to the clear.

**Cause.** rustls checks certificates by the rules of the web, which OpenSSL does not.

**What a fix needs.** A verifier of our own, with its checks of names, dates and signatures.

**Attempt, undone.** 5069fdc2 had one, for certificates that are in the authority's file or of version 1. It agreed with `psql` on our 13 cases. Of a tester's 26 servers it took 12 that `psql` refuses, where rustls takes three, which are [EX52](ex52-any-named-authority-is-trusted.md). A needless refusal is the lesser fault.

**Fix.** rustls judges first. Only a certificate that it refuses, and that is of one of those older kinds, gets a second check, which builds on the authorities that EX52's fix leaves. That refuses any chain with a condition that it does not know. See [the decision](../libpq.md).

**Test.** `test_it_takes_the_older_kinds_of_certificate_that_psql_takes`, and beside it 19 chains of those kinds that both must refuse.
