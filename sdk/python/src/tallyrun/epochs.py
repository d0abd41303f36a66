"""Who the validators are in each epoch, and the proofs that lead from one to the next."""

import enum
from dataclasses import dataclass
from functools import cached_property
from typing import Self

from ._codec import U32, U64, Bytes32, Bytes96, decode_as, encode
from ._hashing import digest
from .genesis import Genesis
from .proofs import StateCertificate
from .reconfiguration import Parameters

_FIRST_PROTOCOL = 1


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

    @classmethod
    def first(cls, genesis: Genesis) -> Self:
        seats = tuple(
            Seat(it.name, it.identity_key, it.voting_key, None, SeatStatus.VOTING)
            for it in genesis.validators
        )
        return cls(genesis.epoch, _FIRST_PROTOCOL, genesis.parameters, seats)

    @property
    def id(self) -> bytes:
        return digest("epoch", encode(self))

    @cached_property
    def validators(self) -> dict[int, Seat]:
        return {id_: it for id_, it in enumerate(self.seats) if it.status == SeatStatus.VOTING}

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
