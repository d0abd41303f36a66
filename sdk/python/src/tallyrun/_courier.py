"""Makes the requests that an envelope's ``Delivery`` asks for, and tells it the replies."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from ._delivery import Attempt, Delivery, Reply
from ._link import clock_ms, describe
from .errors import RefusedError, TallyrunError, UnknownEpochError
from .proofs import Certified, Fate, Pending, Receipt
from .verdicts import Refused, Unknown


class Courier:
    """``ask`` makes an attempt's request, and ``check`` decodes and verifies the answer.

    If that is from an unknown epoch, ``learn`` has the validator prove the epoch first.
    """

    def __init__(
        self,
        delivery: Delivery,
        ask: Callable[[Attempt], Coroutine[Any, Any, bytes]],
        check: Callable[[bytes], Awaitable[Fate]],
        learn: Callable[[int], Awaitable[None]],
    ) -> None:
        self._delivery = delivery
        self._ask = ask
        self._check = check
        self._learn = learn
        self._have_proven: set[Attempt] = set()
        self._last_failure: str | None = None
        self.requests: dict[asyncio.Task[bytes], Attempt] = {}
        """Those that are still open. They are the caller's to end."""

    async def run(self) -> Certified | Refused | Unknown:
        delivery = self._delivery
        while not delivery.is_over(now := clock_ms()):
            for attempt in delivery.poll(now):
                self._begin(attempt)
            seconds = (delivery.deadline() - now) / 1e3
            if not self.requests:
                await asyncio.sleep(seconds)
                continue
            done, _ = await asyncio.wait(
                self.requests, timeout=seconds, return_when=asyncio.FIRST_COMPLETED
            )
            for request in done:
                attempt = self.requests.pop(request)
                reply = await self._hear(attempt, request)
                if reply is None:
                    continue
                if isinstance(reply, Certified):
                    delivery.certified(on_clock(reply.proof.checkpoint.time), clock_ms())
                    return reply
                if delivery.replied(attempt, reply, clock_ms()):
                    self._begin(attempt)
        return self.inconclusive()

    def inconclusive(self) -> Refused | Unknown:
        problem = self._delivery.refusal()
        return Refused(problem) if problem else Unknown(self._last_failure)

    def _begin(self, attempt: Attempt) -> None:
        self.requests[asyncio.create_task(self._ask(attempt))] = attempt

    async def _prove(self, attempt: Attempt, request: asyncio.Task[bytes]) -> bytes:
        """A task of its own, so that a validator which is slow to do it holds up no other."""
        await self._learn(attempt.validator)
        return await request

    async def _hear(
        self, attempt: Attempt, request: asyncio.Task[bytes]
    ) -> Certified | Reply | None:
        try:
            fate = await self._check(request.result())
        except TallyrunError as failure:
            if isinstance(failure, UnknownEpochError) and attempt not in self._have_proven:
                self._have_proven.add(attempt)
                self.requests[asyncio.create_task(self._prove(attempt, request))] = attempt
                return None
            self._last_failure = describe(attempt.validator, failure)
            return failure.problem if isinstance(failure, RefusedError) else "failed"
        match fate:
            case Certified():
                return fate
            case Pending():
                return "pending"
            case Receipt():
                return "receipt"
        return "failed"


def on_clock(timestamp: int) -> int:
    """A time since 1970, on the policy's clock."""
    return clock_ms() + timestamp - time.time_ns() // 1_000_000
