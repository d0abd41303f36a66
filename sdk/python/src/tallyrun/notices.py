"""How instructions end, and how a member hears of it."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from ._codec import U32, U64, encode, read_part, write_part
from ._hashing import digest
from .events import Event
from .transactions import Dated, Instruction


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
    """Some of one member's endings in one block, or else some of its events."""

    member: U64
    number: U64
    """How many notices the member had before this one."""
    endings: tuple[Ending, ...]
    events: tuple[Event, ...] = ()
    """Only if there are no endings."""

    @property
    def leaf(self) -> bytes:
        return digest("notice", encode(self))

    def ids_of_ends(self) -> Iterator[bytes]:
        """One for each instruction and each obligation of which it tells the end."""
        yield from (ending.instruction.id for ending in self.endings)
        yield from filter(None, (event.id_of_end(self.member) for event in self.events))

    @staticmethod
    def _write(out: bytearray, notice: "Notice") -> None:
        write_part(out, notice.member, U64)
        write_part(out, notice.number, U64)
        write_part(out, notice.endings, tuple[Ending, ...])
        # No true notice has both. One that a caller has made may, and its hash must cover both.
        if notice.events or not notice.endings:
            write_part(out, notice.events, tuple[Event, ...])

    @staticmethod
    def _read(source: Any) -> "Notice":
        member, number = read_part(source, U64), read_part(source, U64)
        endings = read_part(source, tuple[Ending, ...])
        events = () if endings else read_part(source, tuple[Event, ...])
        return Notice(member, number, endings, events)


@dataclass(frozen=True)
class PendingInstruction:
    """An instruction that waits for the other side, and the transaction that gave it."""

    height: U64
    index: U32
    instruction: Instruction
    reference: str


@dataclass(frozen=True)
class PendingSide(PendingInstruction):
    dated: Dated | None
    """Absent if the trade settles as soon as it matches."""
