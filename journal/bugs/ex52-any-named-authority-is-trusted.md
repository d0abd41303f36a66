# EX52: the export trusts named authorities that `psql` refuses

State: fixed

**Found by** the tester of the attempt at [EX38](ex38-self-signed-certificate.md). It is older than that attempt.

**How it shows.** With `verify-full`, the export connects to 3 of 26 servers although `psql` refuses them. The certificate in `sslrootcert` has signed the server's, but it has expired, says that it is no authority, or is an intermediate without its root.

**Cause.** rustls takes each certificate of that file as an anchor of trust, and does not check its dates, its issuer or its right to sign.

**Attempt, undone.** 2f87b019 parsed the file with `x509-cert`, and made only a root an anchor, while its dates held and it might issue. The others went to rustls as possible links of a chain.
It agreed with `psql` on our 15 cases, nine of which had failed. But of a tester's 41 it refused 14 that `psql` and the old code take. Under `prefer`, 12 of those went in the clear, which is worse than this bug.

| What it refused | Why |
|---|---|
| An intermediate beside its root, signed with ECDSA and SHA-512, P-521, Ed448 or PSS with the longest salt | As a link it must be checked, and `ring` lacks these |
| An intermediate with a critical extension about policies | rustls knows none of them |
| A root with a serial of over 21 bytes, a path length over 255, or BER's `TRUE` | `x509-cert` cannot parse it, so it was dropped |
| A root that may issue only by `nsCertType` or Microsoft's purpose SGC | OpenSSL still honours these |

**Fix.** At each connection an authority counts only if it is current, may issue, and is a root or leads to one through others that count. An intermediate stays an anchor, so a signature that `ring` cannot check is no reason to refuse it. `x509-parser` reads the roots that `x509-cert` could not. See [the decision](../libpq.md).

**Test.** `tests/test_export_certificates.py` compares each verdict with that of `psql`. It has each kind in the table above but BER's `TRUE`, which OpenSSL's commands do not write.
