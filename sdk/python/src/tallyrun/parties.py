"""A party's role, quotas and keys, and what the governors can decide about it."""

import enum
from dataclasses import dataclass

from ._codec import U16, U64, Bytes32, Bytes64
from .reconfiguration import Reconfiguration


class Role(enum.StrEnum):
    MEMBER = enum.auto()
    VENUE = enum.auto()
    ISSUER = enum.auto()


@dataclass(frozen=True)
class Quotas:
    accounts: U64
    holdings: U64
    assets: U64
    instructions: U64
    work_per_day: U64


@dataclass(frozen=True)
class MandateLimits:
    """How far a venue may go. Without both daily limits it can take all cash or securities."""

    until: U64 | None = None
    """The last block time at which the mandate is in force, in milliseconds since 1970."""
    cash_per_day: U64 | None = None
    """The most that the venue can make the member pay in a day (UTC)."""
    units_per_day: U64 | None = None
    """The most units of securities that it can make the member deliver in a day."""


@dataclass(frozen=True)
class ForAdmission:
    """The first key of a party that the governors are to admit."""

    role: Role


@dataclass(frozen=True)
class ForSigning:
    """The key that replaces the one with which the party signs."""

    party: U64


@dataclass(frozen=True)
class ForRecovery:
    """The key that the party keeps offline, to replace the other if that is lost or stolen."""

    party: U64


@dataclass(frozen=True)
class ForGoverning:
    """The key of a governor that the others are to add."""


KeyUse = ForAdmission | ForSigning | ForRecovery | ForGoverning


@dataclass(frozen=True)
class ProvenKey:
    """A key with its proof of possession, from ``SecretKey.prove``."""

    key: Bytes32
    proof: Bytes64


@dataclass(frozen=True)
class AdmitParty:
    name: str
    role: Role
    key: ProvenKey


@dataclass(frozen=True)
class SetQuotas:
    party: U64
    quotas: Quotas


@dataclass(frozen=True)
class Suspend:
    party: U64


@dataclass(frozen=True)
class Reinstate:
    party: U64


@dataclass(frozen=True)
class Reconfigure:
    """Changes the validators, the parameters or the protocol version, from the next epoch on."""

    change: Reconfiguration


@dataclass(frozen=True)
class ChangeGovernors:
    """Takes effect at once, and closes all open motions."""

    add: tuple[ProvenKey, ...]
    remove: tuple[Bytes32, ...]
    threshold: U16


@dataclass(frozen=True)
class CloseOut:
    """Lets the survivor alone end the two members' obligations, and take their pledges."""

    defaulter: U64
    survivor: U64


Decision = AdmitParty | SetQuotas | Suspend | Reinstate | Reconfigure | ChangeGovernors | CloseOut
