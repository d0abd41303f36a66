"""Sends each piece of business once, through the Rust sending engine."""

import asyncio
import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Self

from ._bridge import patience_of
from ._codec import encode
from .client import DEFAULT_TIMEOUT, Client
from .envelope import Entry
from .errors import DeadlineError
from .keys import Signer
from .proofs import Outcome
from .transactions import Transaction

_MOST_WAITING = 16_384


@dataclass(frozen=True)
class Receipt:
    """The certified result of what was sent under one key. ``client.lookup`` has its proof."""

    outcomes: tuple[Outcome, ...]
    created: tuple[int, ...]
    swept: tuple[int, ...]
    envelope: bytes
    height: int
    first_index: int
    is_repeat: bool
    """Whether the key was known to have been sent when this call was taken up. Two copies that
    send it at once can both get ``False``, though it runs once."""


class Outbox:
    """Sends what it is given once for each key, also from two copies or from an empty disk.

    It gathers the calls into turns of the party's ``series``, which needs protocol 3, and records
    those in ``folder``. What the folder lacks is fetched from validators when it is entered.
    ``keys`` sign every turn, and ``timeout`` is for each answer of the network.

    Calls wait unsigned while the network has no room. One raises ``TurnedBackError`` after
    ``patience`` seconds of that, or at once if an overload lasts and it could not be signed within
    ``overload_patience``. Later calls are still sent. By default none is turned back.
    """

    def __init__(
        self,
        folder: str | os.PathLike[str],
        client: Client,
        party: int,
        series: str,
        keys: Sequence[Signer],
        *,
        timeout: float = DEFAULT_TIMEOUT,
        patience: float | None = None,
        overload_patience: float | None = None,
    ) -> None:
        self._bridge = client._bridge
        self._keys = keys
        self._timeout = timeout
        self._opening = {
            "folder": os.fspath(folder),
            "series": {"party": party, "name": series},
            "patience": patience_of(patience, overload_patience),
        }
        self._id = 0
        self._waiting: dict[asyncio.Task[Receipt], None] = {}

    async def __aenter__(self) -> Self:
        self._id = await self._bridge.open_outbox(self._keys, self._timeout, **self._opening)
        return self

    async def __aexit__(self, failure: object, *_: object) -> None:
        """Unless it is left by an exception, it waits until every call has its answer."""
        try:
            while failure is None and self._waiting:
                await asyncio.wait(self._waiting)
        finally:
            for call in self._waiting:
                call.cancel()
            self._bridge.close_outbox(self._id)

    def send(
        self, key: str, entries: Iterable[Entry | Transaction], *, timeout: float | None = None
    ) -> asyncio.Future[Receipt]:
        """Queues the entries behind those of earlier calls, unless the key has been sent before.

        The key is public. Other entries under a used key raise ``MalformedError``. After any other
        error, send the same again. Neither a timeout nor cancelling the future stops the entries.
        """
        whole = tuple(
            entry if isinstance(entry, Entry) else Entry("", False, entry) for entry in entries
        )
        call = asyncio.create_task(self._send(key, encode(whole, tuple[Entry, ...]), timeout))
        self._waiting[call] = None
        call.add_done_callback(self._waiting.pop)
        return asyncio.shield(call)

    async def room(self) -> None:
        """Waits while many calls have no answer. Await it before each, to bound your memory."""
        await asyncio.sleep(0)
        while len(self._waiting) >= _MOST_WAITING:
            await asyncio.wait([next(iter(self._waiting))])

    async def _send(self, key: str, entries: bytes, timeout: float | None) -> Receipt:
        terms = {"outbox": self._id, "key": key, "encoded": entries.hex()}
        verdict = (await self._bridge.run("send", timeout, **terms)).value
        if "certified" not in verdict:
            reason = verdict["unknown"]["last_failure"] or "the outbox keeps trying"
            raise DeadlineError(f"{key!r} has no result yet: {reason}")
        result = verdict["certified"]
        return Receipt(
            outcomes=tuple(map(Outcome, result["outcomes"])),
            created=tuple(map(int, result["created"])),
            swept=tuple(map(int, result["swept"])),
            envelope=bytes.fromhex(result["envelope"]),
            height=int(result["height"]),
            first_index=result["first_index"],
            is_repeat=result["is_repeat"],
        )
