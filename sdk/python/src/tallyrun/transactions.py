"""What a party can ask of the ledger. Amounts are whole numbers of an asset's smallest unit."""

import enum
import re
from dataclasses import dataclass, field

from ._codec import U8, U16, U32, U64, encode
from ._hashing import digest
from .errors import MalformedError
from .parties import Decision, MandateLimits, ProvenKey
from .reconfiguration import Credentials

CASH = 0
"""The id of the asset that trades are paid in."""

_TRADE_ID = re.compile("[ -~]{1,52}")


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
)


def check(transaction: Transaction) -> None:
    """Refuses what makes no sense in any state of the ledger."""
    match transaction:
        case Transfer(from_, to) | Trade(from_, to) | Sweep(from_, to) if from_ == to:
            raise MalformedError("`from_` and `to` must differ")
        case Transfer(quantity=0) | Issue(quantity=0) | Redeem(quantity=0):
            raise MalformedError("an amount must not be zero")
        case Trade(quantity=0) | Trade(cash=0) | Instruction(quantity=0):
            raise MalformedError("an amount must not be zero")
        case Trade(asset=asset) | Instruction(asset=asset) if asset == CASH:
            raise MalformedError("cash cannot be the security in a trade")
        case Instruction(member=member, counterparty=other) if member == other:
            raise MalformedError("an instruction's counterparty must be another member")
        case Instruction(trade=id_) | Cancellation(trade=id_) if not _TRADE_ID.fullmatch(id_):
            raise MalformedError("a trade id is 1 to 52 printable ASCII characters")
        case CreateAsset(decimals=decimals) if decimals > 18:
            raise MalformedError("an asset may have at most 18 decimals")
        case CreateAsset(symbol=symbol) if not re.fullmatch(r"[A-Z0-9.-]{1,12}", symbol):
            raise MalformedError("a symbol is 1 to 12 capitals, digits, dots or dashes")
