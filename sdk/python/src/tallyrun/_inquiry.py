"""Finds out what became of an envelope, without sending it."""

import asyncio
import random
from collections.abc import Callable, Coroutine
from typing import Any

from ._link import describe
from .errors import RefusedError
from .proofs import Certified, Checkpoint, ExpiryStatement, Fate
from .verdicts import Expired, Unknown, Verdict
from .verifier import Verifier

# The least time between two questions to one validator.
_PERIOD_S = 1.0
# How long one validator may keep others from being asked.
_TURN_S = 2.0
_UNPROVEN = "validators state an expiry, but no recent certificate shows that their epoch lasts"


class Inquest:
    """When an envelope may be called expired. Everything that it is given must have been verified.

    Statements by f+1 validators include an honest one only while their epoch lasts, since keys can
    be stolen after it. So a quorum must also have certified, in that same epoch, a recent block
    that is later than the expiry.
    """

    def __init__(self, expiry: int, max_age_ms: float) -> None:
        self._expiry = expiry
        self._max_age_ms = max_age_ms
        self._statements: dict[tuple[int, int], ExpiryStatement] = {}
        self._certified = (-1, 0)

    def stated(self, statement: ExpiryStatement) -> None:
        self._statements[statement.epoch, statement.validator] = statement

    def certified(self, epoch: int, time: int) -> None:
        self._certified = max(self._certified, (epoch, time))

    def has_statements(self, latest: int, max_faulty: int) -> bool:
        return len(self._of(latest)) > max_faulty

    def proof(self, latest: int, max_faulty: int, now: int) -> tuple[ExpiryStatement, ...] | None:
        epoch, time = self._certified
        lasts = epoch == latest and time > self._expiry and now - time <= self._max_age_ms
        if lasts and self.has_statements(latest, max_faulty):
            return self._of(latest)[: max_faulty + 1]
        return None

    def _of(self, epoch: int) -> tuple[ExpiryStatement, ...]:
        return tuple(it for it in self._statements.values() if it.epoch == epoch)


class Inquiry:
    """Asks every validator in turn, f+1 at a time. The two questions verify their answers."""

    def __init__(
        self,
        verifier: Verifier,
        inquest: Inquest,
        ask_fate: Callable[[int], Coroutine[Any, Any, Fate]],
        ask_checkpoint: Callable[[int], Coroutine[Any, Any, Checkpoint]],
        now_ms: Callable[[], int],
    ) -> None:
        self._verifier = verifier
        self._inquest = inquest
        self._ask_fate = ask_fate
        self._ask_checkpoint = ask_checkpoint
        self._now_ms = now_ms
        self._turns = asyncio.Semaphore(verifier.max_faulty + 1)
        self._last_failure: str | None = None

    async def run(self, validators: int, shared: asyncio.Semaphore, timeout: float) -> Verdict:
        """``shared`` bounds the questions of all a client's inquiries."""
        order = random.sample(range(validators), validators)
        askers = [asyncio.create_task(self._keep_asking(it, shared)) for it in order]
        try:
            for asker in asyncio.as_completed(askers, timeout=timeout):
                if verdict := await asker:
                    return verdict
            return Unknown(self._last_failure)
        except TimeoutError:
            cause = self._last_failure or "none"
            return Unknown(f"no proof in {timeout} s (last failure: {cause})")
        finally:
            for task in askers:
                task.cancel()

    async def _keep_asking(self, validator: int, shared: asyncio.Semaphore) -> Verdict | None:
        """Gives ``None`` if the validator refuses for good."""
        while True:
            question = None
            try:
                async with self._turns, shared:
                    question = asyncio.create_task(self._hear(validator))
                    await asyncio.wait([question], timeout=_TURN_S)
                if verdict := await question:
                    return verdict
            except Exception as failure:
                self._last_failure = describe(validator, failure)
                if isinstance(failure, RefusedError) and failure.problem.retry_after_ms is None:
                    return None
            finally:
                if question and not question.cancel() and not question.cancelled():
                    # It failed just as the inquiry ended, which is of no interest.
                    question.exception()
            await asyncio.sleep(_PERIOD_S)

    async def _hear(self, validator: int) -> Verdict | None:
        """If the validator's statement makes enough, it is asked for the certificate too."""
        fate, inquest, verifier = await self._ask_fate(validator), self._inquest, self._verifier
        if not isinstance(fate, ExpiryStatement):
            return fate if isinstance(fate, Certified) else None
        inquest.stated(fate)
        if not inquest.has_statements(verifier.record.epoch, verifier.max_faulty):
            return None
        checkpoint = await self._ask_checkpoint(validator)
        inquest.certified(checkpoint.epoch, checkpoint.time)
        proof = inquest.proof(verifier.record.epoch, verifier.max_faulty, self._now_ms())
        if proof and verifier.are_enough(proof):
            return Expired(proof)
        self._last_failure = _UNPROVEN
        return None
