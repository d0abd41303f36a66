"""Lines, prices and pledges, by which a member secures what another owes it.

Values are whole numbers in the unit of the creditor's prices. See "Cover" in
docs/reference/ledger.md.
"""

from dataclasses import dataclass

from ._codec import I128, I256, U64, Sized

MAX_QUOTES = 512
"""One ``PostPrices`` can quote or remove so many assets."""


@dataclass(frozen=True)
class SetLine(Sized):
    """Gives ``other`` a line, changes its credit or removes it. Only ``member`` signs."""

    member: U64
    other: U64
    credit: I128 | None
    """It may be negative. ``None`` removes the line."""
    existing: bool = False
    """Only if there is such a line already. An envelope can open 7 lines, and change a thousand."""


@dataclass(frozen=True)
class RequireLines(Sized):
    """Whether the member takes dated trades only from those to whom it has given a line."""

    member: U64
    on: bool = True


@dataclass(frozen=True)
class AppointPoster(Sized):
    """Names the one venue that may post the member's prices, or none."""

    member: U64
    poster: U64 | None


@dataclass(frozen=True)
class Quote:
    """The price of an asset's smallest unit. The band between bid and ask is the margin."""

    asset: U64
    bid: U64
    """For what a debtor is to get, or has pledged."""
    ask: U64
    """For what a debtor is to give."""
    pledge_limit: U64 = 0
    """The most of the asset that may be pledged on one line."""


@dataclass(frozen=True)
class PostPrices(Sized):
    """Changes a member's prices. Those that it does not name stay, and are current for as long."""

    member: U64
    number: U64
    """One more than that of the member's last update. The first is 1."""
    good_until: U64
    """The last block time at which the whole list is current, in milliseconds since 1970."""
    quotes: tuple[Quote, ...]
    remove: tuple[U64, ...] = ()
    """The assets that are to have no price."""


@dataclass(frozen=True)
class Release(Sized):
    """Takes an amount out of what ``account`` has pledged to ``creditor``."""

    account: U64
    creditor: U64
    asset: U64
    quantity: U64
    to: U64
    """``account`` itself or, after a close-out, any account of the survivor. Its member signs."""


@dataclass(frozen=True)
class Pledge(Sized):
    """Puts an amount on hold in a debtor's account, for the line that ``creditor`` has given."""

    account: U64
    creditor: U64
    asset: U64
    quantity: U64

    @property
    def release(self) -> Release:
        """The one that gives it back to its account."""
        return Release(self.account, self.creditor, self.asset, self.quantity, self.account)


@dataclass(frozen=True)
class Pledged:
    asset: U64
    account: U64
    quantity: U64


@dataclass(frozen=True)
class Line:
    """A creditor's terms for a debtor, and how they stand. It covers all their obligations."""

    creditor: U64
    debtor: U64
    credit: I128 | None
    """``None`` once the line has been removed. The record then stays for its pledges."""
    pledged: I256
    """The pledges at the bid."""
    worth: I256
    """What the obligations are worth to the debtor, due or not."""
    cover: I256
    """The sum of those three."""
    survivor: U64 | None
    """Set while the two members are in a close-out."""
    pledges: tuple[Pledged, ...]

    @property
    def margin_call(self) -> int:
        """What the debtor must add to bring the cover back to 0."""
        return max(0, -self.cover)


@dataclass(frozen=True)
class CreditorTerms:
    requires_lines: bool
    poster: U64 | None
    number: U64
    """That of its last update of prices, or 0."""
    good_until: U64


@dataclass(frozen=True)
class PriceList:
    member: U64
    terms: CreditorTerms
    quotes: tuple[Quote, ...]
    """By rising asset. One that is missing has the bid 0 and the ask 2^64 - 1."""
