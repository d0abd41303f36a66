"""What a member is told about its obligations and its dated instructions."""

import enum
from dataclasses import dataclass
from typing import Annotated

from ._codec import I128, U32, U64, Sized
from .obligations import Obligation
from .transactions import DatedInstruction


@dataclass(frozen=True)
class Posting:
    """What one account gained of one asset. A loss is negative."""

    account: U64
    other_account: U64 | None
    asset: U64
    amount: I128


class Change(enum.StrEnum):
    DUE = enum.auto()
    SETTLED = enum.auto()
    """All or part of it has moved."""
    MARKED = enum.auto()
    """A side's mark has changed, and the obligation stays."""
    WAIVED = enum.auto()
    """It has ended with both sides' marks."""
    LAPSED = enum.auto()
    """It has ended 90 days after it fell due."""


@dataclass(frozen=True)
class ObligationChanged:
    change: Change
    obligation: Obligation
    """As it stands afterwards."""

    @property
    def is_end(self) -> bool:
        if self.change is Change.SETTLED:
            return not (self.obligation.quantity or self.obligation.cash)
        return self.change in (Change.WAIVED, Change.LAPSED)


@dataclass(frozen=True)
class Matched:
    other_account: U64
    netted: bool
    """Whether it went into the net. If not, the trade is an obligation of its own."""


@dataclass(frozen=True)
class Replaced:
    """By an amendment."""


@dataclass(frozen=True)
class CancelledUnmatched:
    pass


@dataclass(frozen=True)
class ExpiredUnmatched:
    pass


DatedEnd = Matched | Replaced | CancelledUnmatched | ExpiredUnmatched


@dataclass(frozen=True)
class InstructionEnded:
    """Every dated instruction whose outcome was ``pending`` or ``matched`` has exactly one end."""

    end: DatedEnd
    instruction: DatedInstruction

    @property
    def obligation(self) -> bytes | None:
        """The id of the obligation that it went into, if it matched."""
        side, dated = self.instruction.instruction, self.instruction.dated
        match self.end:
            case Matched(other, netted=True):
                accounts = (side.account, other)
                return Obligation.id_of_net(accounts, side.asset, dated.currency, dated.settle_at)
            case Matched():
                return Obligation.id_of_trade((side.member, side.counterparty), side.trade)
        return None


@dataclass(frozen=True)
class Event:
    index: U32 | None
    """Of the transaction that brought it about. Absent if the block did so by itself."""
    postings: tuple[Posting, ...]
    """Those of the member's own accounts. Only their sums over one ``index`` were checked."""
    reference: str
    """That of the member's own instruction. It is empty for a net."""
    what: Annotated[ObligationChanged | InstructionEnded, Sized]

    def id_of_end(self, member: int) -> bytes | None:
        """If it ends something, the id by which this member can ask for it."""
        what = self.what
        if isinstance(what, InstructionEnded):
            return what.instruction.id
        return Obligation.id_of_end(what.obligation.id, member) if what.is_end else None
