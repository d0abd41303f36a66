"""What a party can ask of the ledger. Amounts are whole numbers of an asset's smallest unit."""

import enum
import re
from dataclasses import dataclass, field, replace
from typing import Any

from ._codec import (
    I128,
    U8,
    U16,
    U32,
    U64,
    Bytes32,
    Sized,
    encode,
    read_flags,
    read_part,
    write_flags,
    write_part,
)
from ._hashing import digest
from .cover import MAX_QUOTES, AppointPoster, Pledge, PostPrices, Release, RequireLines, SetLine
from .errors import MalformedError
from .obligations import Obligation
from .parties import Decision, MandateLimits, ProvenKey
from .reconfiguration import Credentials

CASH = 0
"""The id of the asset that trades are paid in, unless they name a currency."""
MAX_LEGS = 1_000
MAX_NOTE_BYTES = 128 << 10

_TRADE_ID = re.compile("[ -~]{1,52}")
_DATED_ID = re.compile(".*@[0-9]{13}")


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


class Side(enum.StrEnum):
    DELIVER = enum.auto()
    RECEIVE = enum.auto()


@dataclass(frozen=True)
class Cancellation:
    """Ends the member's pending instruction, and releases what it holds. The id stays used."""

    member: U64
    counterparty: U64
    trade: str


@dataclass(frozen=True)
class Instruction:
    """One member's side of a trade. The first is ``pending``, and the second settles both."""

    member: U64
    side: Side
    account: U64
    """One of the member's own."""
    counterparty: U64
    """The other member, who chooses its own account."""
    asset: U64
    quantity: U64
    cash: U64
    """What the receiver pays. It is 0 in a delivery free of payment."""
    trade: str
    """What both sides call the trade, in up to 52 characters. If it ends in ``@`` and a date, as
    13 digits of milliseconds since 1970, the first side must arrive by then, and the id never
    settles twice. Otherwise a repeat is safe only with the same ``valid_until``."""
    valid_until: U64
    """The last block time at which it can match, in milliseconds since 1970."""
    hold: bool = False
    """Whether the member's own leg is set aside while the instruction is pending."""

    @property
    def id(self) -> bytes:
        return digest("instruction", encode(self))

    @property
    def cancellation(self) -> Cancellation:
        return Cancellation(self.member, self.counterparty, self.trade)

    def dated(
        self,
        settle_at: int,
        *,
        currency: int = CASH,
        net: bool = False,
        whole: bool = False,
        revision: int = 0,
        withheld: bool = False,
    ) -> "DatedInstruction":
        """The same side of a trade that settles later. ``Dated`` explains the terms."""
        currency = currency if self.cash else self.asset
        return DatedInstruction(self, Dated(settle_at, currency, net, whole, revision, withheld))


@dataclass(frozen=True)
class Dated:
    """The terms that only a dated instruction has."""

    settle_at: U64
    """The block time from which the trade is due, in milliseconds since 1970."""
    currency: U64
    """What the cash is paid in. Without cash, it is the instruction's own asset."""
    net: bool
    """Whether the trade is added to the net of its two accounts."""
    whole: bool
    """Whether it refuses to settle in parts. A net never does."""
    revision: U8
    """A higher one replaces the member's pending side of the same trade."""
    withheld: bool = False
    """Whether the obligation begins with this side withheld. A netted trade's cannot."""

    @staticmethod
    def _write(out: bytearray, dated: "Dated") -> None:
        write_part(out, dated.settle_at, U64)
        write_part(out, dated.currency, U64)
        write_part(out, dated.net, bool)
        write_flags(out, dated.whole, dated.withheld)
        write_part(out, dated.revision, U8)

    @staticmethod
    def _read(source: Any) -> "Dated":
        settle_at, currency, net = (read_part(source, hint) for hint in (U64, U64, bool))
        whole, withheld = read_flags(source, 2)
        return Dated(settle_at, currency, net, whole, read_part(source, U8), withheld)


@dataclass(frozen=True)
class DatedInstruction(Sized):
    """The second side is ``matched``, and moves nothing: the trade is an ``Obligation`` then."""

    instruction: Instruction
    """It has no hold, and its trade id has a date. Its asset may be cash."""
    dated: Dated

    @property
    def id(self) -> bytes:
        return digest("dated-instruction", encode(self.instruction) + encode(self.dated))


@dataclass(frozen=True)
class Book(Sized):
    """Adds a trade to a net: on ``settle_at``, ``from_`` is to deliver and ``to`` is to pay."""

    from_: U64
    to: U64
    asset: U64
    quantity: U64
    currency: U64
    cash: U64
    settle_at: U64

    @property
    def net(self) -> bytes:
        """The id of the obligation that it adds to."""
        accounts = (self.from_, self.to)
        return Obligation.id_of_net(accounts, self.asset, self.currency, self.settle_at)


@dataclass(frozen=True)
class Leg:
    obligation: Bytes32
    part: U64 = 0
    """So much of its quantity, or of its cash if it has none. 0 is all that remains."""


@dataclass(frozen=True)
class Settle(Sized):
    """Due obligations that settle together, judged by their sum alone."""

    legs: tuple[Leg, ...]


@dataclass(frozen=True)
class Unmarked:
    """Takes the member's mark back."""


@dataclass(frozen=True)
class Waived:
    """Only if exactly these amounts remain, with the signs that the ``Obligation`` has."""

    quantity: I128
    cash: I128
    last: bool = False
    """Only if the other side has a mark already, so that this is sure to end the obligation."""


@dataclass(frozen=True)
class Stopped:
    """A waiver after which nothing settles, and nothing is added."""


@dataclass(frozen=True)
class Waive(Sized):
    """Sets the mark of the member's side of an obligation."""

    member: U64
    obligation: Bytes32
    mark: Unmarked | Waived | Stopped


@dataclass(frozen=True)
class Appoint(Sized):
    """What a mandated venue may do about the member's obligations. It ends with the mandate."""

    member: U64
    venue: U64
    books: bool = False
    settles: bool = False
    currency: U64 = CASH
    """Under a mandate with a daily limit the venue books only against this."""


@dataclass(frozen=True)
class Turn(Sized):
    """Makes its envelope the next of a series. It is the first entry, and is not linked.

    If it fails, nothing of the envelope runs. An ``Outbox`` sends turns by itself.
    """

    party: U64
    name: str
    after: Bytes32 = bytes(32)
    """The head that the series must have."""
    note: bytes = b""
    """The ledger only carries it, and everybody can read it."""


@dataclass(frozen=True)
class Once(Sized):
    """Lets the linked group that it heads run only if the party has not used the id.

    A repeat gets ``repeated``, and ``Client.used_id`` then has the first outcome.
    """

    party: U64
    id: str
    until: U64
    """The last block time at which the group can run. Store it with the id."""


@dataclass(frozen=True)
class Withhold(Sized):
    """Keeps an obligation from settling, or with ``on=False`` releases the member's side."""

    member: U64
    obligation: Bytes32
    on: bool = True


@dataclass(frozen=True)
class RequireConsent(Sized):
    """Makes an account refuse the deliveries that its member has not signed, but of asset 0."""

    account: U64
    on: bool = True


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
class Propose:
    """Opens a motion, whose id is ``created`` if the outcome is ``pending``."""

    decision: Decision


@dataclass(frozen=True)
class RotateKey:
    """Signed by the party's key or by its recovery key."""

    party: U64
    key: ProvenKey


@dataclass(frozen=True)
class GrantMandate:
    member: U64
    venue: U64
    limits: MandateLimits = field(default_factory=MandateLimits)


@dataclass(frozen=True)
class RevokeMandate:
    member: U64
    venue: U64


@dataclass(frozen=True)
class Approve:
    """Counts only if ``decision`` is the motion's."""

    motion: U64
    decision: Decision


@dataclass(frozen=True)
class Withdraw:
    motion: U64


@dataclass(frozen=True)
class SetRecoveryKey:
    """Signed by the party's key the first time, and by the recovery key itself from then on."""

    party: U64
    key: ProvenKey


@dataclass(frozen=True)
class ReplaceCredentials:
    """Signed by the validator's present identity key."""

    validator: U16
    credentials: Credentials


@dataclass(frozen=True)
class DeclareProtocol:
    """Signed by the validator's identity key."""

    validator: U16
    protocol: U32


Transaction = (
    Transfer
    | Trade
    | Sweep
    | Instruction
    | Cancellation
    | OpenAccount
    | Freeze
    | Unfreeze
    | CreateAsset
    | Issue
    | Redeem
    | Propose
    | RotateKey
    | GrantMandate
    | RevokeMandate
    | Approve
    | Withdraw
    | SetRecoveryKey
    | ReplaceCredentials
    | DeclareProtocol
    | Book
    | Settle
    | Waive
    | Appoint
    | DatedInstruction
    | Turn
    | Once
    | Withhold
    | RequireConsent
    | SetLine
    | RequireLines
    | AppointPoster
    | PostPrices
    | Pledge
    | Release
)


def check(transaction: Transaction) -> None:
    """Refuses what makes no sense in any state of the ledger."""
    match transaction:
        case Transfer(from_, to) | Trade(from_, to) | Sweep(from_, to) | Book(from_, to) if (
            from_ == to
        ):
            raise MalformedError("`from_` and `to` must differ")
        case Transfer(quantity=0) | Issue(quantity=0) | Redeem(quantity=0):
            raise MalformedError("an amount must not be zero")
        case Trade(quantity=0) | Trade(cash=0) | Instruction(quantity=0):
            raise MalformedError("an amount must not be zero")
        case Book(quantity=0) | Book(cash=0):
            raise MalformedError("an amount must not be zero")
        case Book(asset=asset, currency=currency) if asset == currency:
            raise MalformedError("the currency must differ from the asset")
        case Settle(legs) if (
            not 1 <= len({leg.obligation for leg in legs}) == len(legs) <= MAX_LEGS
        ):
            raise MalformedError(f"a settlement needs 1 to {MAX_LEGS} distinct obligations")
        case DatedInstruction(instruction, dated):
            _check_dated(instruction, dated)
        case Trade(asset=asset) | Instruction(asset=asset) if asset == CASH:
            raise MalformedError("cash cannot be the security in a trade")
        case Instruction(member=member, counterparty=other) if member == other:
            raise MalformedError("an instruction's counterparty must be another member")
        case Instruction(trade=id_) | Cancellation(trade=id_) if not _TRADE_ID.fullmatch(id_):
            raise MalformedError("a trade id is 1 to 52 printable ASCII characters")
        case Turn(name=name) if not re.fullmatch("[ -~]{1,80}", name):
            raise MalformedError("a series' name is 1 to 80 printable ASCII characters")
        case Turn(note=note) if len(note) > MAX_NOTE_BYTES:
            raise MalformedError(f"a turn's note may have at most {MAX_NOTE_BYTES} bytes")
        case Once(id=id_) if not re.fullmatch("[ -~]{1,35}", id_):
            raise MalformedError("an id is 1 to 35 printable ASCII characters")
        case Pledge(quantity=0) | Release(quantity=0):
            raise MalformedError("an amount must not be zero")
        case SetLine(member, other) if member == other:
            raise MalformedError("a line joins two different members")
        case PostPrices(quotes=quotes, remove=remove):
            assets = [*(quote.asset for quote in quotes), *remove]
            if not len(set(assets)) == len(assets) <= MAX_QUOTES:
                raise MalformedError(f"an update names up to {MAX_QUOTES} distinct assets")
            if any(quote.bid > quote.ask for quote in quotes):
                raise MalformedError("a bid must not be above its ask")
        case CreateAsset(decimals=decimals) if decimals > 18:
            raise MalformedError("an asset may have at most 18 decimals")
        case CreateAsset(symbol=symbol) if not re.fullmatch(r"[A-Z0-9.-]{1,12}", symbol):
            raise MalformedError("a symbol is 1 to 12 capitals, digits, dots or dashes")


def _check_dated(instruction: Instruction, dated: Dated) -> None:
    # Here any asset will do.
    check(replace(instruction, asset=CASH + 1))
    if (instruction.cash == 0) != (dated.currency == instruction.asset):
        raise MalformedError("the currency is the asset if, and only if, there is no cash")
    if instruction.hold:
        raise MalformedError("a dated instruction cannot have a hold")
    if not _DATED_ID.fullmatch(instruction.trade):
        raise MalformedError("a dated instruction needs a trade id that ends in `@` and 13 digits")
    if dated.net and dated.whole:
        raise MalformedError("a trade that is netted cannot refuse to settle in parts")
    if dated.net and dated.withheld:
        raise MalformedError("a trade that is netted cannot be withheld by itself")
