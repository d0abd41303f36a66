"""An envelope: transactions that are signed, ordered and applied together, at most once."""

import re
from collections.abc import Sequence
from dataclasses import InitVar, dataclass
from functools import cached_property
from typing import Any, Self

from . import transactions
from ._codec import (
    U8,
    U64,
    Bytes32,
    Bytes64,
    Canonical,
    decode_start,
    encode,
    read_part,
    reader_of,
    write_part,
)
from ._hashing import digest
from ._signable import check_signable
from .errors import MalformedError
from .keys import Signer, checked_signature
from .transactions import Once, Transaction, Turn

MAX_BYTES = 256 << 10
MAX_SIGNERS = 128

_REFERENCE = re.compile("[ -~]{0,35}")
# The flags of an entry.
_LINKED, _HAS_TO_REFERENCE = 1, 2
_read_text, _read_byte, _read_transaction = map(reader_of, (str, U8, Transaction))


@dataclass(frozen=True)
class Entry:
    reference: str
    """The member's own, in up to 35 characters. The ledger only carries it."""
    linked: bool
    """Ties this entry to the next, so that a failure of either undoes both."""
    transaction: Transaction
    to_reference: str | None = None
    """Where two members share an entry, as in a trade, the reference of the side of ``to``."""

    @staticmethod
    def of(given: "Entry | Transaction") -> "Entry":
        """A bare transaction has no reference, and only a ``Once`` is linked to the next."""
        return given if isinstance(given, Entry) else Entry("", isinstance(given, Once), given)

    def check(self) -> None:
        """Refuses what makes no sense in any state of the ledger."""
        for text in (self.reference, self.to_reference or ""):
            if not isinstance(text, str) or not _REFERENCE.fullmatch(text):
                raise MalformedError("a reference is up to 35 printable ASCII characters")
        transactions.check(self.transaction)

    @staticmethod
    def _write(out: bytearray, entry: "Entry") -> None:
        has_second = entry.to_reference is not None
        write_part(out, entry.reference, str)
        out.append(bool(entry.linked) * _LINKED + has_second * _HAS_TO_REFERENCE)
        if has_second:
            write_part(out, entry.to_reference, str)
        write_part(out, entry.transaction, Transaction)

    @staticmethod
    def _read(source: Any) -> "Entry":
        reference, flags = _read_text(source), _read_byte(source)
        if flags > _LINKED + _HAS_TO_REFERENCE:
            raise MalformedError("an entry has an unknown flag")
        to_reference = _read_text(source) if flags & _HAS_TO_REFERENCE else None
        return Entry(reference, bool(flags & _LINKED), _read_transaction(source), to_reference)


@dataclass(frozen=True)
class Content(Canonical):
    """What every signer signs."""

    network: Bytes32
    expiry: U64
    """The last block time at which the envelope can commit, in milliseconds since 1970."""
    nonce: U64
    signers: tuple[Bytes32, ...]
    """The first of them pays for the envelope's bytes."""
    entries: tuple[Entry, ...]

    def sign(self, key: Signer) -> bytes:
        """One co-signer's signature. It refuses what ``Client.sign`` does."""
        check_signable(bytes(self))
        return checked_signature(key, self.id)

    @cached_property
    def id(self) -> bytes:
        """The envelope's id, which is also what ``SecretKey.sign`` is given."""
        return _id(self.network, self.expiry, self.body)

    @cached_property
    def body(self) -> bytes:
        """The hash of all after the expiry. It shows a validator which expiry the id covers."""
        return _body(bytes(self), self.expiry)

    def __bytes__(self) -> bytes:
        return self._bytes

    @cached_property
    def _bytes(self) -> bytes:
        return encode(self)


@dataclass(frozen=True)
class Envelope(Canonical):
    """A well-formed envelope. Save ``bytes(envelope)`` before sending it for the first time.

    Joining signatures refuses what ``Client.sign`` does. ``parse`` reads whatever is well formed.
    """

    content: Content
    signatures: tuple[Bytes64, ...]
    _as_given: InitVar[bool] = False

    def __post_init__(self, _as_given: bool) -> None:
        signers, entries = self.content.signers, self.content.entries
        if not 1 <= len(set(signers)) == len(signers) <= MAX_SIGNERS:
            raise MalformedError(f"an envelope needs 1 to {MAX_SIGNERS} distinct signers")
        if len(self.signatures) != len(signers):
            raise MalformedError("an envelope needs one signature for each signer")
        if not entries:
            raise MalformedError("an envelope needs at least one transaction")
        if entries[-1].linked:
            raise MalformedError("the last transaction is linked to nothing")
        for position, entry in enumerate(entries):
            entry.check()
            is_inside = position > 0 and entries[position - 1].linked
            if isinstance(entry.transaction, Turn) and (position or entry.linked):
                raise MalformedError("a turn must be the first entry, and linked to nothing")
            if isinstance(entry.transaction, Once) and (is_inside or not entry.linked):
                raise MalformedError("a `Once` must be the first entry of a linked group")
        if not _as_given:
            check_signable(bytes(self.content))

    @classmethod
    def sign(
        cls,
        network: bytes,
        expiry: int,
        nonce: int,
        entries: Sequence[Entry],
        keys: Sequence[Signer],
    ) -> Self:
        """Checks only the form, as test vectors need. Programs use ``Client.sign``."""
        content = Content(network, expiry, nonce, tuple(key.public for key in keys), tuple(entries))
        return cls._signed(content, keys)

    @classmethod
    def _signed(cls, content: Content, keys: Sequence[Signer]) -> Self:
        signatures = tuple(checked_signature(key, content.id) for key in keys)
        envelope = cls(content, signatures, _as_given=True)
        if len(bytes(envelope)) > MAX_BYTES:
            raise MalformedError(f"an envelope may have at most {MAX_BYTES} bytes")
        return envelope

    @property
    def id(self) -> bytes:
        return self.content.id

    def __bytes__(self) -> bytes:
        return self._bytes

    @cached_property
    def _bytes(self) -> bytes:
        return encode(self)

    @staticmethod
    def _write(out: bytearray, envelope: "Envelope") -> None:
        out += bytes(envelope.content)
        write_part(out, envelope.signatures, tuple[Bytes64, ...])

    @classmethod
    def _read(cls, source: Any) -> Self:
        content = read_part(source, Content)
        return cls(content, read_part(source, tuple[Bytes64, ...]), _as_given=True)


@dataclass(frozen=True)
class _ContentStart:
    network: Bytes32
    expiry: U64
    nonce: U64
    signers: tuple[Bytes32, ...]


def id_of(data: bytes) -> bytes:
    """The id of the envelope with these bytes, without decoding its transactions, which is slow.

    If it is the id of a real envelope, the bytes are well-formed and hold that envelope's content.
    """
    start = decode_start(_ContentStart, data)
    signers = len(start.signers)
    count = encode(signers, U64)
    end = len(data) - len(count) - 64 * signers
    if end < 0 or not data.startswith(count, end):
        raise MalformedError("an envelope needs one signature for each signer")
    return _id(start.network, start.expiry, _body(data[:end], start.expiry))


def _body(content: bytes, expiry: int) -> bytes:
    return digest("body", content[32 + len(encode(expiry, U64)) :])


def _id(network: bytes, expiry: int, body: bytes) -> bytes:
    return digest("envelope", network + encode(expiry, U64) + body)
