"""How instructions end, and how a member hears of it."""

from dataclasses import dataclass

from ._codec import U32, U64, encode
from ._hashing import digest
from .transactions import Instruction


@dataclass(frozen=True)
class Settled:
    index: U32
    """Of the trade's second instruction, in the notice's block."""
    other_account: U64


@dataclass(frozen=True)
class Cancelled:
    index: U32
    """Of the cancellation, in the notice's block."""


@dataclass(frozen=True)
class Lapsed:
    """The instruction expired unmatched. ``Expired`` is the verdict on an envelope."""


End = Settled | Cancelled | Lapsed


@dataclass(frozen=True)
class Ending:
    """Every instruction whose outcome was ``pending`` or ``settled`` has exactly one."""

    instruction: Instruction
    reference: str
    """That of the entry in which the instruction came."""
    end: End


@dataclass(frozen=True)
class Notice:
    """Some of one member's instructions that ended in one block."""

    member: U64
    number: U64
    """How many notices the member had before this one."""
    endings: tuple[Ending, ...]

    @property
    def leaf(self) -> bytes:
        return digest("notice", encode(self))


@dataclass(frozen=True)
class PendingInstruction:
    """An instruction that waits for the other side, and the transaction that gave it."""

    height: U64
    index: U32
    instruction: Instruction
    reference: str
