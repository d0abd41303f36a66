"""Who the validators are in each epoch, and the proofs that lead from one to the next."""

import enum
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Self

from ._codec import U32, U64, Bytes32, Bytes96, decode_as, encode, read_part, write_part
from ._hashing import digest
from .errors import MalformedError, OtherEndError
from .genesis import Genesis
from .proofs import Checkpoint, StateCertificate
from .reconfiguration import Parameters

# This bit of a record's ``protocol`` says that a ``clock_ahead_ms`` follows the seats.
_IS_AHEAD = 1 << 31


class SeatStatus(enum.StrEnum):
    VOTING = enum.auto()
    OBSERVING = enum.auto()
    VACANT = enum.auto()


@dataclass(frozen=True)
class Seat:
    name: str
    identity_key: Bytes32
    voting_key: Bytes96
    address: str | None
    status: SeatStatus


@dataclass(frozen=True)
class EpochRecord:
    epoch: U64
    protocol: U32
    parameters: Parameters
    seats: tuple[Seat, ...]
    """A validator's id is its place here."""
    clock_ahead_ms: U64 = 0
    """How far the governors have put block time ahead of true time."""

    @staticmethod
    def _write(out: bytearray, record: "EpochRecord") -> None:
        if record.protocol & _IS_AHEAD:
            raise MalformedError("there is no such protocol version")
        write_part(out, record.epoch, U64)
        write_part(out, record.protocol | _IS_AHEAD * bool(record.clock_ahead_ms), U32)
        write_part(out, record.parameters, Parameters)
        write_part(out, record.seats, tuple[Seat, ...])
        if record.clock_ahead_ms:
            write_part(out, record.clock_ahead_ms, U64)

    @classmethod
    def _read(cls, source: Any) -> Self:
        hints = U64, U32, Parameters, tuple[Seat, ...]
        epoch, flagged, parameters, seats = (read_part(source, hint) for hint in hints)
        ahead_ms = read_part(source, U64) if flagged & _IS_AHEAD else 0
        if flagged & _IS_AHEAD and not ahead_ms:
            raise MalformedError("an offset of zero is left out")
        return cls(epoch, flagged & ~_IS_AHEAD, parameters, seats, ahead_ms)

    @classmethod
    def first(cls, genesis: Genesis) -> Self:
        seats = tuple(
            Seat(it.name, it.identity_key, it.voting_key, None, SeatStatus.VOTING)
            for it in genesis.validators
        )
        return cls(genesis.epoch, genesis.protocol, genesis.parameters, seats)

    @property
    def id(self) -> bytes:
        return digest("epoch", encode(self))

    @cached_property
    def validators(self) -> dict[int, Seat]:
        return {id_: it for id_, it in enumerate(self.seats) if it.status == SeatStatus.VOTING}

    @property
    def quorum(self) -> int:
        return len(self.validators) - self.max_faulty

    @property
    def max_faulty(self) -> int:
        return (len(self.validators) - 1) // 3


@dataclass(frozen=True)
class EpochChange:
    """The certificate of an epoch's last checkpoint, and the record that this names."""

    certificate: StateCertificate
    next: EpochRecord

    @classmethod
    def parse(cls, data: bytes) -> Self:
        change: Self = decode_as(cls, data)
        return change

    def __bytes__(self) -> bytes:
        return encode(self)


@dataclass(frozen=True)
class Memory:
    """All that a reader remembers. Save its ``bytes``, and give them to the next client.

    An end is never forgotten or replaced, except by ``Client.trust``. A height rests on its epoch's
    signatures, so when that ends, the height of the closing checkpoint takes its place.
    """

    changes: tuple[EpochChange, ...] = ()
    closing: StateCertificate | None = None
    """The end of the latest epoch, if it has been shown without the record of the next."""
    height: U64 = 0
    """The highest that has been verified, be it only as the end of an epoch."""

    @classmethod
    def parse(cls, data: bytes) -> Self:
        """This verifies nothing. ``Verifier.recall`` does."""
        memory: Self = decode_as(cls, data)
        return memory

    def __bytes__(self) -> bytes:
        return encode(self)

    @property
    def ends(self) -> list[Checkpoint]:
        """The last checkpoint of each epoch that is known to have ended, oldest first."""
        followed = [change.certificate.checkpoint for change in self.changes]
        return [*followed, self.closing.checkpoint] if self.closing else followed

    def leads_through(self, checkpoint: bytes) -> bool:
        """Whether the checkpoint with this id ended an epoch, and the next one is known."""
        return any(change.certificate.checkpoint.id == checkpoint for change in self.changes)

    def merged(self, other: "Memory") -> "Memory":
        """Whichever knows more of two that were both verified."""
        for ours, theirs in zip(self.ends, other.ends, strict=False):
            if ours is not theirs and ours != theirs:
                raise OtherEndError(ours.epoch)
        return max(self, other, key=lambda it: (len(it.changes), bool(it.closing), it.height))
