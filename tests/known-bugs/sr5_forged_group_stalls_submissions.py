"""One request of a stranger, who has no key, stops a validator's submissions for seconds.

The stranger sends groups of 256 forged envelopes to /v1/submissions. Each names a member's public key,
and has 128 signatures that are well formed but sign something else. A member at another address pays once
every 100 ms. With --control the stranger sends the same envelopes to /v1/envelopes, 256 at a time.
"""

import os
import time

from nacl.signing import SigningKey

from raw_clients import (
    CONTROL,
    Envelope,
    Http,
    Http2,
    Network,
    background,
    conclude,
    group,
    listed,
    now_ms,
    public,
    signature,
    transfer,
    uv,
)

SECONDS = 40
THREADS = os.environ.get("API_THREADS", "1")


def forgeries_for(network):
    """Each has 128 signatures to check: a member's, and the proofs of 127 new keys."""
    keys = [SigningKey.generate() for _ in range(127)]
    entries = [
        uv(0, 0, 12, 7) + bytes(it.verify_key) + signature(it, os.urandom(32)) for it in keys
    ]
    tail = listed([public(9)]) + listed(entries) + listed([signature(keys[0], os.urandom(32))])
    return [network + uv(now_ms() + 110_000, nonce) + tail for nonce in range(256)]


def main():
    with Network(settings={"threads": THREADS}) as net:
        port, forgeries = net.ports[0], forgeries_for(net.id)
        start = time.time()
        end, payments, healths, refusals = start + SECONDS, [], [], []

        def stranger():
            client = Http2(port, "127.0.0.2")
            while time.time() < end and not client.closed:
                streams = (
                    [client.start("/v1/envelopes", it) for it in forgeries]
                    if CONTROL
                    else [client.start("/v1/submissions", group(forgeries))]
                )
                while not client.ended >= set(streams) and not client.closed and time.time() < end:
                    client.pump(0.2)
                refusals.append(sum(client.bodies[it].count(b"bad_signature") for it in streams))

        def timed(times, source, ask):
            client = Http(port, source)
            while (began := time.time()) < end:
                times.append((ask(client), began - start, time.time() - began))
                time.sleep(0.1)

        threads = [
            background(stranger),
            background(
                timed,
                payments,
                "127.0.0.3",
                lambda it: it.submit(Envelope(net.id, [7], [transfer(7, 8)])),
            ),
            background(timed, healths, "127.0.0.4", lambda it: it.ask("/v1/health")[0]),
        ]
        for thread in threads:
            thread.join()
        assert sum(refusals) and payments, "the stranger was not served"
        print(f"{sum(refusals)} forgeries were refused")
        for name, times in ("payments", payments), ("health checks", healths):
            slow = [f"{took:.1f} s at {at:.0f} s" for _, at, took in times if took > 1]
            print(
                f"{len(times)} {name}: median {sorted(it[2] for it in times)[len(times) // 2]:.3f} s, worst {max(it[2] for it in times):.3f} s, over a second: {slow}"
            )
        worst = max(took for *_, took in payments)
        return worst > 1.5 and f"one stranger made a member's payment wait {worst:.1f} s"


conclude(main)
