# Limits on the API

**The problem.** One client must not starve the rest, and the limits must not become the attack. A
rate per party that is charged by the key named in an envelope lets a stranger spend a broker's whole
allowance with bad signatures. A cap on connections lets whoever holds the most idle sockets lock
everybody out.

**What is charged to whom.** Only what a signature proves is charged to a party: its rate is taken at
the door, after the batched check and only when the envelope enters the lane, so a repeat is free
too. Everything that anybody can do, which is connecting, reading and sending bad signatures, is
charged to the address. Reads are not charged to the party even where they carry its pass, because a
lying validator sees those passes and could replay them at the others.

**Options that were reasoned about and not built.**

| Option | Why not |
|---|---|
| Client certificates for restricted reads | A browser cannot easily present an Ed25519 one, and they end at a proxy |
| A signature on every read | It needs the secret key in the console, and a check for each request where a pass needs one in all. A replayed pass tells a validator nothing that it does not hold |
| A timeout each for the handshake, the head and the answer | HTTP/1 and HTTP/2 need different ones. A single rule covers all: close a connection that has given the validator nothing to do for 30 s |
| Refusing new connections when full | That is the lock-out. The longest idle one gives way instead |

**The cost** is below the noise. The commits just before and at "node: TLS, restricted reads, limits,
OpenAPI and a console", alternately, on a 32-core Xeon that was busy with other work (load about 100):

    tallyrun-lab run scenarios/regional.toml --validators 4 --seconds 15 --seed 1   # and 2, 3

| | API threads, cores | Worst member's p99, ms |
|---|---|---|
| before | 0.186, 0.215, 0.199 | 1048, 1168, 1072 |
| after | 0.211, 0.196, 0.186 | 1080, 1176, 1056 |

Those are the default settings over loopback, which has no limits by address. TLS, read passes and
the limits by address were tested but not timed.

**Two things that we had wrong.** A read that timed out below its `min_height` was a 503, which makes
a client's choice of height look like a failing server; it is now a 409. And the console at first
raised a warning while any validator was passed over as leader. Its test then waited a minute for
"Healthy" after a plain restart: one missed turn costs at least two minutes on the bench, and the
network is none the worse for it. It is now a remark under a green heading.
