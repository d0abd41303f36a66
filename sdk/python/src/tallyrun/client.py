"""One party's view of a network."""

import asyncio
import json
import os
import random
import secrets
import ssl
import time
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

import aiohttp

from ._canvass import Canvass
from ._codec import U64, decode_as, encode
from ._link import Link
from .accounts import CertifiedAccount
from .envelope import Entry, Envelope
from .errors import DeadlineError, MalformedError, RefusedError
from .genesis import Genesis
from .keys import SecretKey
from .proofs import Certified, CertifiedBlock, Executed, ExpiryStatement, Fate
from .transactions import Transaction
from .verdicts import Expired, Refused, Unknown, Verdict
from .verifier import Verifier

T = TypeVar("T")

DEFAULT_TIMEOUT = 30.0

# How long to wait for one validator before also asking another.
_PATIENCE_S = 2.5
# A follower whose last block is older than this is catching up.
_BEHIND_MS = 5_000
_SHORT_ANSWER_BYTES = 8 << 10
_PASS_LIFETIME_MS = 600_000
_MAX_CONNECTIONS_PER_VALIDATOR = 256


class Client:
    """Signs, retries, fails over, and believes only what it has verified. Times are in seconds.

    Args:
        genesis: What every answer is checked against.
        urls: The validators' APIs, your own first. Give all of them: it takes f+1 to get past
            liars, and 2f+1 to be sure of proving an expiry.
        lifetime: How long after signing an envelope expires, if the network allows that long.
        min_height: A verified height carried over from an earlier run.
        reader: Your key, for validators that answer reads from admitted parties only.
        tls: Whom to trust for ``https``, in place of the system's authorities.
    """

    def __init__(
        self,
        genesis: Genesis,
        urls: Iterable[str],
        *,
        lifetime: float = 60.0,
        min_height: int = 0,
        reader: SecretKey | None = None,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self._links = [Link(url) for url in dict.fromkeys(urls)]
        if not self._links:
            raise ValueError("give at least one validator's URL")
        self.genesis = genesis
        self.verifier = Verifier(genesis)
        # Block time trails the clock, so an expiry at the very horizon would be too far ahead.
        self._lifetime_ms = min(int(lifetime * 1e3), genesis.parameters.horizon_ms * 3 // 4)
        self._min_height = min_height
        self._reader = reader
        self._pass = (0, "")
        self._tls = tls
        self._session: aiohttp.ClientSession | None = None

    @classmethod
    def open(cls, network: str | os.PathLike[str], *, home: int = 0, **options: Any) -> Self:
        """From a ``network.json``, or its folder. ``home`` is the validator to ask first."""
        path = Path(network)
        path = path / "network.json" if path.is_dir() else path
        listing = json.loads(path.read_text())
        genesis = Genesis.read(path.parent / listing["genesis"])
        if genesis.network.hex() != listing["network"]:
            raise MalformedError(f"{path} describes a network other than its genesis")
        urls = [validator["api"] for validator in listing["validators"]]
        return cls(genesis, [urls[home], *urls], **options)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        if self._session:
            await self._session.close()

    @property
    def min_height(self) -> int:
        """The highest height that this client has verified. No read is answered from below it."""
        return self._min_height

    def sign(self, entries: Iterable[Entry | Transaction], keys: Sequence[SecretKey]) -> Envelope:
        """Makes a new envelope. To retry, submit it again: signing twice pays twice."""
        whole = [it if isinstance(it, Entry) else Entry(0, False, it) for it in entries]
        expiry = _now_ms() + self._lifetime_ms
        return Envelope.sign(self.genesis.network, expiry, secrets.randbits(64), whole, keys)

    async def submit(self, envelope: Envelope, *, timeout: float = DEFAULT_TIMEOUT) -> Verdict:
        """Sends the envelope to as many validators as it takes to learn its fate.

        It is safe to call any number of times with one envelope, from any process, and to cancel.
        """
        return await self._pursue(envelope.id, envelope.content.expiry, bytes(envelope), timeout)

    async def lookup(
        self, envelope: Envelope | bytes, *, timeout: float = DEFAULT_TIMEOUT
    ) -> Verdict:
        """Finds out what became of an envelope, or of the one with this id, without sending it.

        An id alone gives ``Certified`` or ``Unknown``: validators attest to whatever expiry they
        are asked about, and only the envelope shows the true one.
        """
        if isinstance(envelope, Envelope):
            verdict = await self._pursue(envelope.id, envelope.content.expiry, None, timeout)
        else:
            verdict = await self._pursue(envelope, None, None, timeout)
        return Unknown(verdict.problem.message) if isinstance(verdict, Refused) else verdict

    async def account(self, account: int, *, timeout: float = DEFAULT_TIMEOUT) -> CertifiedAccount:
        """The account, or proof that there is none, at or above ``min_height``."""
        encode(account, U64)
        min_height = self._min_height

        def check(answer: bytes) -> CertifiedAccount:
            read = CertifiedAccount.parse(answer)
            self.verifier.account(read, account, min_height)
            return read

        async def ask(link: Link) -> CertifiedAccount:
            answer = await self._request(
                link, f"/v1/accounts/{account}", {"min_height": min_height}
            )
            read = await _examine(check, answer)
            self._saw(read.height)
            return read

        return await self._read(self._links, ask, timeout)

    async def blocks(
        self, height: int, index: int = 0, *, timeout: float = DEFAULT_TIMEOUT
    ) -> tuple[CertifiedBlock, ...]:
        """One or more consecutive blocks, with every transaction from this place on."""
        return await self._page(self._links, height, index, timeout)

    async def follow(
        self, height: int = 1, index: int = 0, *, timeout: float = DEFAULT_TIMEOUT
    ) -> AsyncGenerator[Executed, None]:
        """Every transaction from this place on, without a gap, a repeat or an end.

        Raises ``DeadlineError`` if no block, not even an empty one, arrives for ``timeout``.
        To resume, pass the height of the last transaction that you handled, and its index plus 1.
        """
        links = self._links
        while True:
            page = await self._page(links, height, index, timeout)
            for block in page:
                for executed in block.transactions(index):
                    yield executed
                height, index = height + 1, 0
            # Changing the source keeps a liar from holding us back by trickling true blocks.
            behind = _now_ms() - page[-1].proof.checkpoint.time > _BEHIND_MS
            links = random.sample(links, len(links)) if behind else self._links

    async def _pursue(
        self, envelope: bytes, expiry: int | None, body: bytes | None, timeout: float
    ) -> Verdict:
        statements: dict[int, ExpiryStatement] = {}

        def check(answer: bytes) -> object:
            fate = decode_as(Fate, answer)
            if isinstance(fate, Certified):
                self.verifier.result(fate, envelope)
            elif isinstance(fate, ExpiryStatement):
                self.verifier.expiry(fate, envelope, expiry)
            return fate

        async def ask(link: Link) -> Verdict | None:
            fate = await _examine(check, await self._fate(link, envelope, expiry, body))
            if isinstance(fate, Certified):
                self._saw(fate.height)
                return fate
            if isinstance(fate, ExpiryStatement):
                statements[fate.validator] = fate
            proven = len(statements) > self.verifier.max_faulty
            return Expired(tuple(statements.values())) if proven else None

        # A refusal counts only if an honest validator is among those that gave it.
        enough = self.verifier.max_faulty + 1 if body else len(self._links)
        canvass = Canvass(self._links, ask, _PATIENCE_S, enough)
        try:
            async with asyncio.timeout(timeout):
                return await canvass.run()
        except RefusedError as refused:
            problem = refused.problem
        except TimeoutError:
            if not (refusal := canvass.refusal()):
                return Unknown(canvass.last_failure)
            problem = refusal
        # Past its expiry an envelope is only asked about, and may well have committed before.
        late = expiry is not None and _now_ms() > expiry
        return Unknown(canvass.last_failure) if late else Refused(problem)

    async def _fate(
        self, link: Link, envelope: bytes, expiry: int | None, body: bytes | None
    ) -> bytes:
        query: dict[str, int | str] = {"wait": "certified"}
        if expiry is not None:
            if body and _now_ms() <= expiry:
                try:
                    return await self._request(link, "/v1/envelopes", query, body)
                except RefusedError as refused:
                    if refused.problem.code != "expired":
                        raise
            query["expiry"] = expiry
        return await self._request(link, f"/v1/envelopes/{envelope.hex()}", query)

    async def _page(
        self, links: Sequence[Link], height: int, index: int, timeout: float
    ) -> tuple[CertifiedBlock, ...]:
        def check(answer: bytes) -> tuple[CertifiedBlock, ...]:
            page: tuple[CertifiedBlock, ...] = decode_as(tuple[CertifiedBlock, ...], answer)
            self.verifier.blocks(page, height, index)
            return page

        async def ask(link: Link) -> tuple[CertifiedBlock, ...] | None:
            answer = await self._request(link, "/v1/blocks", {"height": height, "index": index})
            page = await _examine(check, answer)
            self._saw(page[-1].height if page else 0)
            return page or None

        return await self._read(links, ask, timeout)

    async def _read(
        self,
        links: Sequence[Link],
        ask: Callable[[Link], Coroutine[Any, Any, T | None]],
        timeout: float,
    ) -> T:
        canvass = Canvass(links, ask, _PATIENCE_S, len(links))
        try:
            async with asyncio.timeout(timeout):
                return await canvass.run()
        except TimeoutError:
            message = f"no verified answer in {timeout} s (last failure: {canvass.last_failure})"
            raise DeadlineError(message) from None

    async def _request(
        self, link: Link, path: str, query: Mapping[str, int | str], body: bytes | None = None
    ) -> bytes:
        if self._session is None:
            connector = aiohttp.TCPConnector(
                ssl=self._tls or True, limit=0, limit_per_host=_MAX_CONNECTIONS_PER_VALIDATOR
            )
            self._session = aiohttp.ClientSession(
                connector=connector, auto_decompress=False, skip_auto_headers=["Accept-Encoding"]
            )
        return await link.request(self._session, path, query, self._authorization(), body)

    def _authorization(self) -> dict[str, str]:
        if self._reader is None:
            return {}
        if self._pass[0] - _now_ms() < _PASS_LIFETIME_MS / 2:
            expiry = _now_ms() + _PASS_LIFETIME_MS
            self._pass = (expiry, self._reader.read_pass(self.genesis.network, expiry))
        return {"Authorization": f"Bearer {self._pass[1]}"}

    def _saw(self, height: int) -> None:
        self._min_height = max(self._min_height, height)


async def _examine(check: Callable[[bytes], T], answer: bytes) -> T:
    """A long answer takes seconds to decode, which would hold up every deadline on this loop."""
    if len(answer) > _SHORT_ANSWER_BYTES:
        return await asyncio.to_thread(check, answer)
    return check(answer)


def _now_ms() -> int:
    return time.time_ns() // 1_000_000
