"""Pools of connections in which a liar can leave nothing: no cookies, and no unbounded bytes."""

import asyncio
import ssl
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler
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
    """The library keeps whatever arrives on an idle or an upgraded connection, without a limit."""

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        connection = await super().connect(*arguments, **options)
        transport, protocol = connection.transport, connection.protocol
        if transport is not None and protocol is not None and not transport.is_closing():
            guard = _Guard(transport, protocol)
            transport.set_protocol(guard)
            connection.add_callback(guard.rest)
        return connection


class _Guard(asyncio.Protocol):
    """Stands before the library's protocol, and hangs up on whoever sends more than an answer."""

    def __init__(self, transport: asyncio.Transport, protocol: ResponseHandler) -> None:
        self._transport = transport
        self._protocol = protocol
        self._is_idle = False

    def rest(self) -> None:
        self._is_idle = True

    def data_received(self, data: bytes) -> None:
        if self._is_idle or self._protocol.upgraded:
            self._transport.abort()
        else:
            self._protocol.data_received(data)

    def eof_received(self) -> None:
        self._protocol.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()
