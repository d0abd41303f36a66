"""One validator's API, and how it has been serving this client."""

import json
import time
from collections.abc import Mapping

import aiohttp

from .errors import MalformedError, Problem, RefusedError, UnreachableError

HOLD_MS = 5_000
"""How long a validator is asked to hold a request before it says how far things have got."""

_BINARY = "application/octet-stream"
_TIMEOUT = aiohttp.ClientTimeout(total=30, sock_connect=2, sock_read=HOLD_MS / 1e3 + 3)
_MAX_ANSWER_BYTES = 32 << 20
# A liar could name any time.
_LONGEST_REST_S = 5.0
_MAX_MESSAGE_CHARS = 300


class Link:
    def __init__(self, url: str) -> None:
        if not url.startswith(("http://", "https://")):
            raise ValueError(f"{url!r} is not a validator's URL, such as http://127.0.0.1:8640")
        self.url = url.rstrip("/")
        self.rests_until = 0.0
        """It is asked nothing before this."""
        self.suspect_until = 0.0
        """It is asked only after the others before this."""

    def suspect(self, seconds: float) -> None:
        self.suspect_until = max(self.suspect_until, time.monotonic() + seconds)

    async def request(
        self,
        session: aiohttp.ClientSession,
        path: str,
        query: Mapping[str, int | str],
        headers: Mapping[str, str],
        body: bytes | None,
    ) -> bytes:
        """Posts ``body`` if there is one, and otherwise gets."""
        answer = bytearray()
        try:
            async with session.request(
                "GET" if body is None else "POST",
                self.url + path,
                params={**query, "timeout_ms": HOLD_MS},
                headers={"Accept": _BINARY, "Content-Type": _BINARY, **headers},
                data=body,
                allow_redirects=False,
                timeout=_TIMEOUT,
            ) as response:
                async for chunk in response.content.iter_any():
                    answer += chunk
                    if len(answer) > _MAX_ANSWER_BYTES:
                        raise MalformedError("the answer is too long")
        except (aiohttp.ClientError, OSError) as error:
            raise UnreachableError(str(error) or type(error).__name__) from error
        if response.status == 200:
            return bytes(answer)
        problem = _problem(response.status, answer)
        if problem.retry_after_ms is not None:
            rest_ms = min(problem.retry_after_ms, _LONGEST_REST_S * 1e3)
            self.rests_until = time.monotonic() + rest_ms / 1e3
        raise RefusedError(problem)


def _problem(status: int, body: bytearray) -> Problem:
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
