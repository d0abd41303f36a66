"""What a party can ask of the ledger. Amounts are whole numbers of an asset's smallest unit."""

import enum
import re
from dataclasses import dataclass

from ._codec import U8, U64, Bytes32
from .errors import MalformedError

CASH = 0
"""The id of the asset that trades are paid in."""


class Role(enum.StrEnum):
    MEMBER = enum.auto()
    VENUE = enum.auto()
    ISSUER = enum.auto()


@dataclass(frozen=True)
class Transfer:
    from_: U64
    to: U64
    asset: U64
    quantity: U64


@dataclass(frozen=True)
class Trade:
    """``from_`` delivers ``quantity`` of the security ``asset`` to ``to``, who pays ``cash``."""

    from_: U64
    to: U64
    asset: U64
    quantity: U64
    cash: U64


@dataclass(frozen=True)
class Sweep:
    """Moves the whole balance, even if that is zero."""

    from_: U64
    to: U64
    asset: U64


@dataclass(frozen=True)
class OpenAccount:
    member: U64


@dataclass(frozen=True)
class Freeze:
    account: U64


@dataclass(frozen=True)
class Unfreeze:
    account: U64


@dataclass(frozen=True)
class CreateAsset:
    issuer: U64
    symbol: str
    decimals: U8


@dataclass(frozen=True)
class Issue:
    to: U64
    asset: U64
    quantity: U64


@dataclass(frozen=True)
class Redeem:
    from_: U64
    asset: U64
    quantity: U64


@dataclass(frozen=True)
class AdmitParty:
    role: Role
    key: Bytes32


@dataclass(frozen=True)
class RotateKey:
    party: U64
    key: Bytes32


@dataclass(frozen=True)
class GrantMandate:
    member: U64
    venue: U64


@dataclass(frozen=True)
class RevokeMandate:
    member: U64
    venue: U64


Transaction = (
    Transfer
    | Trade
    | Sweep
    | OpenAccount
    | Freeze
    | Unfreeze
    | CreateAsset
    | Issue
    | Redeem
    | AdmitParty
    | RotateKey
    | GrantMandate
    | RevokeMandate
)


def check(transaction: Transaction) -> None:
    """Refuses what makes no sense in any state of the ledger."""
    match transaction:
        case Transfer(from_, to) | Trade(from_, to) | Sweep(from_, to) if from_ == to:
            raise MalformedError("`from_` and `to` must differ")
        case Transfer(quantity=0) | Issue(quantity=0) | Redeem(quantity=0):
            raise MalformedError("an amount must not be zero")
        case Trade(quantity=0) | Trade(cash=0):
            raise MalformedError("an amount must not be zero")
        case Trade(asset=asset) if asset == CASH:
            raise MalformedError("cash cannot be the security in a trade")
        case CreateAsset(decimals=decimals) if decimals > 18:
            raise MalformedError("an asset may have at most 18 decimals")
        case CreateAsset(symbol=symbol) if not re.fullmatch(r"[A-Z0-9.-]{1,12}", symbol):
            raise MalformedError("a symbol is 1 to 12 capitals, digits, dots or dashes")
