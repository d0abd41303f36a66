"""Asks one validator after another, without hanging up on the slow ones, until one concludes."""

import asyncio
import logging
import random
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Generic, TypeVar

from ._link import Link
from .errors import ForgeryError, MalformedError, Problem, RefusedError, TallyrunError

T = TypeVar("T")

_log = logging.getLogger("tallyrun")

_SUSPECT_SLOW_S = 10.0
_SUSPECT_FORGER_S = 600.0
_PAUSE_STEP_S = 0.01
_LONGEST_PAUSE_S = 0.25


class Canvass(Generic[T]):
    """``ask`` returns the conclusion, or ``None`` for an answer that does not settle the matter."""

    def __init__(
        self,
        links: Sequence[Link],
        ask: Callable[[Link], Coroutine[Any, Any, T | None]],
        patience_s: float,
        enough_refusals: int,
    ) -> None:
        self._links = links
        self._ask = ask
        self._patience_s = patience_s
        self._enough_refusals = enough_refusals
        self._open: dict[asyncio.Task[T | None], Link] = {}
        self._asked: Counter[Link] = Counter()
        self._refusals: dict[Link, Problem] = {}
        self._only_refused = True
        self.last_failure: str | None = None

    async def run(self) -> T:
        """Raises ``RefusedError`` once enough have refused for good. The caller sets a deadline."""
        try:
            while True:
                if link := self._choose():
                    self._asked[link] += 1
                    self._open[asyncio.create_task(self._hear(link))] = link
                conclusion = await self._wait(self._patience_s if link else _LONGEST_PAUSE_S)
                if conclusion is not None:
                    return conclusion
                firm = [problem for problem in self._refusals.values() if _is_firm(problem)]
                if len(firm) >= self._enough_refusals:
                    raise RefusedError(_commonest(firm))
                await asyncio.sleep(min(_PAUSE_STEP_S * self._asked.total(), _LONGEST_PAUSE_S))
        finally:
            for task in self._open:
                task.cancel()

    def refusal(self) -> Problem | None:
        """Why, if enough validators refused and none did anything else."""
        refused = len(self._refusals) >= self._enough_refusals
        if refused and self._only_refused and not self._open:
            return _commonest(list(self._refusals.values()))
        return None

    def _choose(self) -> Link | None:
        now = time.monotonic()
        ready = [
            link
            for link in self._links
            if link.rests_until <= now
            and link not in self._open.values()
            and not (link in self._refusals and _is_firm(self._refusals[link]))
        ]
        # Past the first, choosing at random spreads a dead validator's members over the rest.
        return min(
            ready,
            key=lambda link: (
                self._asked[link],
                link.suspect_until > now,
                0 if link is self._links[0] else random.random(),
            ),
            default=None,
        )

    async def _wait(self, seconds: float) -> T | None:
        if not self._open:
            return None
        done, _ = await asyncio.wait(self._open, timeout=seconds, return_when="FIRST_COMPLETED")
        for task in done:
            if (conclusion := task.result()) is not None:
                self._demote_overtaken(self._open[task])
                return conclusion
            del self._open[task]
        return None

    def _demote_overtaken(self, winner: Link) -> None:
        # One that wins only after another was asked may just be reporting that one's work.
        if winner is not list(self._open.values())[-1]:
            winner.suspect(_SUSPECT_SLOW_S)
        for link in self._asked:
            if link is winner:
                return
            link.suspect(_SUSPECT_SLOW_S)

    async def _hear(self, link: Link) -> T | None:
        try:
            conclusion = await self._ask(link)
        except TallyrunError as failure:
            self.last_failure = f"{link.url}: {failure}"
            if isinstance(failure, RefusedError):
                self._refusals[link] = failure.problem
                return None
            if isinstance(failure, ForgeryError | MalformedError):
                _log.warning("%s gave a false answer: %s", link.url, failure)
                link.suspect(_SUSPECT_FORGER_S)
            conclusion = None
        self._only_refused = False
        return conclusion


def _is_firm(problem: Problem) -> bool:
    return problem.retry_after_ms is None


def _commonest(problems: Sequence[Problem]) -> Problem:
    codes = Counter(problem.code for problem in problems)
    return max(problems, key=lambda problem: codes[problem.code])
