//! One member's side of a trade that settles on a date.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    AccountId, AssetId, Booking, Digest, Instruction, Malformed, Obligation, Side, Timestamp,
};

/// It matches like any [`Instruction`], but moves nothing: the match adds to an [`Obligation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DatedInstruction {
    /// It has no hold, and its trade id has a date. Its asset may be cash.
    pub instruction: Instruction,
    pub dated: Dated,
}

/// The terms that only a dated instruction has.
// The derived functions give the JSON form. The canonical one is below.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
#[schemars(rename = "Dated")]
pub struct Dated {
    /// The block time from which the trade is due. It may have passed.
    pub settle_at: Timestamp,
    /// What the cash is paid in. Without cash, it is the instruction's own asset.
    pub currency: AssetId,
    /// Whether the trade is added to the net of its two accounts.
    pub net: bool,
    /// Whether it refuses to settle in parts. A net never does.
    pub whole: bool,
    /// A higher one replaces the member's pending side of the same trade.
    pub revision: u8,
    /// Whether the obligation begins with this side withheld. A netted trade's cannot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withheld: bool,
}

// These share one byte, so that a side which is not withheld has the bytes of protocol 2.
const WHOLE: u8 = 1;
const WITHHELD: u8 = 2;

impl Serialize for Dated {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let flags = u8::from(self.whole) * WHOLE + u8::from(self.withheld) * WITHHELD;
        (self.settle_at, self.currency, self.net, flags, self.revision).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Dated {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (settle_at, currency, net, flags, revision): (_, _, _, u8, _) =
            Deserialize::deserialize(from)?;
        if flags > WHOLE + WITHHELD {
            return Err(de::Error::custom("the instruction has an unknown flag"));
        }
        let (whole, withheld) = (flags & WHOLE != 0, flags & WITHHELD != 0);
        Ok(Self { settle_at, currency, net, whole, revision, withheld })
    }
}

impl Dated {
    /// A trade by itself against asset 0, which may settle in parts.
    pub fn on(settle_at: Timestamp) -> Self {
        Self {
            settle_at,
            currency: AssetId::CASH,
            net: false,
            whole: false,
            revision: 0,
            withheld: false,
        }
    }

    /// Whether a trade that matches at this block time goes into a net. A late one is an obligation of its own.
    pub fn nets_at(&self, now: Timestamp) -> bool {
        self.net && self.settle_at > now
    }
}

impl Instruction {
    /// The same side with a date. If it has no cash, the currency of `dated` is not used.
    pub fn dated(self, dated: Dated) -> DatedInstruction {
        let currency = if self.cash == 0 { self.asset } else { dated.currency };
        DatedInstruction { instruction: self, dated: Dated { currency, ..dated } }
    }
}

impl DatedInstruction {
    /// Each revision has its own.
    pub fn id(&self) -> Digest {
        Digest::of("dated-instruction", self)
    }

    /// The whole trade, once the other side has named its account.
    pub fn trade_with(&self, other_account: AccountId) -> Booking {
        let Instruction { side, account, asset, quantity, cash, .. } = self.instruction;
        let Dated { currency, settle_at, .. } = self.dated;
        let (from, to) =
            if side == Side::Deliver { (account, other_account) } else { (other_account, account) };
        Booking { from, to, asset, quantity, currency, cash, settle_at }
    }

    /// The id of the obligation that it went into, if it ended in this way.
    pub fn obligation(&self, end: DatedEnd) -> Option<Digest> {
        let DatedEnd::Matched { other_account, netted } = end else { return None };
        let Instruction { member, counterparty, trade, .. } = self.instruction;
        Some(if netted {
            self.trade_with(other_account).net()
        } else {
            Obligation::id_of_trade([member, counterparty], trade)
        })
    }

    pub(crate) fn check(&self) -> Result<(), Malformed> {
        let Self { instruction, dated } = self;
        let faults = [
            (instruction.member == instruction.counterparty, Malformed::SameMember),
            (instruction.quantity == 0, Malformed::ZeroAmount),
            ((instruction.cash == 0) != (dated.currency == instruction.asset), Malformed::Currency),
            (instruction.hold, Malformed::DatedHold),
            (instruction.trade.date().is_none(), Malformed::UndatedTradeId),
            (dated.net && dated.whole, Malformed::WholeNet),
            (dated.net && dated.withheld, Malformed::WithheldNet),
        ];
        faults.into_iter().find(|(applies, _)| *applies).map_or(Ok(()), |(_, fault)| Err(fault))
    }
}

/// Every dated instruction whose outcome was `pending` or `matched` has exactly one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum DatedEnd {
    /// It is part of an obligation now: of the net, or else of the trade's own.
    Matched {
        other_account: AccountId,
        netted: bool,
    },
    /// By an amendment.
    Replaced,
    Cancelled,
    Expired,
}

impl DatedEnd {
    pub fn name(self) -> &'static str {
        match self {
            Self::Matched { .. } => "matched",
            Self::Replaced => "replaced",
            Self::Cancelled => "cancelled",
            Self::Expired => "expired",
        }
    }
}
