"""A line or a price list, and the proof that ties it to a state root."""

from dataclasses import dataclass, field

from ._codec import I128, I256, U64, Bytes32, Canonical, encode
from ._hashing import digest
from .accounts import StateSummary
from .cover import CreditorTerms, Line, Pledged, PriceList, Quote
from .guards import SECTION as GUARDS
from .guards import Sections
from .proofs import CheckpointProof

_SECTION = 3


@dataclass(frozen=True)
class PartyDigest:
    party: U64
    digest: Bytes32


@dataclass(frozen=True)
class Outline:
    """What one member's digest is the hash of."""

    terms: CreditorTerms
    quotes: Bytes32
    lines: tuple[PartyDigest, ...]
    due: Bytes32


@dataclass(frozen=True)
class CoverPath:
    """It has its lists whole, so it shows an absence as plainly as a presence."""

    outline: Outline | None
    members: tuple[PartyDigest, ...]
    sections: Sections
    summary: StateSummary

    def state_root(self, member: int) -> bytes | None:
        roots = {section.number: section for section in self.sections.roots}
        root = digest("cover", encode(self.members, tuple[PartyDigest, ...]))
        own = self.outline and digest("member-cover", encode(self.outline))
        holds = (
            GUARDS in roots
            and self.sections.show(roots[GUARDS], self.summary)
            and (roots[_SECTION].root if _SECTION in roots else None)
            == (root if self.members else None)
            and _digest_for(member, self.members) == own
        )
        return digest("state", encode(self.summary)) if holds else None


@dataclass(frozen=True)
class CertifiedLine(Canonical):
    creditor: U64
    debtor: U64
    line: Line | None
    """``None`` if there is no such line, which is proven too."""
    path: CoverPath = field(repr=False)
    proof: CheckpointProof = field(repr=False)

    @property
    def height(self) -> int:
        return self.proof.checkpoint.height

    def state_root(self) -> bytes | None:
        """The root of a state in which this is true, unless the proof contradicts itself."""
        lines = self.path.outline.lines if self.path.outline else ()
        if _digest_for(self.debtor, lines) != (self.line and _line_digest(self.line)):
            return None
        return self.path.state_root(self.creditor)


@dataclass(frozen=True)
class CertifiedPrices(Canonical):
    prices: PriceList
    path: CoverPath = field(repr=False)
    proof: CheckpointProof = field(repr=False)

    @property
    def height(self) -> int:
        return self.proof.checkpoint.height

    def state_root(self) -> bytes | None:
        """The root of a state in which this is true, unless the proof contradicts itself."""
        prices, outline = self.prices, self.path.outline
        if outline:
            quotes = digest("quotes", encode(prices.quotes, tuple[Quote, ...]))
            fits = (outline.terms, outline.quotes) == (prices.terms, quotes)
        else:
            fits = prices == PriceList(prices.member, CreditorTerms(False, None, 0, 0), ())
        return self.path.state_root(prices.member) if fits else None


def _digest_for(party: int, digests: tuple[PartyDigest, ...]) -> bytes | None:
    return next((listed.digest for listed in digests if listed.party == party), None)


def _line_digest(line: Line) -> bytes:
    parts = [
        encode(line.creditor, U64),
        encode(line.debtor, U64),
        encode(line.credit, I128 | None),
        *(encode(value, I256) for value in (line.pledged, line.worth, line.cover)),
        encode(line.survivor, U64 | None),
        digest("pledges", encode(line.pledges, tuple[Pledged, ...])),
    ]
    return digest("line", b"".join(parts))
