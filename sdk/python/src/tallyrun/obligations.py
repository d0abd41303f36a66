"""What two accounts owe each other on a date. See "Obligations" in docs/reference/ledger.md."""

import enum
from dataclasses import dataclass
from typing import Any

from ._codec import I128, U8, U32, U64, Bytes32, decode, encode, read_part, write_part
from ._hashing import digest

# Added to the number of a mark.
_WITHHELD = 4


class Mark(enum.StrEnum):
    """An obligation ends when both of its sides have one."""

    NONE = enum.auto()
    WAIVED = enum.auto()
    """The member gives it up. It can still be settled."""
    STOPPED = enum.auto()
    """The member gives it up, and refuses to settle it or to add to it."""


@dataclass(frozen=True)
class Obligor:
    account: U64
    member: U64
    mark: Mark
    withheld: bool = False
    """Whether the member keeps the obligation from settling."""

    @staticmethod
    def _write(out: bytearray, side: "Obligor") -> None:
        write_part(out, side.account, U64)
        write_part(out, side.member, U64)
        out.append(encode(side.mark, Mark)[0] + _WITHHELD * side.withheld)

    @staticmethod
    def _read(source: Any) -> "Obligor":
        account, member = read_part(source, U64), read_part(source, U64)
        byte = read_part(source, U8)
        mark = decode(Mark, bytes([byte & ~_WITHHELD]))
        return Obligor(account, member, mark, bool(byte & _WITHHELD))


@dataclass(frozen=True)
class Obligation:
    """One trade's own, or the net of all netted trades with the same accounts, assets and date."""

    id: Bytes32
    low: Obligor
    """The side whose account has the lower id."""
    high: Obligor
    asset: U64
    currency: U64
    settle_at: U64
    quantity: I128
    """What ``low`` still owes ``high`` of the asset. If it is negative, ``high`` owes it."""
    cash: I128
    """What ``high`` still owes ``low`` of the currency, likewise."""
    trades: U64
    whole: bool
    """Whether it refuses to settle in parts."""
    trade: str | None
    """Absent in a net."""
    due_since: U64 | None

    @staticmethod
    def id_of_net(accounts: tuple[int, int], asset: int, currency: int, settle_at: int) -> bytes:
        """The accounts may be in either order."""
        return digest("net", _numbers(*sorted(accounts), asset, currency, settle_at))

    @staticmethod
    def id_of_trade(members: tuple[int, int], trade: str) -> bytes:
        """That of a trade's own. The members may be in either order."""
        return digest("obligation", _numbers(*sorted(members)) + encode(trade, str))

    @staticmethod
    def id_of_end(obligation: bytes, member: int) -> bytes:
        """What the member's notice of the obligation's end is asked for by."""
        return digest("obligation-end", encode(obligation, Bytes32) + _numbers(member))


@dataclass(frozen=True, order=True)
class DuePlace:
    """An obligation's place in the order of falling due, which never changes."""

    time: U64
    height: U64
    index: U32


@dataclass(frozen=True)
class ListedObligation:
    place: DuePlace
    obligation: Obligation
    low_reference: str
    """Those of the two instructions, if it is a trade's own."""
    high_reference: str


def _numbers(*numbers: int) -> bytes:
    return b"".join(encode(number, U64) for number in numbers)
