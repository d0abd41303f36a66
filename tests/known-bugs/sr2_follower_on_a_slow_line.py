"""A follower on a slow line never gets past large blocks, because validators cut off an answer that is still flowing.

40,000 nets fall due at one instant, which gives five blocks of 1.5 MB. A payment follows them. The Python SDK then follows the chain
from just before that, through a relay that is one line of 2 Mbit/s to all four validators. It asks three at once, so each page takes about
a minute. With --control the validators' `slow_client_ms` is ten minutes in place of the default, and all else is the same.
"""

import asyncio
import contextlib
import os
import socket
import time

import tallyrun
from raw_clients import CONTROL, VENUE, Envelope, Http, Network, book, conclude, now_ms, transfer

BYTES_PER_SECOND = int(float(os.environ.get("MBIT", 2)) * 125_000)
PATIENCE = int(os.environ.get("SECONDS_TO_WAIT", 200))


class Line:
    def __init__(self):
        self.free_at, self.carried, self.cuts = 0, 0, []

    async def relay_to(self, port):
        async def serve(from_client, to_client):
            far = socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)
            # Loopback's large segments would give the validator's socket a buffer of megabytes, which no real line does.
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1_400)
            far.connect(("127.0.0.1", port))
            from_validator, to_validator = await asyncio.open_connection(sock=far, limit=16_384)
            began, got = time.time(), 0

            async def up():
                with contextlib.suppress(OSError):
                    while data := await from_client.read(65_536):
                        to_validator.write(data)

            async def down():
                nonlocal got
                with contextlib.suppress(OSError):
                    while data := await from_validator.read(4_096):
                        self.free_at = (
                            max(self.free_at, time.time() - 0.02) + len(data) / BYTES_PER_SECOND
                        )
                        await asyncio.sleep(self.free_at - time.time())
                        to_client.write(data)
                        self.carried, got = self.carried + len(data), got + len(data)
                self.cuts.append(f"{time.time() - began:.0f} s and {got / 1e6:.1f} MB")

            tasks = [asyncio.create_task(up()), asyncio.create_task(down())]
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for it in tasks:
                it.cancel()
            to_client.close(), to_validator.close()

        for own in range(port + 20, port + 90):
            with contextlib.suppress(OSError):
                await asyncio.start_server(serve, "127.0.0.1", own)
                return f"http://127.0.0.1:{own}"


async def follow(net, height):
    line, began = Line(), time.time()
    urls = [await line.relay_to(port) for port in net.ports]
    async with tallyrun.Client(tallyrun.Genesis.read(net.dir / "genesis.json"), urls) as client:
        try:
            async with asyncio.timeout(PATIENCE):
                async for executed in client.follow(height, timeout=3_600):
                    print(
                        f"the payment at height {executed.height} came after {time.time() - began:.0f} s and {line.carried / 1e6:.1f} MB"
                    )
                    return None
        except TimeoutError:
            print(f"validators closed {len(line.cuts)} connections, after:", ", ".join(line.cuts))
            assert len(line.cuts) >= 3, "the line was too slow to tell"
            return f"the follower has not passed 7.5 MB of blocks after {PATIENCE} s, in which its line carried {line.carried / 1e6:.0f} MB"


def main():
    with Network(settings={"slow_client_ms": 600_000} if CONTROL else {}) as net:
        home, due = Http(net.ports[0]), now_ms() + 6_000
        for k in range(10):
            assert (
                home.submit(
                    Envelope(
                        net.id,
                        [VENUE],
                        [book(100 + a, 5_000 + k, 1, 1, 0, 100, due) for a in range(4_000)],
                    )
                )
                == "certified"
            )
        time.sleep(max(0, due / 1000 - time.time() - 0.5))
        height = home.json("/v1/status")["certified"]
        assert now_ms() < due, "booking was too slow"
        time.sleep(2)
        assert home.submit(Envelope(net.id, [7], [transfer(7, 8)])) == "certified"
        return asyncio.run(follow(net, height))


conclude(main)
