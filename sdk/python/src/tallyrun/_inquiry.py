"""Finds out what became of an envelope, without sending it."""

import asyncio
import random
from collections.abc import Callable, Coroutine
from typing import Any

from ._link import describe
from .errors import RefusedError
from .proofs import Certified, ExpiryStatement, Fate
from .verdicts import Expired, Unknown, Verdict
from .verifier import Verifier

# The least time between two questions to one validator.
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
    """Asks every validator in turn, f+1 at a time. ``ask_fate`` verifies its answer."""

    def __init__(
        self, verifier: Verifier, ask_fate: Callable[[int], Coroutine[Any, Any, Fate]]
    ) -> None:
        self._verifier = verifier
        self._inquest = Inquest()
        self._ask_fate = ask_fate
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
        fate, inquest, verifier = await self._ask_fate(validator), self._inquest, self._verifier
        if not isinstance(fate, ExpiryStatement):
            return fate if isinstance(fate, Certified) else None
        inquest.stated(fate)
        proof = inquest.proof(verifier.record.epoch, verifier.record.quorum)
        if proof and verifier.are_enough(proof):
            return Expired(proof)
        self._last_failure = _TOO_FEW
        return None
