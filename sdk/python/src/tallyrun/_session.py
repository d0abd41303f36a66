"""Pools of connections in which a liar can leave nothing: no cookies, and no unbounded bytes."""

import asyncio
import ssl
from typing import Any

import aiohttp
from aiohttp.connector import Connection

# Each can have 16 KiB. A validator sends fewer than ten, which leaves the rest to proxies.
_MAX_HEADERS = 64


def open_session(tls: ssl.SSLContext | None, most_per_validator: int = 0) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=_Connector(ssl=tls or True, limit=0, limit_per_host=most_per_validator),
        auto_decompress=False,
        skip_auto_headers=["Accept-Encoding"],
        max_headers=_MAX_HEADERS,
        # A liar could set cookies for the domain that it shares with other validators.
        cookie_jar=aiohttp.DummyCookieJar(),
    )


class _Connector(aiohttp.TCPConnector):
    """The library keeps whatever arrives on an idle connection, without a limit."""

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        connection = await super().connect(*arguments, **options)
        transport, protocol = connection.transport, connection.protocol
        if transport is not None and protocol is not None and not transport.is_closing():
            transport.set_protocol(protocol)
            connection.add_callback(lambda: transport.set_protocol(_Idle(transport, protocol)))
        return connection


class _Idle(asyncio.Protocol):
    """Stands in for the library's protocol between two requests, and hangs up on whoever speaks."""

    def __init__(self, transport: asyncio.Transport, protocol: asyncio.Protocol) -> None:
        self._transport = transport
        self._protocol = protocol

    def data_received(self, data: bytes) -> None:
        self._transport.abort()

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()
