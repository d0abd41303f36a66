"""A party's series and used ids, with their proofs.

See "Running once" in docs/reference/ledger.md.
"""

from dataclasses import dataclass
from typing import Annotated

from ._codec import U32, U64, Bytes32, Canonical, encode
from ._hashing import Path, digest
from .accounts import StateSummary
from .proofs import CheckpointProof, Outcome

Key = Annotated[bytes, 16]

SECTION = 2


@dataclass(frozen=True)
class Series:
    """How far a series has got. One that has had no turn has zeros."""

    head: Bytes32 = bytes(32)
    """The hash of the entries of its last turn, which the next ``Turn`` names as ``after``."""
    turns: U64 = 0
    height: U64 = 0
    """Of its last turn."""

    @staticmethod
    def key(party: int, name: str) -> bytes:
        return _key("series", party, name, last_bit=0)


@dataclass(frozen=True)
class UsedId:
    """What became of the group that used an id."""

    until: U64
    entries: Bytes32
    """The hash of the group's entries."""
    outcome: Outcome
    """That of the transaction which failed, or else the first that is not ``settled``, if any."""
    height: U64
    index: U32
    """Of the ``Once`` in its block."""
    created: U64 | None
    """The first id that the group created."""

    @staticmethod
    def key(party: int, id_: str) -> bytes:
        return _key("used-id", party, id_, last_bit=1)


@dataclass(frozen=True)
class Line:
    key: Key
    next: Key
    party: U64
    record: Series | UsedId

    def covers(self, key: bytes) -> bool:
        """Whether the key is this line's, or lies in the gap after it."""
        if self.key < self.next:
            return self.key <= key < self.next
        return self.key <= key or key < self.next


@dataclass(frozen=True)
class Leaf:
    first: Line | None
    second: Line | None
    third: Line | None
    fourth: Line | None

    @property
    def lines(self) -> list[Line]:
        return [line for line in (self.first, self.second, self.third, self.fourth) if line]


@dataclass(frozen=True)
class Section:
    number: U32
    root: Bytes32


@dataclass(frozen=True)
class Sections:
    """What a summary's ``instructions`` is the hash of."""

    instructions: Bytes32
    roots: tuple[Section, ...]

    def show(self, section: Section, summary: StateSummary) -> bool:
        """Whether the state with this summary has that section."""
        return section in self.roots and digest("sections", encode(self)) == summary.instructions


@dataclass(frozen=True)
class CertifiedGuard(Canonical):
    """A series or a used id, or that there is none."""

    key: Key
    leaf: Leaf
    path: Path
    pages: U32
    sections: Sections
    summary: StateSummary
    proof: CheckpointProof

    @property
    def height(self) -> int:
        return self.proof.checkpoint.height

    @property
    def series(self) -> Series:
        record = self._record()
        return record if isinstance(record, Series) else Series()

    @property
    def used_id(self) -> UsedId | None:
        record = self._record()
        return record if isinstance(record, UsedId) else None

    def state_root(self) -> bytes | None:
        """The root of a state in which this is true, unless the proof contradicts itself."""
        root = None if self.leaf.lines else bytes(32)
        if any(line.covers(self.key) for line in self.leaf.lines):
            root = self.path.root(digest("guards", encode(self.leaf)))
        if root is None:
            return None
        section = Section(SECTION, digest("guard-pages", encode(self.pages, U32) + root))
        if not self.sections.show(section, self.summary):
            return None
        return digest("state", encode(self.summary))

    def _record(self) -> Series | UsedId | None:
        return next((line.record for line in self.leaf.lines if line.key == self.key), None)

    def __repr__(self) -> str:
        return f"CertifiedGuard(height={self.height}, record={self._record()})"


def _key(purpose: str, party: int, name: str, last_bit: int) -> bytes:
    whole = digest(purpose, encode(party, U64) + encode(name, str))
    return whole[:15] + bytes([whole[15] & ~1 | last_bit])
