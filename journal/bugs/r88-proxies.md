# R88: no client could go out through a proxy, and the Rust client failed behind ordinary reverse proxies

State: fixed

**How it showed.** Behind nginx 1.22 with its defaults the command line got `fatal alert: ProtocolVersion`, and with TLS 1.3, `NoApplicationProtocol`. A machine whose only way out was a proxy reached nobody.
Looking for more of the kind found two: a request that met a connection which the proxy had just retired counted against the validator, and a trusted certificate from `openssl req -x509` was refused as `CaUsedAsEndEntity`.

**Cause.** The client supposed that it talks to a validator directly, with TLS 1.3 and HTTP/2.

**Fix.** `TALLYRUN_PROXY`, TLS 1.2, and a pool of HTTP/1.1 connections. Where TLS does not settle the version, requests leave as HTTP/2, and are sent again if the server's first byte shows that it is not.
So a direct connection pays no round trip. A connection that is merely closed brings that change for 250 ms only, or a validator's restart would slow its clients for a minute.
A request that a `GOAWAY` has turned down is sent once more. A server may show one of the trusted certificates itself.

**What lost.** Naming HTTP/2 in the error: Python works behind such proxies, and calls this client. Honouring `HTTPS_PROXY`: programs that work would change their route.

**Tests.** The client's `proxies.rs`.

**Cost.** A liar can make a client use HTTP/1.1, and so hold up to 256 of its sockets. Behind a proxy of HTTP/2, pings prove only the proxy, and the standbys cover a dead validator.
