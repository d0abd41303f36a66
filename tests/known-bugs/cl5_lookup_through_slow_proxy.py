"""CL5. `lookup` never gets an answer if a connection takes over 2 s to open.

The proxy in TALLYRUN_PROXY takes 2.5 s for each tunnel, as with a slow name server. A payment
settles through it, the client is idle for 27 s, and then looks that payment up.
--control: the proxy takes 1.5 s.
"""

import asyncio
import os

import sdk_network
from tallyrun import CASH, Certified, Client, SecretKey, Transfer


async def tunnel(reader, writer):
    async def pump(source, sink):
        while data := await source.read(65536):
            sink.write(data)
            await sink.drain()
        sink.close()

    try:
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rsplit(b":", 1)[1])
        await asyncio.sleep(1.5 if sdk_network.CONTROL else 2.5)
        source, sink = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(pump(reader, sink), pump(source, writer))
    except (OSError, EOFError, asyncio.CancelledError):
        writer.close()


async def run(folder):
    port = int(os.environ["TALLYRUN_PORT"]) + 40 if "TALLYRUN_PORT" in os.environ else 0
    server = await asyncio.start_server(tunnel, "127.0.0.1", port)
    os.environ.update(no_proxy="", NO_PROXY="")
    os.environ["TALLYRUN_PROXY"] = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    async with Client.open(folder / "devnet") as client:
        envelope = client.sign([Transfer(100, 101, CASH, 1)], [SecretKey.development(0)])
        assert isinstance(await client.submit(envelope), Certified)
        await asyncio.sleep(27)
        verdicts = [await client.lookup(envelope.id, timeout=15) for _ in range(2)]
        print(*verdicts, sep="\n")
        print("an account can be read:", (await client.account(100, timeout=15)).height)
    if not isinstance(verdicts[-1], Certified):
        return "two lookups of 15 s each did not find a settled payment on a healthy network"


def main():
    with sdk_network.devnet() as folder:
        return asyncio.run(run(folder))


sdk_network.conclude(main)
