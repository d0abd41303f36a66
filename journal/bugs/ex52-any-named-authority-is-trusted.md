# EX52: the export trusts named authorities that `psql` refuses

State: fixed

**Found by** the tester of the attempt at [EX38](ex38-self-signed-certificate.md). It is older than that attempt.

**How it showed.** With `verify-full`, the export connected to 3 of 26 servers although `psql` refused them. The certificate in `sslrootcert` has signed the server's, but it has expired, says that it is no authority, or is an intermediate without its root.

**Cause.** rustls takes each certificate of that file as an anchor of trust, and does not check its dates, its issuer or its right to sign.

**Fix.** The file, or the system's bundle, is parsed with `x509-cert`. Only a root is an anchor, while its dates hold, and if its basic constraints, key usage and purposes let it issue a server's certificate.
A self-signed certificate that is no authority vouches only for itself. All others are handed to rustls as possible links of a chain. A file without a valid root is an error.

**Options.** To drop bad certificates once, as the file is read, would need our own check of an intermediate's signature, and would miss a root that expires, or becomes valid, while the exporter runs.
So the anchors are chosen for each connection. Unlike in the attempt at EX38, names, signatures and chains are left to rustls, which gets no anchor that it did not have before.

**What it breaks.** A file with only an intermediate needs its root. Under `prefer`, a server that now fails the check is used in the clear, like any other that fails it.

**What still differs.** rustls does not apply a root's own limit on the length of a chain, nor refuse a root for a critical extension that it does not know.

**Test.** `test_it_judges_the_named_authority_as_psql_does` in `tests/test_export_certificates.py`. Nine of its 15 cases failed before.
