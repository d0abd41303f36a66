"""After an outage, a client sends no new envelope until it has proven the expiry of nearly all its old ones.

Two of four validators are paused. Meanwhile the Python SDK is given 60,000 payments in 24 s, each with a life of 10 s, so all expire.
Then the two go on, and the same client is given a new payment each second. All limits are the defaults, except that loopback is not among
the `shared_addresses`, as no member's address is. With --control the outage is as long, but leaves only 3,000 envelopes.
"""

import asyncio
import collections
import os
import signal
import time
from pathlib import Path

import tallyrun as t
from raw_clients import CONTROL, Network, conclude

ENVELOPES, SECONDS = 3_000 if CONTROL else 60_000, 24


def ticks():
    cores = {f"cpu{it}" for it in os.sched_getaffinity(0)}
    rows = [
        list(map(int, it.split()[1:9]))
        for it in Path("/proc/stat").read_text().splitlines()
        if it.split()[0] in cores
    ]
    return sum(it[3] + it[4] for it in rows), sum(map(sum, rows))


async def outage(net):
    secret, verdicts = t.SecretKey.development(1), collections.Counter()
    async with (
        t.Client.open(net.dir, lifetime=10, reader=secret) as client,
        t.Client.open(net.dir, lifetime=100, reader=secret) as fresh,
    ):

        async def old():
            verdict = await client.submit(
                client.sign([t.Transfer(1, 2, 0, 1)], [secret]), timeout=300
            )
            verdicts[type(verdict).__name__] += 1

        async def new(sender, delay):
            await asyncio.sleep(delay)
            verdict = await sender.submit(
                fresh.sign([t.Transfer(1, 2, 0, 1)], [secret]), timeout=90
            )
            return time.time() - healed if isinstance(verdict, t.Certified) else float("inf")

        await old(), verdicts.clear()
        for number in 2, 3:
            net.processes[number].send_signal(signal.SIGSTOP)
        start, tasks = time.time(), []
        while len(tasks) < ENVELOPES:
            tasks += [
                asyncio.create_task(old())
                for _ in range(
                    int(min(1, (time.time() - start) / SECONDS) * ENVELOPES) - len(tasks)
                )
            ]
            await asyncio.sleep(0.02)
        await asyncio.sleep(11)
        for number in 2, 3:
            net.processes[number].send_signal(signal.SIGCONT)
        healed, before = time.time(), ticks()
        other, probes = (
            asyncio.create_task(new(fresh, 0)),
            [asyncio.create_task(new(client, delay)) for delay in range(60)],
        )
        first = min(
            it.result()
            for it in (await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED))[0]
        )
        idle, total = (a - b for a, b in zip(ticks(), before, strict=False))
        print(
            f"another client in the same process had its result {await other:.1f} s after the healing"
        )
        print(
            f"this client had its first after {first:.1f} s, when its old envelopes stood at {dict(verdicts)}; the cores were {idle / total:.0%} idle"
        )
        for task in tasks + probes:
            task.cancel()
        assert other.result() < 5, "the network itself was slow to return"
        return (
            first > 5
            and f"the client's first new payment settled {first:.1f} s after the network had healed"
        )


def main():
    with Network(settings={} if "SHARED" in os.environ else {"shared_addresses": "[]"}) as net:
        return asyncio.run(outage(net))


conclude(main)
