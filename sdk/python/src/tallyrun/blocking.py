"""The client for programs without asyncio."""

import asyncio
import os
import threading
from collections.abc import AsyncIterator, Coroutine, Iterable, Iterator, Sequence
from typing import Any, Self, TypeVar

from .accounts import CertifiedAccount
from .client import DEFAULT_TIMEOUT, Client
from .cover import Line
from .cover_proofs import CertifiedLine, CertifiedPrices
from .envelope import Entry, Envelope
from .genesis import Asset
from .guards import CertifiedGuard
from .keys import Signer
from .lists import Listed
from .notices import PendingInstruction, PendingSide
from .obligations import DuePlace, ListedObligation
from .proofs import CertifiedBlock, CertifiedNotice, CheckpointProof, Executed
from .transactions import DatedInstruction, Instruction, Transaction
from .verdicts import Verdict

T = TypeVar("T")

_INHERITED = "the client was in use before this process was forked; make a new one"


class _LoopThread:
    def __init__(self) -> None:
        self.process = os.getpid()
        self.loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self.loop.run_forever, name="tallyrun", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        self.loop.close()


class BlockingClient:
    """Runs a ``Client`` on a thread of its own, and may be called from any number of others."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._thread: _LoopThread | None = None
        self._closing = threading.Lock()
        self._closed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls that are waiting on other threads end with ``CancelledError``."""
        if self._is_inherited():
            return
        with self._closing:
            if self._closed:
                return
            thread, self._closed = self._started(), True
        asyncio.run_coroutine_threadsafe(self._wind_down(), thread.loop).result()
        thread.stop()

    @property
    def min_height(self) -> int:
        return self._client.min_height

    def trust(self, checkpoint: bytes, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        self._run(self._client.trust(checkpoint, timeout=timeout))

    def sign(self, entries: Iterable[Entry | Transaction], keys: Sequence[Signer]) -> Envelope:
        return self._client.sign(entries, keys)

    def submit(self, envelope: Envelope, *, timeout: float = DEFAULT_TIMEOUT) -> Verdict:
        return self._run(self._client.submit(envelope, timeout=timeout))

    def survey(self) -> None:
        self._run(self._client.survey())

    def lookup(self, envelope: Envelope | bytes, *, timeout: float = DEFAULT_TIMEOUT) -> Verdict:
        return self._run(self._client.lookup(envelope, timeout=timeout))

    def account(self, account: int, *, timeout: float = DEFAULT_TIMEOUT) -> CertifiedAccount:
        return self._run(self._client.account(account, timeout=timeout))

    def assets(self, *, timeout: float = DEFAULT_TIMEOUT) -> tuple[Asset, ...]:
        return self._run(self._client.assets(timeout=timeout))

    def series(self, party: int, name: str, *, timeout: float = DEFAULT_TIMEOUT) -> CertifiedGuard:
        return self._run(self._client.series(party, name, timeout=timeout))

    def used_id(self, party: int, id_: str, *, timeout: float = DEFAULT_TIMEOUT) -> CertifiedGuard:
        return self._run(self._client.used_id(party, id_, timeout=timeout))

    def blocks(
        self, height: int, index: int = 0, *, timeout: float = DEFAULT_TIMEOUT
    ) -> tuple[CertifiedBlock, ...]:
        return self._run(self._client.blocks(height, index, timeout=timeout))

    def proof_of(self, height: int, *, timeout: float = DEFAULT_TIMEOUT) -> CheckpointProof:
        return self._run(self._client.proof_of(height, timeout=timeout))

    def unverified(self, path: str, *, timeout: float = DEFAULT_TIMEOUT) -> Any:
        return self._run(self._client.unverified(path, timeout=timeout))

    def follow(
        self, height: int = 1, index: int = 0, *, timeout: float = DEFAULT_TIMEOUT
    ) -> Iterator[Executed]:
        for run in self._iterate(self._client._runs(height, index, timeout)):
            yield from run

    def ending(
        self,
        instruction: Instruction | DatedInstruction | bytes,
        *,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> CertifiedNotice:
        return self._run(self._client.ending(instruction, timeout=timeout))

    def notices(
        self, member: int, first: int = 0, *, timeout: float | None = None
    ) -> Iterator[CertifiedNotice]:
        return self._iterate(self._client.notices(member, first, timeout=timeout))

    def instructions(
        self, member: int, *, of_others: bool = False, timeout: float = DEFAULT_TIMEOUT
    ) -> Listed[PendingInstruction]:
        return self._run(self._client.instructions(member, of_others=of_others, timeout=timeout))

    def pending_sides(
        self, member: int, *, of_others: bool = False, timeout: float = DEFAULT_TIMEOUT
    ) -> Listed[PendingSide]:
        return self._run(self._client.pending_sides(member, of_others=of_others, timeout=timeout))

    def obligations(
        self,
        member: int | None = None,
        *,
        due: bool | None = None,
        after: DuePlace | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Listed[ListedObligation]:
        return self._run(self._client.obligations(member, due=due, after=after, timeout=timeout))

    def line(
        self, creditor: int, debtor: int, *, timeout: float = DEFAULT_TIMEOUT
    ) -> CertifiedLine:
        return self._run(self._client.line(creditor, debtor, timeout=timeout))

    def prices(self, member: int, *, timeout: float = DEFAULT_TIMEOUT) -> CertifiedPrices:
        return self._run(self._client.prices(member, timeout=timeout))

    def lines(self, member: int | None = None, *, timeout: float = DEFAULT_TIMEOUT) -> Listed[Line]:
        return self._run(self._client.lines(member, timeout=timeout))

    def obligation_end(
        self, obligation: bytes, member: int, *, timeout: float = DEFAULT_TIMEOUT
    ) -> CertifiedNotice:
        return self._run(self._client.obligation_end(obligation, member, timeout=timeout))

    def _iterate(self, stream: AsyncIterator[T]) -> Iterator[T]:
        async def step() -> T:
            return await anext(stream)

        while True:
            yield self._run(step())

    async def _wind_down(self) -> None:
        calls = asyncio.all_tasks() - {asyncio.current_task()}
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
        await self._client.close()
        await asyncio.get_running_loop().shutdown_asyncgens()

    def _started(self) -> _LoopThread:
        """It starts this late so that a process can fork with a client that it has not used."""
        self._thread = self._thread or _LoopThread()
        return self._thread

    def _is_inherited(self) -> bool:
        return self._thread is not None and self._thread.process != os.getpid()

    def _run(self, work: Coroutine[Any, Any, T]) -> T:
        if self._is_inherited():
            work.close()
            raise RuntimeError(_INHERITED)
        with self._closing:
            if self._closed:
                work.close()
                raise RuntimeError("the client is closed")
            future = asyncio.run_coroutine_threadsafe(work, self._started().loop)
        try:
            return future.result()
        finally:
            future.cancel()
