"""What validators answer about envelopes and blocks. A ``Verifier`` says whether it is true."""

import enum
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from ._codec import (
    U16,
    U32,
    U64,
    Bytes32,
    Bytes64,
    Bytes96,
    Canonical,
    decode,
    decode_start,
    encode,
    read_part,
    read_within,
    write_part,
)
from ._hashing import Path, digest
from ._limits import MAX_NOTICE_ITEMS, MAX_PART_BYTES, MAX_RESULT_BYTES, MAX_TRANSACTIONS
from .envelope import Content, Entry, Envelope
from .errors import MalformedError
from .notices import End, Notice
from .transactions import Instruction


class Outcome(enum.StrEnum):
    SETTLED = enum.auto()
    UNKNOWN_ACCOUNT = enum.auto()
    UNKNOWN_ASSET = enum.auto()
    UNAUTHORIZED = enum.auto()
    FROZEN = enum.auto()
    INSUFFICIENT_SECURITIES = enum.auto()
    INSUFFICIENT_CASH = enum.auto()
    LINKED_FAILURE = enum.auto()
    UNKNOWN_PARTY = enum.auto()
    KEY_IN_USE = enum.auto()
    SYMBOL_IN_USE = enum.auto()
    SUPPLY_EXCEEDED = enum.auto()
    LEDGER_FULL = enum.auto()
    PENDING = enum.auto()
    SUSPENDED = enum.auto()
    UNKNOWN_MOTION = enum.auto()
    ACCOUNTS_QUOTA = enum.auto()
    HOLDINGS_QUOTA = enum.auto()
    ASSETS_QUOTA = enum.auto()
    WORK_QUOTA = enum.auto()
    MOTIONS_QUOTA = enum.auto()
    DUPLICATE_INSTRUCTION = enum.auto()
    UNKNOWN_INSTRUCTION = enum.auto()
    VALIDITY_ENDED = enum.auto()
    MISMATCH_SIDE = enum.auto()
    MISMATCH_ASSET = enum.auto()
    MISMATCH_QUANTITY = enum.auto()
    MISMATCH_CASH = enum.auto()
    INSTRUCTIONS_QUOTA = enum.auto()
    MANDATE_EXCEEDED = enum.auto()
    UNKNOWN_VALIDATOR = enum.auto()
    NAME_IN_USE = enum.auto()
    TOO_MANY_CHANGES = enum.auto()
    UNSOUND_PARAMETERS = enum.auto()
    UNSUPPORTED_PROTOCOL = enum.auto()
    TOO_SOON = enum.auto()
    UNSOUND_GOVERNORS = enum.auto()
    SENT_TOO_LATE = enum.auto()
    TOO_FAR_AHEAD = enum.auto()
    MATCHED = enum.auto()
    MISMATCH_CURRENCY = enum.auto()
    MISMATCH_DATE = enum.auto()
    NET_CLOSED = enum.auto()
    UNKNOWN_OBLIGATION = enum.auto()
    NOT_DUE = enum.auto()
    BAD_PART = enum.auto()
    OBLIGATION_TAKEN = enum.auto()
    ALREADY_MARKED = enum.auto()
    NO_MANDATE = enum.auto()
    NOT_MARKED = enum.auto()
    OUT_OF_TURN = enum.auto()
    REPEATED = enum.auto()
    ID_IN_USE = enum.auto()
    WITHHELD = enum.auto()
    ALREADY_WITHHELD = enum.auto()
    NOT_WITHHELD = enum.auto()
    NO_CONSENT = enum.auto()
    LOWERS_F = enum.auto()
    NUMERIC_NAME = enum.auto()
    UNCOVERED = enum.auto()
    NO_LINE = enum.auto()
    PRICES_EXPIRED = enum.auto()
    PRICES_OUT_OF_ORDER = enum.auto()
    PLEDGE_LIMIT = enum.auto()
    NOT_PLEDGED = enum.auto()
    CLOSED_OUT = enum.auto()
    LINES_QUOTA = enum.auto()
    PRICES_QUOTA = enum.auto()
    PLEDGES_QUOTA = enum.auto()


@dataclass(frozen=True)
class Checkpoint:
    height: U64
    block: Bytes32
    time: U64
    work: U64
    results_root: Bytes32
    state_root: Bytes32
    previous: Bytes32
    skip: Bytes32
    epoch: U64
    opened_by: Bytes32
    ending: bool
    next_epoch: Bytes32 | None

    @property
    def id(self) -> bytes:
        return digest("checkpoint", encode(self))


@dataclass(frozen=True)
class StateCertificate:
    checkpoint: Checkpoint
    signers: bytes
    """Validator ``v`` is bit ``v % 8`` of byte ``v // 8``."""
    signature: Bytes96


@dataclass(frozen=True)
class CheckpointProof:
    links: tuple[Checkpoint, ...]
    certificate: StateCertificate

    @property
    def checkpoint(self) -> Checkpoint:
        """The checkpoint that this claims to prove."""
        return self.links[0] if self.links else self.certificate.checkpoint


@dataclass(frozen=True)
class EnvelopeResult:
    envelope: Bytes32
    first_index: U32
    outcomes: tuple[Outcome, ...]
    created: tuple[U64, ...]
    """The id of each account, asset, party or motion that a transaction created, in order. A
    ``Turn`` that ran has the height of the turn before it here, or 0."""
    swept: tuple[U64, ...]
    """What each settled sweep moved, in order."""

    @property
    def leaf(self) -> bytes:
        return digest("result", encode(self))


@dataclass(frozen=True)
class Certified(Canonical):
    """The envelope committed, with these outcomes. Proven and final."""

    result: EnvelopeResult
    path: Path
    proof: CheckpointProof

    @property
    def height(self) -> int:
        return self.proof.checkpoint.height

    @property
    def first_index(self) -> int:
        return self.result.first_index

    @property
    def outcomes(self) -> tuple[Outcome, ...]:
        return self.result.outcomes

    def __repr__(self) -> str:
        outcomes = ", ".join(self.outcomes)
        return f"Certified(height={self.height}, first_index={self.first_index}, [{outcomes}])"


@dataclass(frozen=True)
class CertifiedNotice(Canonical):
    """This has become of some of a member's instructions or obligations. Proven and final."""

    notice: Notice
    path: Path
    proof: CheckpointProof

    @property
    def height(self) -> int:
        return self.proof.checkpoint.height

    def end_of(self, instruction: Instruction) -> End | None:
        return next((it.end for it in self.notice.endings if it.instruction == instruction), None)

    def __repr__(self) -> str:
        return f"CertifiedNotice(height={self.height}, {self.notice})"


@dataclass(frozen=True)
class ExpiryStatement:
    epoch: U64
    validator: U16
    envelope: Bytes32
    expiry: U64
    signature: Bytes64


@dataclass(frozen=True)
class NotFound:
    """The validator cannot say."""


@dataclass(frozen=True)
class Pending:
    """The validator says that it is getting the envelope ordered."""


@dataclass(frozen=True)
class Receipt:
    """The validator's unproven word on where the envelope stands in the chain."""

    height: U64
    first_index: U32


Fate = NotFound | Pending | Receipt | Certified | ExpiryStatement


@dataclass(frozen=True)
class Executed:
    """One transaction of the chain."""

    height: int
    index: int
    envelope: bytes
    entry: Entry
    outcome: Outcome


@dataclass(frozen=True)
class CertifiedBlock:
    """It keeps its parts as bytes, so that nothing large is made of them before they are proven."""

    result_bytes: tuple[bytes, ...]
    notice_bytes: tuple[bytes, ...]
    envelope_bytes: tuple[bytes, ...]
    proof: CheckpointProof

    @property
    def height(self) -> int:
        return self.proof.checkpoint.height

    @property
    def leaves(self) -> list[bytes]:
        """Those of its results tree."""
        results = [digest("result", result) for result in self.result_bytes]
        return results + [digest("notice", notice) for notice in self.notice_bytes]

    @cached_property
    def results(self) -> tuple[EnvelopeResult, ...]:
        return tuple(decode(EnvelopeResult, result) for result in self.result_bytes)

    @cached_property
    def notices(self) -> tuple[Notice, ...]:
        """The instructions that ended in it, and the obligations that changed."""
        return tuple(decode(Notice, notice) for notice in self.notice_bytes)

    @cached_property
    def envelopes(self) -> tuple[Envelope, ...]:
        """Those of the last results: of all, unless the reader began inside this block."""
        return tuple(map(Envelope.parse, self.envelope_bytes))

    def transactions(self, from_index: int = 0) -> Iterator[Executed]:
        """Decodes each envelope only when it gets there."""
        height, results = self.height, self.results[len(self.results) - len(self.envelope_bytes) :]
        for data, result in zip(self.envelope_bytes, results, strict=True):
            executed = zip(decode_start(Content, data).entries, result.outcomes, strict=True)
            for index, (entry, outcome) in enumerate(executed, result.first_index):
                if index >= from_index:
                    yield Executed(height, index, result.envelope, entry, outcome)

    @staticmethod
    def _write(out: bytearray, block: "CertifiedBlock") -> None:
        for parts in (block.result_bytes, block.notice_bytes):
            write_part(out, len(parts), U64)
            out += b"".join(parts)
        write_part(out, block.envelope_bytes, tuple[bytes, ...])
        write_part(out, block.proof, CheckpointProof)

    @staticmethod
    def _read(source: Any) -> "CertifiedBlock":
        def numbers(result: EnvelopeResult) -> int:
            # A transaction has an outcome, and may also have created or swept something.
            return max(len(result.outcomes), len(result.created) + len(result.swept))

        def items(notice: Notice) -> int:
            return len(notice.endings) + len(notice.events)

        results = _skim(source, EnvelopeResult, MAX_RESULT_BYTES, numbers, MAX_TRANSACTIONS)
        notices = _skim(source, Notice, MAX_PART_BYTES, items, MAX_NOTICE_ITEMS)
        envelopes = tuple(read_part(source, bytes) for _ in range(source.count(len(results))))
        proof = read_within(source, CheckpointProof, MAX_PART_BYTES)
        return CertifiedBlock(results, notices, envelopes, proof)


def _skim(
    source: Any, hint: type, max_bytes: int, count: Callable[[Any], int], most: int
) -> tuple[bytes, ...]:
    """The bytes of each item of a list. What the items hold must ``count`` to at ``most``."""
    items = []
    for _ in range(source.count(most)):
        start = source.at
        most -= count(read_within(source, hint, max_bytes))
        if most < 0:
            raise MalformedError("a block holds more than the rules allow")
        items.append(source.data[start : source.at])
    return tuple(items)
