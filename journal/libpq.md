# libpq, or a connection of our own

**The problem.** The export promises to connect as `psql` does, and imitates libpq for that. [EX38](bugs/ex38-self-signed-certificate.md) and [EX52](bugs/ex52-any-named-authority-is-trusted.md) were failures to imitate OpenSSL, and a first fix of each was undone. The project must build with only Rust and a C compiler.

| Option | What we found |
|---|---|
| libpq 19 through `pq-src` 0.3.15, with OpenSSL from `openssl-src` | We ran `cargo check` with only Cargo, the C compiler and its tools on the path. It stops at "Command 'perl' not found", and the build script goes on to call `make` |
| The same with the system's OpenSSL | Not built. It needs that library's headers, and every operator's binary would depend on its version |
| `pq-src` without OpenSSL | Not built. It has no TLS, and so cannot mend either bug |
| `postgres-openssl` under the present driver | It depends on the same `openssl-sys` |
| **rustls, with `x509-parser` for what it leaves out** | Agrees with `psql` on every chain in `tests/test_export_certificates.py` |

No library would have mended [EX51](bugs/ex51-hung-server-behind-a-pooler.md), since libpq too waits for ever on a server that hangs behind a pooler.

**What we wrote.** rustls still judges every certificate of today's kind. We decide which authorities it is given, at each connection, and check the three older kinds that it refuses. Parsing and signatures come from libraries. A chain that rustls accepts depends on our code only through a smaller set of anchors.

**Where it still differs from OpenSSL.** A certificate of an older kind is refused under an authority that constrains names, or with a signature that `ring` lacks. For an intermediate in the user's own file, its root's limits on names and on the length of the path are not applied.
