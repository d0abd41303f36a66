"""Finds out what became of an envelope, without sending it."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from ._courier import give_up
from ._later_protocol import Undecoded
from ._link import clock_ms, describe
from ._pace import PROMPT_MS, Pace
from ._roster import Roster
from .errors import RefusedError
from .proofs import Certified, ExpiryStatement, Fate
from .verdicts import Expired, Unknown, Verdict
from .verifier import Verifier

# The least time between two rounds.
_PERIOD_S = 1.0
# How long one validator may keep others from being asked.
_TURN_S = 2.0
_TOO_FEW = "some validators state that it has expired, but that takes a quorum"


class Inquest:
    """When an envelope may be called expired. Every statement must have been verified.

    It takes a quorum of one epoch, as a certificate does. f+1 would include an honest validator
    only while their epoch lasts: keys can be stolen after it, unknown to the client.
    """

    def __init__(self) -> None:
        self._statements: dict[tuple[int, int], ExpiryStatement] = {}

    def stated(self, statement: ExpiryStatement) -> None:
        self._statements[statement.epoch, statement.validator] = statement

    def proof(self, latest: int, quorum: int) -> tuple[ExpiryStatement, ...] | None:
        proof = tuple(it for it in self._statements.values() if it.epoch == latest)
        return proof[:quorum] if len(proof) >= quorum else None


class Inquiry:
    """Asks every validator in turn, f+1 at a time, and then again.

    ``ask_fate`` verifies its answer, and so does ``glance``, which asks for a result without
    waiting and never raises. It asks the validator that is named, or else the best. Once
    ``has_expired``, each round waits for its turn at the ``pace``.
    """

    def __init__(
        self,
        verifier: Verifier,
        roster: Roster,
        pace: Pace,
        ask_fate: Callable[[int], Coroutine[Any, Any, Fate]],
        glance: Callable[[int | None], Coroutine[Any, Any, Fate | None]],
        has_expired: Callable[[], bool],
    ) -> None:
        self._verifier = verifier
        self._roster = roster
        self._pace = pace
        self._ask_fate = ask_fate
        self._glance = glance
        self._has_expired = has_expired
        self._inquest = Inquest()
        self._undecoded = Undecoded()
        self._verdict: asyncio.Future[Verdict] = asyncio.get_running_loop().create_future()
        self._willing = set(range(len(roster)))
        """Those that have not refused for good."""
        self._have_stated: set[int] = set()
        self._questions: dict[int, asyncio.Task[None]] = {}
        self._lacks = 0
        """The prompt answers that the open round lacks, if it has had to wait for its turn."""
        self._last_failure: str | None = None

    async def run(self, shared: asyncio.Semaphore, timeout: float) -> Verdict:
        """``shared`` bounds the questions of all a client's inquiries."""
        glance = asyncio.create_task(self._glance_meanwhile())
        rounds = asyncio.create_task(self._keep_asking(shared, glance))
        try:
            await asyncio.wait([self._verdict], timeout=timeout)
            if self._verdict.done():
                return self._verdict.result()
            cause = self._last_failure or "none"
            return Unknown(f"no proof in {timeout} s (last failure: {cause})")
        finally:
            for task in (rounds, glance, *self._questions.values()):
                task.cancel()

    async def _glance_meanwhile(self) -> None:
        """While the chain stands still turns are rare, but a result that exists can be had."""
        await asyncio.sleep(_PERIOD_S)
        await asyncio.gather(self._glance_at_one(), self._canvass())

    async def _glance_at_one(self) -> None:
        async with self._pace.glance:
            await self._glance_at(None)

    async def _canvass(self) -> None:
        """The one validator may deny the result."""
        await self._pace.wait_to_canvass()
        await asyncio.gather(*map(self._glance_at, range(len(self._roster))))

    async def _glance_at(self, validator: int | None) -> None:
        if isinstance(fate := await self._glance(validator), Certified):
            self._conclude(fate)

    async def _keep_asking(self, shared: asyncio.Semaphore, glance: asyncio.Task[None]) -> None:
        while True:
            # Until the expiry validators wait for the envelope, which says nothing of their load.
            is_paced, at_once = self._has_expired(), self._verifier.max_faulty + 1
            async with self._pace.turn() if is_paced else contextlib.nullcontext():
                glance.cancel()
                began_ms = clock_ms()
                self._lacks = min(at_once, len(self._roster)) if is_paced else 0
                # Those that have stated the expiry go last. They may yet tell of a later epoch.
                order = random.sample(list(self._willing), len(self._willing))
                unasked = iter(sorted(order, key=self._have_stated.__contains__))
                await asyncio.gather(*(self._ask_each(unasked, shared) for _ in range(at_once)))
                self._end_round()
                if is_paced and len(self._have_stated) < at_once and not self._verdict.done():
                    self._pace.stalled.set()
            await asyncio.sleep(_PERIOD_S - (clock_ms() - began_ms) / 1e3)

    async def _ask_each(self, validators: Iterator[int], shared: asyncio.Semaphore) -> None:
        for validator in validators:
            async with shared:
                # A question stays open beyond its turn, and the verdict may have come meanwhile.
                is_free = validator in self._willing and validator not in self._questions
                if is_free and not self._verdict.done():
                    question = asyncio.create_task(self._ask(validator))
                    self._questions[validator] = question
                    await asyncio.wait([question], timeout=_TURN_S)

    async def _ask(self, validator: int) -> None:
        due_ms = clock_ms() + self._roster.round_trip_ms(validator) + PROMPT_MS
        try:
            fate = await self._ask_fate(validator)
            if self._lacks and clock_ms() <= due_ms:
                self._lacks = 0 if isinstance(fate, Certified) else self._lacks - 1
                if not self._lacks:
                    self._pace.prompt()
            self._hear(validator, fate)
        except Exception as failure:
            self._last_failure = describe(validator, failure)
            if final := self._undecoded.final(failure):
                self._conclude(await give_up(final))
            if isinstance(failure, RefusedError) and failure.problem.retry_after_ms is None:
                self._willing.discard(validator)
                if not self._willing:
                    self._conclude(Unknown(self._last_failure))
        finally:
            del self._questions[validator]

    def _hear(self, validator: int, fate: Fate) -> None:
        inquest, verifier = self._inquest, self._verifier
        if isinstance(fate, Certified):
            self._conclude(fate)
        elif isinstance(fate, ExpiryStatement):
            inquest.stated(fate)
            self._have_stated.add(validator)
            self._last_failure = _TOO_FEW
            proof = inquest.proof(verifier.record.epoch, verifier.record.quorum)
            if proof and verifier.are_enough(proof):
                self._end_round()
                self._conclude(Expired(proof))

    def _end_round(self) -> None:
        if self._lacks:
            self._pace.slow()
        if len(self._have_stated) > self._verifier.max_faulty:
            self._pace.stalled.clear()
        self._lacks = 0

    def _conclude(self, verdict: Verdict) -> None:
        if not self._verdict.done():
            self._verdict.set_result(verdict)
