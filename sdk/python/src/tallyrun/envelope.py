"""An envelope: transactions that are signed, ordered and applied together, at most once."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Self

from . import transactions
from ._codec import U64, Bytes32, Bytes64, Canonical, decode_start, encode
from ._hashing import digest
from .errors import MalformedError
from .keys import Signer, checked_signature
from .transactions import Transaction

MAX_BYTES = 256 << 10
MAX_SIGNERS = 128


@dataclass(frozen=True)
class Entry:
    reference: U64
    """The member's own reference. The ledger only carries it."""
    linked: bool
    """Ties this entry to the next, so that both settle or neither does."""
    transaction: Transaction


@dataclass(frozen=True)
class Content:
    """What every signer signs."""

    network: Bytes32
    expiry: U64
    """The last block time at which the envelope can commit, in milliseconds since 1970."""
    nonce: U64
    signers: tuple[Bytes32, ...]
    """The first of them pays for the envelope's bytes."""
    entries: tuple[Entry, ...]

    @cached_property
    def id(self) -> bytes:
        """The envelope's id, which is also what ``SecretKey.sign`` is given."""
        return digest("envelope", encode(self))


@dataclass(frozen=True)
class Envelope(Canonical):
    """A well-formed envelope. Save ``bytes(envelope)`` before sending it for the first time."""

    content: Content
    signatures: tuple[Bytes64, ...]

    def __post_init__(self) -> None:
        signers, entries = self.content.signers, self.content.entries
        if not 1 <= len(set(signers)) == len(signers) <= MAX_SIGNERS:
            raise MalformedError(f"an envelope needs 1 to {MAX_SIGNERS} distinct signers")
        if len(self.signatures) != len(signers):
            raise MalformedError("an envelope needs one signature for each signer")
        if not entries:
            raise MalformedError("an envelope needs at least one transaction")
        if entries[-1].linked:
            raise MalformedError("the last transaction is linked to nothing")
        for entry in entries:
            transactions.check(entry.transaction)

    @classmethod
    def sign(
        cls,
        network: bytes,
        expiry: int,
        nonce: int,
        entries: Sequence[Entry],
        keys: Sequence[Signer],
    ) -> Self:
        content = Content(network, expiry, nonce, tuple(key.public for key in keys), tuple(entries))
        envelope = cls(content, tuple(checked_signature(key, content.id) for key in keys))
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
    signers = len(decode_start(_ContentStart, data).signers)
    count = encode(signers, U64)
    end = len(data) - len(count) - 64 * signers
    if end < 0 or not data.startswith(count, end):
        raise MalformedError("an envelope needs one signature for each signer")
    return digest("envelope", data[:end])
