"""Decides where an answer is decoded and checked, which for a long one takes seconds."""

import asyncio
import traceback
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

# A longer answer would hold up every deadline on the event loop.
_SHORT_BYTES = 8 << 10
# Longer ones take turns. A thread cannot be cancelled, so liars could otherwise fill many.
_LONG_BYTES = 1 << 20


class Examiner:
    def __init__(self) -> None:
        self._turn = asyncio.Lock()

    def is_busy(self) -> bool:
        """Whether a long answer is being examined."""
        return self._turn.locked()

    async def run(self, check: Callable[[bytes], T], answer: bytes) -> T:
        if len(answer) <= _SHORT_BYTES:
            return check(answer)
        if len(answer) <= _LONG_BYTES:
            return await asyncio.to_thread(check, answer)
        await self._turn.acquire()
        examination = asyncio.get_running_loop().run_in_executor(None, check, answer)
        examination.add_done_callback(self._end_turn)
        return await asyncio.shield(examination)

    def _end_turn(self, examination: asyncio.Future[T]) -> None:
        self._turn.release()
        # Nobody may be waiting for it any more, and a failure's frames hold the answer.
        if not examination.cancelled() and (failure := examination.exception()):
            traceback.clear_frames(failure.__traceback__)
