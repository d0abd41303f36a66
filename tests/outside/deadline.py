"""Times a request by the kernel's record of its socket, so that no delay of the checker's counts for a validator or against it."""
import asyncio, contextlib, contextvars, socket, struct, time
from collections.abc import AsyncIterator
from typing import Any

import aiohttp

TURNS = 12  # of the loop: enough to connect and write, or to read what has arrived
current: contextvars.ContextVar["Watch | None"] = contextvars.ContextVar("watch", default=None)


class Watch:
    def __init__(s, seconds: float, timeout: asyncio.Timeout) -> None:
        s.seconds = seconds
        s.timeout = timeout
        s.loop = asyncio.get_running_loop()
        s.attach(None)
        s.next: asyncio.Handle = s.loop.call_later(seconds, s.look)

    def attach(s, connection: socket.socket | None) -> None:
        s.connection = connection
        s.attached = time.monotonic()
        s.turns = 0

    def ages(s) -> tuple[float, float]:
        """How long ago the request was written, and how long ago anything arrived."""
        most = time.monotonic() - s.attached
        if s.connection is None or s.connection.fileno() < 0:
            return most, most
        sent_ms, _, heard_ms = struct.unpack_from("3I", s.connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56), 44)
        return min(most, sent_ms / 1000), heard_ms / 1000

    def look(s) -> None:
        written, heard = s.ages()
        if written < s.seconds:
            s.turns = 0
            s.next = s.loop.call_later(max(.004, s.seconds - written), s.look)
        elif written - heard <= s.seconds and s.turns < TURNS:
            s.turns += 1
            s.next = s.loop.call_soon(s.look)
        else:
            s.timeout.reschedule(0)


class Connector(aiohttp.TCPConnector):
    async def connect(s, *args: Any, **more: Any) -> aiohttp.connector.Connection:
        connection = await super().connect(*args, **more)
        if (watch := current.get()) and connection.transport:
            watch.attach(connection.transport.get_extra_info("socket"))
        return connection


@contextlib.asynccontextmanager
async def within(seconds: float) -> AsyncIterator[None]:
    """Raises TimeoutError unless the answer to a request through a `Connector` has arrived so long after that was written."""
    async with asyncio.timeout(None) as timeout:
        watch = Watch(seconds, timeout)
        token = current.set(watch)
        try:
            yield
        finally:
            watch.next.cancel()
            current.reset(token)
    if timeout.when() is not None:
        raise TimeoutError
