#!/usr/bin/env python3
"""Usage: delay.py PORT TO_PORT ROUND_TRIP_MS

Passes TCP connections on loopback on, late by half of the round trip each way. It has no window
and loses nothing, so it shows what waiting for answers costs, and not what slow start does.
"""

import asyncio
import sys

PORT, TO_PORT, ROUND_TRIP_MS = map(int, sys.argv[1:])


async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    while chunk := await reader.read(1 << 20):
        loop.call_later(ROUND_TRIP_MS / 2000, writer.write, chunk)
    loop.call_later(ROUND_TRIP_MS / 2000, writer.close)


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    answers, questions = await asyncio.open_connection("127.0.0.1", TO_PORT, limit=1 << 20)
    await asyncio.gather(carry(reader, questions), carry(answers, writer), return_exceptions=True)


async def main() -> None:
    server = await asyncio.start_server(serve, "127.0.0.1", PORT)
    await server.serve_forever()


asyncio.run(main())
