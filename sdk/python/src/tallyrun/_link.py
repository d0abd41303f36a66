"""One validator's API."""

import asyncio
import io
import json
import logging
import time
from collections.abc import Mapping
from urllib.parse import urlsplit

import aiohttp

from ._limits import MAX_PROBLEM_BYTES
from .errors import (
    EpochEndedError,
    ForgeryError,
    MalformedError,
    Problem,
    RefusedError,
    TallyrunError,
    UnreachableError,
)

_log = logging.getLogger("tallyrun")

_WAIT_MS = 5_000
"""How long a validator is asked to keep a request before it says how far things have got."""

_BINARY = "application/octet-stream"
_TRANSFER_S = 30
_SILENCE = aiohttp.ClientTimeout(total=3)
_MAX_MESSAGE_CHARS = 300
# An answer is flowing while it grows by so much in each period. At that pace the
# longest page arrives in half a minute.
_STRIDE_BYTES, _STRIDE_MS = 2 << 20, 1_000


class Link:
    def __init__(self, url: str) -> None:
        if not url.startswith(("http://", "https://")):
            raise ValueError(f"{url!r} is not a validator's URL, such as http://127.0.0.1:8640")
        self.url = url.rstrip("/")
        parts = urlsplit(self.url)
        port = parts.port or (443 if parts.scheme == "https" else 80)
        self.address = ((parts.hostname or "").rstrip("."), port, parts.path)
        """The same for all ways to spell the URL."""
        self._flows_until = 0

    def is_flowing(self) -> bool:
        """Whether a long answer is arriving fast enough to be worth waiting for."""
        return clock_ms() < self._flows_until

    async def round_trip_ms(self) -> int | None:
        """The time to open a connection, if one opens within a second."""
        url, loop = urlsplit(self.url), asyncio.get_running_loop()
        port, began = self.address[1], clock_ms()
        try:
            async with asyncio.timeout(1):
                transport, _ = await loop.create_connection(
                    asyncio.Protocol, url.hostname or "", port
                )
        except OSError:
            return None
        transport.close()
        return clock_ms() - began

    async def ping(self, session: aiohttp.ClientSession) -> bool:
        """Whether it answers at all. HTTP/1.1 has no ping, so this asks for an empty answer."""
        try:
            async with session.head(self.url + "/v1/health", timeout=_SILENCE):
                return True
        except (aiohttp.ClientError, OSError):
            return False

    async def request(
        self,
        session: aiohttp.ClientSession,
        path: str,
        query: Mapping[str, int | str],
        headers: Mapping[str, str],
        body: bytes | None,
        max_bytes: int,
        seconds: float | None = None,
    ) -> tuple[bytes, int | None]:
        """Posts ``body`` if there is one, and otherwise gets. A list also states its height."""
        answer = io.BytesIO()
        try:
            async with session.request(
                "GET" if body is None else "POST",
                self.url + path,
                params={**query, "timeout_ms": _WAIT_MS},
                headers={"Accept": _BINARY, "Content-Type": _BINARY, **headers},
                data=body,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(
                    total=seconds or _TRANSFER_S, sock_connect=2, sock_read=_WAIT_MS / 1e3 + 3
                ),
            ) as response:
                limit = max_bytes if response.status == 200 else MAX_PROBLEM_BYTES
                async for chunk in response.content.iter_any():
                    if answer.tell() % _STRIDE_BYTES + len(chunk) >= _STRIDE_BYTES:
                        self._flows_until = clock_ms() + _STRIDE_MS
                    answer.write(chunk)
                    if answer.tell() > limit:
                        raise MalformedError("the answer is too long")
        except (aiohttp.ClientError, OSError) as error:
            raise UnreachableError(str(error) or type(error).__name__) from error
        if response.status == 200:
            stated = response.headers.get("Tallyrun-Height", "")
            is_height = stated.isascii() and stated.isdigit() and len(stated) <= 20
            return answer.getvalue(), int(stated) if is_height else None
        raise RefusedError(_problem(response.status, answer.getvalue()))


def clock_ms() -> int:
    """The time on the policy's clock."""
    return time.monotonic_ns() // 1_000_000


def describe(validator: int, failure: Exception) -> str:
    """Also logs a false or stale answer."""
    if isinstance(failure, EpochEndedError):
        # The validator may only be behind.
        _log.warning("validator %d of the list gave a stale answer: %s", validator, failure)
    elif isinstance(failure, ForgeryError | MalformedError):
        _log.warning("validator %d of the list gave a false answer: %s", validator, failure)
    reason = failure if isinstance(failure, TallyrunError) else _one_line(repr(failure))
    return f"validator {validator} of the list: {reason}"


def _problem(status: int, body: bytes) -> Problem:
    try:
        fields = json.loads(body)
    except (ValueError, RecursionError):
        fields = None
    match fields:
        case {"code": str(code), "message": str(message), "retry_after_ms": int() | None as ms}:
            return Problem(_one_line(code), _one_line(message), None if ms is None else max(ms, 0))
    raise UnreachableError(f"HTTP {status} from something that is not a validator")


def _one_line(text: str) -> str:
    """A validator's words end up in logs and on terminals, where they must not begin a line."""
    return "".join(char if char.isprintable() else " " for char in text[:_MAX_MESSAGE_CHARS])
