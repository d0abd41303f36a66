"""Has more than a third of the addresses confirm the latest epoch, before any answer is verified.

Whoever has collected a quorum of retired keys can sign anything for a client that has not heard of
their epoch's end. docs/epochs.md has the rule, under "What a client must know".
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Coroutine, Sequence
from itertools import takewhile
from typing import Any

from .epochs import EpochChange
from .errors import DeceivedError, ForgeryError, OtherEndError, TallyrunError
from .verifier import Verifier

_log = logging.getLogger("tallyrun")

_PERIOD_S = 3_600
# A client that is in use renews its confirmation at this age, so that no answer waits for it.
_RENEWAL_S = 1_800
# How long to wait for all but a third, once enough agree. They may have missed an end.
_GRACE_S = 0.5
# The poll ends when no question or answer has wanted it for so long.
_UNWANTED_S = 3
# How long the last answers are listened to. They may show that those who agreed were liars.
_AFTERWARDS_S = 2
_TICK_S, _PAUSE_S = 0.125, 0.5

Page = Sequence[EpochChange]


class Poll:
    """``voices`` has one validator for each address, and ``spawn`` keeps a task until the close."""

    def __init__(
        self,
        verifier: Verifier,
        voices: Sequence[int],
        changes_after: Callable[[int, int], Coroutine[Any, Any, Page]],
        spawn: Callable[[asyncio.Task[None]], None],
    ) -> None:
        self._verifier = verifier
        self._voices = voices
        self.needed = len(voices) // 3 + 1
        self._changes_after = changes_after
        self._spawn = spawn
        self._task: asyncio.Task[None] | None = None
        self._last_wanted = 0.0
        self.start_from(verifier.genesis.epoch)

    def start_from(self, trusted: int) -> None:
        """Forgets what the addresses have said, since a trusted checkpoint began this epoch."""
        if self._task:
            self._task.cancel()
        self._task = None
        self._trusted = trusted
        self._confirmed = (-math.inf, -math.inf)
        """When the last poll began that succeeded, by the steady clock and by the wall's."""
        self._over = -1
        """The latest epoch of which any well-signed end has been shown."""
        self._disputed: int | None = None
        self._lack: str | None = None
        self._has_held = False
        self._concluded = asyncio.Event()

    @property
    def obstacle(self) -> str | None:
        """Why answers are being held or thrown away, if they are."""
        if self._disputed is not None:
            return str(DeceivedError(self._disputed))
        return self._lack if self._has_held and self._age() >= _PERIOD_S else None

    def check(self) -> None:
        if self._disputed is not None:
            raise DeceivedError(self._disputed)

    def keep_confirmed(self) -> bool:
        """Begins a poll if one is due. Returns whether answers may be verified now."""
        self.check()
        if (age := self._age()) >= _RENEWAL_S:
            self._last_wanted = time.monotonic()
            if self._task is None or self._task.done():
                self._concluded = asyncio.Event()
                self._task = asyncio.create_task(self._run())
                self._spawn(self._task)
        return age < _PERIOD_S

    async def confirmed(self) -> None:
        while not self.keep_confirmed():
            self._has_held = True
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1):
                    await self._concluded.wait()

    def _age(self) -> float:
        """One clock can be set back, and the other stops while the machine sleeps."""
        steady, wall = self._confirmed
        return max(time.monotonic() - steady, abs(time.time() - wall))

    async def _run(self) -> None:
        began, tally = (time.monotonic(), time.time()), _Tally(self._verifier.record.epoch)
        asking = [asyncio.create_task(self._keep_asking(voice, tally)) for voice in self._voices]
        try:
            while self._disputed is None and time.monotonic() < self._last_wanted + _UNWANTED_S:
                if self._is_confirmed(tally):
                    self._confirmed, self._has_held = began, False
                    break
                tally.heard.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_TICK_S):
                        await tally.heard.wait()
            tally.is_over, self._task = True, None
            self._concluded.set()
            await asyncio.wait(asking, timeout=_AFTERWARDS_S)
        finally:
            for task in asking:
                task.cancel()

    def _is_confirmed(self, tally: "_Tally") -> bool:
        latest, voices = self._verifier.record.epoch, len(self._voices)
        if tally.latest != latest:
            tally.latest, tally.since = latest, time.monotonic()
            tally.words.clear()
        if self._verifier.is_behind or self._over >= latest:
            self._lack = (
                f"epoch {latest} has ended, but fewer than {self.needed} of the validators' "
                "addresses show how; check that the list is up to date, and that its validators run"
            )
            return False
        agreed = sum(word is True for word in tally.words.values())
        example = next((f" (one: {it})" for it in tally.words.values() if isinstance(it, str)), "")
        self._lack = (
            f"{agreed} of the validators' addresses confirmed the latest epoch, "
            f"and it takes {self.needed}{example}"
        )
        has_listened = len(tally.words) >= voices - (voices - 1) // 3
        return agreed >= self.needed and (
            has_listened or time.monotonic() >= tally.since + _GRACE_S
        )

    async def _keep_asking(self, voice: int, tally: "_Tally") -> None:
        while not tally.is_over:
            latest = self._verifier.record.epoch
            word: bool | str
            try:
                word = await self._ask(voice, latest, tally)
            except TallyrunError as failure:
                word = str(failure)
            # It may have been this answer that moved the client on.
            self._is_confirmed(tally)
            if tally.latest == latest:
                tally.words[voice] = word
            tally.heard.set()
            due = time.monotonic() + _PAUSE_S
            while tally.latest == latest and not tally.is_over and time.monotonic() < due:
                await asyncio.sleep(_TICK_S / 5)

    async def _ask(self, voice: int, latest: int, tally: "_Tally") -> bool:
        """Whether that epoch began there as is remembered here, and has not ended."""
        ends = [change.certificate.checkpoint for change in self._verifier.changes]
        # An address has nothing to say about an invented epoch either, so it must show the start.
        if latest > self._trusted and ends[-1].id not in tally.ends.get(voice, ()):
            earlier = await self._changes_after(voice, latest - 1)
            if not earlier or earlier[0].certificate.checkpoint != ends[-1]:
                epoch, known = self._trusted, set(ends)
                while epoch < latest and (page := await self._changes_after(voice, epoch)):
                    if others := [it for it in page if it.certificate.checkpoint not in known]:
                        await self._weigh(voice, others[:1], tally)
                        break
                    epoch += len(page)
                return False
        if page := await self._changes_after(voice, latest):
            await self._weigh(voice, page, tally)
        return not page

    async def _weigh(self, voice: int, page: Page, tally: "_Tally") -> None:
        """Takes the ends that enough have shown. Any other only shows that its epoch is over."""

        def is_agreed(change: EpochChange) -> bool:
            end = change.certificate.checkpoint.id
            return sum(end in ends for ends in tally.ends.values()) >= self.needed

        tally.ends[voice] = {change.certificate.checkpoint.id for change in page}
        agreed, verifier = list(takewhile(is_agreed, page)), self._verifier
        for change in agreed:
            try:
                await asyncio.to_thread(verifier.follow, [change])
            except OtherEndError:
                if (epoch := change.certificate.checkpoint.epoch) >= self._trusted:
                    verifier._check_any_end(change.certificate)
                    _log.error("%s", DeceivedError(epoch))
                    self._disputed = epoch
                raise
        for change in page[len(agreed) :][:1]:
            if self._over < change.certificate.checkpoint.epoch == verifier.record.epoch:
                with contextlib.suppress(ForgeryError):
                    verifier._check_any_end(change.certificate)
                    self._over = change.certificate.checkpoint.epoch


class _Tally:
    def __init__(self, latest: int) -> None:
        self.latest = latest
        self.since = time.monotonic()
        self.words: dict[int, bool | str] = {}
        """Whether each voice confirms that epoch, or else why it has not said."""
        self.ends: dict[int, set[bytes]] = {}
        """The ids of the ends that each has shown last."""
        self.heard = asyncio.Event()
        self.is_over = False
