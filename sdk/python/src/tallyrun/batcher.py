"""Gathers transactions into envelopes, which cost a signature each however much they hold."""

import asyncio
import concurrent.futures
import inspect
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Self

from ._codec import encode
from ._signable import Weight, weigh
from .client import DEFAULT_TIMEOUT, Client
from .envelope import MAX_BYTES, MAX_SIGNERS, Entry, Envelope
from .errors import TallyrunError
from .keys import Signer
from .proofs import Certified, Outcome
from .transactions import Transaction
from .verdicts import Unknown, Verdict

_MAX_ENTRIES = 1_200
# What an envelope has for entries beside the most signers, each with a key and a signature.
_MAX_WORK = MAX_BYTES - 100 * MAX_SIGNERS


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


class Batcher:
    """Signs and submits what it has gathered for ``linger`` seconds.

    Envelopes travel side by side, so only transactions in the same one are sure to keep their
    order. ``save`` is called with each envelope before it is sent, and awaited if it is ``async``
    or returns a future. If it fails, nothing is sent. A future has an exception only if nothing was
    sent. Cancelling one, as a timeout around it does, does not stop its transaction.
    """

    def __init__(
        self,
        client: Client,
        keys: Sequence[Signer],
        *,
        linger: float = 0.025,
        timeout: float = DEFAULT_TIMEOUT,
        save: Callable[[Envelope], object] | None = None,
    ) -> None:
        self._client = client
        self._keys = keys
        self._linger = linger
        self._timeout = timeout
        self._save = save
        self._gathered: list[tuple[Entry, asyncio.Future[Batched]]] = []
        self._weight = Weight()
        self._timer: asyncio.TimerHandle | None = None
        self._sending: set[asyncio.Task[None]] = set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        """Waits for the verdict on everything that was added."""
        self.flush()
        await asyncio.gather(*self._sending)

    def add(self, transaction: Transaction, reference: str = "") -> asyncio.Future[Batched]:
        """Raises ``MalformedError`` at once, so that one bad transaction spoils no envelope."""
        entry = Entry(reference, False, transaction)
        self._make_room(weigh(encode(entry)))
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Batched] = loop.create_future()
        self._gathered.append((entry, future))
        if len(self._gathered) == _MAX_ENTRIES:
            self.flush()
        elif self._timer is None:
            self._timer = loop.call_later(self._linger, self.flush)
        return future

    def flush(self) -> None:
        """Sends what has been gathered without waiting for more."""
        if self._timer:
            self._timer.cancel()
        gathered, self._gathered, self._timer = self._gathered, [], None
        self._weight = Weight()
        if gathered:
            task = asyncio.create_task(self._send(gathered))
            self._sending.add(task)
            task.add_done_callback(self._sending.discard)
            # A task that is cancelled may not even have begun.
            unsent = TallyrunError("the batcher was cancelled, so the envelope was not sent")
            task.add_done_callback(lambda _: _fail(gathered, unsent))

    def _make_room(self, weight: Weight) -> None:
        work = self._weight.work + weight.work
        new_keys = self._weight.new_keys + weight.new_keys
        if work <= _MAX_WORK and len(self._keys) + new_keys <= MAX_SIGNERS:
            self._weight = Weight(work, new_keys)
        else:
            self.flush()
            self._weight = weight

    async def _send(self, gathered: list[tuple[Entry, asyncio.Future[Batched]]]) -> None:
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


def _fail(gathered: list[tuple[Entry, asyncio.Future[Batched]]], error: Exception) -> None:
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
