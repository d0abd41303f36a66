"""Gathers transactions into envelopes, which cost a signature each however much they hold."""

import asyncio
import concurrent.futures
import inspect
import itertools
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Self

from ._bridge import patience_of
from ._codec import encode
from .client import DEFAULT_TIMEOUT, Client
from .envelope import Entry, Envelope
from .errors import TallyrunError, TurnedBackError
from .keys import Signer
from .proofs import Certified, Outcome
from .transactions import Transaction
from .verdicts import Unknown, Verdict

_MAX_ENTRIES = 1_200
# While the network has no room, it asks the sending engine again after so many seconds.
_SHORTEST_LOOK, _LONGEST_LOOK = 0.01, 0.1


@dataclass(frozen=True)
class Batched:
    """What became of one transaction. To retry, submit ``envelope``: never add it again."""

    envelope: Envelope
    position: int
    verdict: Verdict

    @property
    def outcome(self) -> Outcome | None:
        """``None`` unless the envelope is certified."""
        verdict = self.verdict
        return verdict.outcomes[self.position] if isinstance(verdict, Certified) else None


_Added = tuple[Entry, asyncio.Future[Batched]]


class Batcher:
    """Signs and submits what it has gathered for ``linger`` seconds.

    Envelopes travel side by side, so only transactions in the same one are sure to keep their
    order. ``save`` is called with each envelope before it is sent, and awaited if it is ``async``
    or returns a future. If it fails, nothing is sent. A future has an exception only if nothing was
    sent. Cancelling one, as a timeout around it does, does not stop its transaction.

    Transactions wait unsigned while the network has no room. ``patience`` and ``overload_patience``
    limit that as they do for an ``Outbox``.
    """

    def __init__(
        self,
        client: Client,
        keys: Sequence[Signer],
        *,
        linger: float = 0.025,
        timeout: float = DEFAULT_TIMEOUT,
        save: Callable[[Envelope], object] | None = None,
        patience: float | None = None,
        overload_patience: float | None = None,
    ) -> None:
        self._client = client
        self._keys = keys
        self._linger = linger
        self._timeout = timeout
        self._save = save
        self._patience = patience_of(patience, overload_patience)
        self._bridge = client._bridge
        self._id = self._bridge.open_batcher(self._patience)
        weakref.finalize(self, self._bridge.release, self._id).atexit = False
        self._numbers = itertools.count(1)
        self._waiting: dict[int, _Added] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._sending: set[asyncio.Task[None]] = set()
        self._exchange: asyncio.Task[None] | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        """Waits for the verdict on everything that was added."""
        try:
            self.flush()
            while self._waiting:
                await asyncio.sleep(_SHORTEST_LOOK)
            await asyncio.gather(*self._sending)
        except asyncio.CancelledError:
            unsent = TallyrunError("the batcher was cancelled, so the transaction was not sent")
            _fail(list(self._waiting.values()), unsent)
            self._waiting.clear()
            for task in self._sending:
                task.cancel()
            await asyncio.gather(*self._sending, return_exceptions=True)
            raise
        finally:
            if self._exchange:
                self._exchange.cancel()
            self._exchange = None

    def add(self, transaction: Transaction, reference: str = "") -> asyncio.Future[Batched]:
        """Raises ``MalformedError`` at once, so that one bad transaction spoils no envelope."""
        entry, number = Entry(reference, False, transaction), next(self._numbers)
        loop = asyncio.get_running_loop()
        self._bridge.gather(self._id, number, encode(entry))
        future: asyncio.Future[Batched] = loop.create_future()
        self._waiting[number] = (entry, future)
        if self._patience and self._keys and self._exchange is None:
            self._exchange = loop.create_task(self._bridge.exchange_shares(self._id, self._keys[0]))
        if number % _MAX_ENTRIES == 0 and len(self._waiting) >= _MAX_ENTRIES:
            self.flush()
        elif self._timer is None:
            self._timer = loop.call_later(self._linger, self.flush)
        return future

    def flush(self) -> None:
        """Sends what has been gathered without waiting for more, as far as the network has room."""
        if self._timer:
            self._timer.cancel()
        self._timer = None
        taken = self._bridge.take_gathered(self._id, _MAX_ENTRIES, len(self._keys))
        for number, reason in taken["turned_back"]:
            _fail(self._pop([number]), TurnedBackError(reason))
        for gathered in filter(None, map(self._pop, taken["envelopes"])):
            self._start(gathered)
        if self._waiting:
            look = max(_SHORTEST_LOOK, min(self._linger, _LONGEST_LOOK))
            self._timer = asyncio.get_running_loop().call_later(look, self.flush)

    def _pop(self, numbers: list[int]) -> list[_Added]:
        """Those of a batcher that was cancelled have their answers, and are never sent."""
        return [self._waiting.pop(number) for number in numbers if number in self._waiting]

    def _start(self, gathered: list[_Added]) -> None:
        task = asyncio.create_task(self._send(gathered))
        self._sending.add(task)
        task.add_done_callback(self._sending.discard)
        # A task that is cancelled may not even have begun.
        unsent = TallyrunError("the batcher was cancelled, so the envelope was not sent")
        task.add_done_callback(lambda _: _fail(gathered, unsent))

    async def _send(self, gathered: list[_Added]) -> None:
        try:
            # A signer may have to wait for a device.
            entries = [entry for entry, _ in gathered]
            envelope = await asyncio.to_thread(self._client.sign, entries, self._keys)
            if self._save is not None:
                await _finish(self._save(envelope))
        except Exception as error:
            _fail(gathered, error)
            return
        verdict: Verdict = Unknown("the batcher was cancelled while the envelope was on its way")
        try:
            verdict = await self._client.submit(envelope, timeout=self._timeout)
        except Exception as error:
            verdict = Unknown(repr(error))
        finally:
            for position, (_, future) in enumerate(gathered):
                if not future.done():
                    future.set_result(Batched(envelope, position, verdict))


def _fail(gathered: list[_Added], error: Exception) -> None:
    for _, future in gathered:
        if not future.done():
            future.set_exception(error)


async def _finish(saving: object) -> None:
    """Waits for what ``save`` has returned, if that is still under way."""
    if isinstance(saving, concurrent.futures.Future):
        saving = asyncio.wrap_future(saving)
    try:
        if inspect.isawaitable(saving):
            await saving
    except asyncio.CancelledError as cancelled:
        # Or those who wait for the transactions would wait for ever.
        raise TallyrunError("saving was cancelled, so the envelope was not sent") from cancelled
