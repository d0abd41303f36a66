"""The way to one Rust client, whose side of it is ``crates/bridge``.

A request is answered at once. What comes later is an event, addressed to a numbered listener. A
thread collects the events without the GIL, and hands them to the event loops that wait for them.
"""

import asyncio
import contextlib
import itertools
import json
import logging
import queue
import threading
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any, NamedTuple

from . import _native
from .errors import (
    DeadlineError,
    DeceivedError,
    LaterProtocolError,
    MalformedError,
    Problem,
    RefusedError,
    SignerError,
    TallyrunError,
    TurnedBackError,
)
from .keys import Signer, checked_signature

_log = logging.getLogger("tallyrun")

_CLIENT, _FORGERIES, _READER, _FIRST_FREE = range(1, 5)
_FOR_EVER_MS = 2**53
_NOTHING = b'{"Ok":null}'
_CLOSED = b'{"Err":{"kind":"closed","message":"the client is closed"}}'
_STAMP = json.dumps({"memory_stamp": {"client": _CLIENT}})

_Outcome = tuple[bytes, bytes]
_Waiter = asyncio.Future[_Outcome]


class Answer(NamedTuple):
    value: Any
    data: bytes


class Bridge:
    def __init__(self, reader: Signer | None, **settings: object) -> None:
        self._native = _native.Bridge()
        self._ids = itertools.count(_FIRST_FREE)
        self._waiters: dict[int, _Waiter] = {}
        self._wishes: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
        self._lent: dict[int, dict[int, Signer]] = {}
        self._starting = threading.Lock()
        self._unstarted: list[Callable[[], None]] = [self._collect_events]
        settings["forgeries"] = _FORGERIES
        if reader is not None:
            settings["reader"] = {"listener": _READER, "key": reader.public.hex()}
            self._unstarted.insert(0, lambda: self._sign_passes(reader))
        self._request_slowly("open_client", id=_CLIENT, settings=settings)

    def close(self) -> None:
        self._native.close()

    def memory_stamp(self) -> bytes:
        """It is left as it came, since it is mostly only compared with the last."""
        return self._native.call(_STAMP)

    def memory(self) -> bytes:
        return bytes.fromhex(self._request("memory", client=_CLIENT))

    def recall(self, memory: bytes) -> None:
        self._request_slowly("recall", client=_CLIENT, memory=memory.hex())

    async def run(self, name: str, timeout: float | None, /, **fields: object) -> Answer:
        """Cancelling it ends the operation."""
        id_, waiter = next(self._ids), asyncio.get_running_loop().create_future()
        # Threads start this late so that a process can fork with a client that it has not used.
        if self._unstarted:
            self._start_threads()
        self._waiters[id_] = waiter
        try:
            terms = {"within_ms": milliseconds(timeout), "operation": {name: fields}}
            self._request("start", id=id_, client=_CLIENT, **terms)
            result, data = await waiter
        finally:
            del self._waiters[id_]
            self._request("release", id=id_)
        return Answer(unwrap(result), data)

    @contextlib.contextmanager
    def follower(
        self, name: str, start: dict[str, int]
    ) -> Iterator[Callable[[float | None], Awaitable[bytes]]]:
        """Yields a function that takes a timeout, and gives the bytes of the next page."""

        async def next_page(timeout: float | None) -> bytes:
            return (await self.run("page", timeout, follower=id_)).data

        id_ = next(self._ids)
        self._request(name, id=id_, client=_CLIENT, **start)
        try:
            yield next_page
        finally:
            self._request("release", id=id_)

    async def open_outbox(self, keys: Sequence[Signer], timeout: float, **fields: object) -> int:
        id_ = next(self._ids)
        self._lent[id_] = lent = {next(self._ids): key for key in keys}
        signers = [{"listener": number, "key": key.public.hex()} for number, key in lent.items()]
        try:
            await self.run("open_outbox", timeout, id=id_, signers=signers, **fields)
        except BaseException:
            self.close_outbox(id_)
            raise
        return id_

    def close_outbox(self, id_: int) -> None:
        self._request_slowly("close_outbox", id=id_)
        del self._lent[id_]

    def open_batcher(self, patience: dict[str, int]) -> int:
        id_ = next(self._ids)
        self._request("open_batcher", id=id_, client=_CLIENT, patience=patience)
        return id_

    def gather(self, batcher: int, number: int, entry: bytes) -> None:
        self._request("gather", batcher=batcher, number=number, entry=entry.hex())

    def take_gathered(self, batcher: int, most_entries: int, signers: int) -> Any:
        shape = {"most_entries": most_entries, "signers": signers}
        return self._request("take_gathered", batcher=batcher, **shape)

    async def exchange_shares(self, batcher: int, key: Signer) -> None:
        listener = next(self._ids)
        self._lent[listener] = {listener: key}
        try:
            signer = {"listener": listener, "key": key.public.hex()}
            await self.run("exchange_shares", None, batcher=batcher, signer=signer)
        finally:
            del self._lent[listener]

    def release(self, id_: int) -> None:
        self._request("release", id=id_)

    def _request(self, name: str, **fields: object) -> Any:
        return unwrap(self._native.call(json.dumps({name: fields})))

    def _request_slowly(self, name: str, **fields: object) -> Any:
        """For those that check signatures."""
        return unwrap(self._native.call_without_gil(json.dumps({name: fields})))

    def _start_threads(self) -> None:
        """One that cannot start is tried again at the next call."""
        with self._starting:
            while self._unstarted:
                threading.Thread(target=self._unstarted[-1], name="tallyrun", daemon=True).start()
                self._unstarted.pop()

    def _collect_events(self) -> None:
        try:
            while self._pass_on(self._native.next_events()):
                pass
        finally:
            self.close()
            self._wishes.put(None)
            self._pass_on([(id_, _CLOSED, b"") for id_ in list(self._waiters)])

    def _pass_on(self, events: list[tuple[int, bytes, bytes]]) -> bool:
        """Returns whether there were any. Each loop is woken once for all of its own."""
        by_loop = defaultdict(list)
        for listener, text, data in events:
            if listener == _READER:
                self._wishes.put(text)
            elif listener == _FORGERIES:
                forgery = json.loads(text)
                message = "validator %d of the list gave a false answer: %s"
                _log.warning(message, forgery["validator"], forgery["reason"])
            elif waiter := self._waiters.get(listener):
                by_loop[waiter.get_loop()].append((waiter, (text, data)))
            else:
                for key in (lent[listener] for lent in [*self._lent.values()] if listener in lent):
                    threading.Thread(target=self._sign, args=(key, text), daemon=True).start()
        for loop, outcomes in by_loop.items():
            # A loop that has been closed waits for nothing.
            with contextlib.suppress(RuntimeError):
                loop.call_soon_threadsafe(_resolve, outcomes)
        return bool(events)

    def _sign_passes(self, reader: Signer) -> None:
        """It has a thread of its own, since a device may be slow."""
        while text := self._wishes.get():
            self._sign(reader, text)

    def _sign(self, key: Signer, text: bytes) -> None:
        wish = json.loads(text)
        if not self._request("is_wanted", slot=wish["slot"]):
            return
        try:
            digest = bytes.fromhex(wish["message"])[-32:]
            signature = {"Ok": checked_signature(key, digest).hex()}
        except Exception as failure:
            _log.warning("the key %s cannot sign", key.public.hex(), exc_info=True)
            signature = {"Err": repr(failure)}
        self._request("signed", slot=wish["slot"], signature=signature)


def milliseconds(seconds: float | None) -> int:
    return _FOR_EVER_MS if seconds is None else int(min(max(seconds * 1e3, 0), _FOR_EVER_MS))


def patience_of(longest: float | None, in_overload: float | None) -> dict[str, int]:
    both = {"longest_ms": longest, "in_overload_ms": in_overload}
    given = {name: seconds for name, seconds in both.items() if seconds is not None}
    if not all(seconds >= 0 for seconds in given.values()):
        raise MalformedError("a patience is a number of seconds, from 0 up")
    return {name: milliseconds(seconds) for name, seconds in given.items()}


def unwrap(result: bytes) -> Any:
    """The value of a Rust ``Result``, or else its error as an exception."""
    if result == _NOTHING:
        return None
    fields = json.loads(result)
    match fields.get("Err"):
        case None:
            return fields["Ok"]
        case {"kind": "invalid", "message": message}:
            raise MalformedError(message)
        case {"kind": "closed", "message": message}:
            raise RuntimeError(message)
        case {"kind": "signer", "message": message}:
            raise SignerError(message)
        case {"kind": "deadline", "message": message}:
            raise DeadlineError(message)
        case {"kind": "turned_back", "message": message}:
            raise TurnedBackError(message)
        case {"kind": "refused", "detail": problem}:
            raise RefusedError(Problem(**problem))
        case {"kind": "deceived", "detail": epoch}:
            raise DeceivedError(epoch)
        case {"kind": "later_protocol", "detail": protocol}:
            raise LaterProtocolError(protocol)
        case error:
            raise TallyrunError(error["message"])


def _resolve(outcomes: list[tuple[_Waiter, _Outcome]]) -> None:
    for waiter, outcome in outcomes:
        if not waiter.done():
            waiter.set_result(outcome)
