"""How many expired envelopes a client asks about at once.

The Rust SDK's ``policy/pace.rs`` has the reason for each rule and constant.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator

PROMPT_MS = 100
_MOST_ROUNDS = 64
_BACKLOG_PER_ROUND = 32
_CANVASS_PERIOD_S = 0.1


class Pace:
    """Lets rounds take turns. One more may be open after a prompt one, one less after a slow."""

    def __init__(self) -> None:
        self.glance = asyncio.Lock()
        """Held by the one in line that asks for its result meanwhile."""
        self.stalled = asyncio.Event()
        """Set if no more than f validators had stated the expiry when the last round ended."""
        self._canvass = asyncio.Lock()
        self._door = asyncio.Lock()
        self._changed = asyncio.Event()
        self._backlog = self._longest = self._open = self._earned = 0

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        has_begun = False
        self._backlog += 1
        self._longest = max(self._longest, self._backlog)
        self._changed.set()
        try:
            async with self._door:
                while self._open >= self._allowed():
                    self._changed.clear()
                    await self._changed.wait()
                self._open, has_begun = self._open + 1, True
            yield
        finally:
            self._open -= has_begun
            self._backlog -= 1
            if self._backlog == 0:
                self._longest = self._earned = 0
            self._changed.set()

    async def wait_to_canvass(self) -> None:
        """Waits until one in line may ask all validators for its result."""
        async with self._canvass:
            await asyncio.sleep(_CANVASS_PERIOD_S)
            await self.stalled.wait()

    def prompt(self) -> None:
        self._earned += self._allowed() < min(self._backlog, _MOST_ROUNDS)
        self._changed.set()

    def slow(self) -> None:
        self._earned = max(self._earned - 1, 0)

    def _allowed(self) -> int:
        return min(_MOST_ROUNDS, math.ceil(self._longest / _BACKLOG_PER_ROUND) + self._earned)
