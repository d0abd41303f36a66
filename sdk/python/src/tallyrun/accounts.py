"""An account, and the proof that ties it to a state root."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

from ._codec import (
    U64,
    Bytes32,
    Bytes64,
    Canonical,
    encode,
    read_flags,
    read_part,
    write_flags,
    write_part,
)
from ._hashing import Path, digest, plain
from .proofs import CheckpointProof
from .transactions import CASH

_RECORDS_PER_LEAF = 4
_INLINE_SECURITIES = 4
_PAGE_SECURITIES = 20
# Added to an asset's id in a record, for what is held of it.
_HELD = 1 << 31


@dataclass(frozen=True)
class Holding:
    asset: U64
    amount: U64


@dataclass(frozen=True)
class Account:
    member: U64
    frozen: bool
    holdings: tuple[Holding, ...]
    """All that it owns."""
    held: tuple[Holding, ...]
    """The part of that which is held for pending instructions, or pledged."""
    needs_consent: bool = False
    """Whether a delivery into it, of any asset but 0, needs its member's signature too."""

    def balance(self, asset: int) -> int:
        """With what is held."""
        return next((it.amount for it in self.holdings if it.asset == asset), 0)

    def on_hold(self, asset: int) -> int:
        return next((it.amount for it in self.held if it.asset == asset), 0)

    def available(self, asset: int) -> int:
        """What it can spend."""
        return self.balance(asset) - self.on_hold(asset)

    @staticmethod
    def _write(out: bytearray, account: "Account") -> None:
        write_part(out, account.member, U64)
        write_flags(out, account.frozen, account.needs_consent)
        for holdings in (account.holdings, account.held):
            write_part(out, holdings, tuple[Holding, ...])

    @staticmethod
    def _read(source: Any) -> "Account":
        member = read_part(source, U64)
        frozen, needs_consent = read_flags(source, 2)
        holdings, held = (read_part(source, tuple[Holding, ...]) for _ in range(2))
        return Account(member, frozen, holdings, held, needs_consent)


@dataclass(frozen=True)
class StateSummary:
    accounts: U64
    accounts_root: Bytes32
    registry: Bytes32
    instructions: Bytes32
    seen: Bytes32


@dataclass(frozen=True)
class CertifiedAccount(Canonical):
    id: U64
    account: Account | None
    """``None`` if there is no such account, which is proven too."""
    neighbours: tuple[Bytes64, ...]
    path: Path
    summary: StateSummary
    proof: CheckpointProof

    @property
    def height(self) -> int:
        return self.proof.checkpoint.height

    def balance(self, asset: int) -> int:
        if self.account is None:
            raise LookupError(f"there is no account {self.id} at height {self.height}")
        return self.account.balance(asset)

    def state_root(self) -> bytes | None:
        """The root of a state in which this is true, unless the proof contradicts itself."""
        if (self.account is not None) != (self.id < self.summary.accounts):
            return None
        if self.account is not None:
            leaf, place = divmod(self.id, _RECORDS_PER_LEAF)
            record = _record(self.account)
            if not record or (self.path.index, len(self.neighbours)) != (leaf, 3):
                return None
            records = [*self.neighbours[:place], record, *self.neighbours[place:]]
            if self.path.root(plain(b"".join(records))) != self.summary.accounts_root:
                return None
        return digest("state", encode(self.summary))

    def __repr__(self) -> str:
        return f"CertifiedAccount(id={self.id}, height={self.height}, account={self.account})"


def _record(account: Account) -> bytes | None:
    """The 64 bytes that stand for the account, unless no ledger could hold it."""
    if account.member >> 32 or not _is_sound(account.holdings) or not _is_sound(account.held):
        return None
    available = {it.asset: it.amount for it in account.holdings}
    for it in account.held:
        if it.amount > available.get(it.asset, 0):
            return None
        available[it.asset] -= it.amount
    securities = [Holding(*it) for it in available.items() if it[0] != CASH and it[1]]
    securities += [Holding(it.asset + _HELD, it.amount) for it in account.held]
    if len(securities) <= _INLINE_SECURITIES:
        count, tail = len(securities), _slots(securities)
    else:
        count, tail = 255, _securities_digest(securities, 0)
    cash = available.get(CASH, 0)
    flags = account.frozen + 2 * account.needs_consent
    return struct.pack("<IBB2xQ48s", account.member, flags, count, cash, tail)


def _is_sound(holdings: Sequence[Holding]) -> bool:
    rising = all(earlier.asset < later.asset for earlier, later in pairwise(holdings))
    return rising and all(it.amount and it.asset < _HELD for it in holdings)


def _slots(securities: Sequence[Holding]) -> bytes:
    return b"".join(struct.pack("<IQ", held.asset, held.amount) for held in securities)


def _securities_digest(securities: Sequence[Holding], depth: int) -> bytes:
    if len(securities) <= _PAGE_SECURITIES:
        return plain(_slots(securities).ljust(256, b"\0"))
    branches: list[list[Holding]] = [[] for _ in range(8)]
    for held in securities:
        branches[(held.asset >> 3 * depth) % 8].append(held)
    return plain(b"".join(_securities_digest(branch, depth + 1) for branch in branches))
