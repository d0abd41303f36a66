//! The transactions that make and end [obligations](crate::Obligation), but for dated instructions.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amounts, AssetId, Digest, Malformed, Mark, Obligation, PartyId, Timestamp,
    json::{Decimal, SignedDecimal},
};

/// A trade that is added to a net: on `settle_at`, `from` is to deliver and `to` is to pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Booking {
    pub from: AccountId,
    pub to: AccountId,
    pub asset: AssetId,
    #[serde(with = "Decimal")]
    pub quantity: u64,
    pub currency: AssetId,
    #[serde(with = "Decimal")]
    pub cash: u64,
    pub settle_at: Timestamp,
}

impl Booking {
    /// The id of the obligation that it adds to.
    #[inline]
    pub fn net(&self) -> Digest {
        Obligation::id_of_net([self.from, self.to], self.asset, self.currency, self.settle_at)
    }

    /// What it adds to that.
    #[inline]
    pub fn amounts(&self) -> Amounts {
        let sign = if self.from < self.to { 1 } else { -1 };
        Amounts { quantity: sign * i128::from(self.quantity), cash: sign * i128::from(self.cash) }
    }

    pub(crate) fn check(&self) -> Result<(), Malformed> {
        if self.from == self.to {
            Err(Malformed::SameAccount)
        } else if self.quantity == 0 || self.cash == 0 {
            Err(Malformed::ZeroAmount)
        } else if self.asset == self.currency {
            Err(Malformed::Currency)
        } else {
            Ok(())
        }
    }
}

/// Due obligations that settle together, judged by their sum alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SettlementSet {
    pub legs: Vec<SettlementLeg>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SettlementLeg {
    pub obligation: Digest,
    /// So much of its quantity, or of its cash if it has none. 0 is all that remains.
    #[serde(with = "Decimal")]
    pub part: u64,
}

impl SettlementSet {
    /// All that remains of each.
    pub fn all_of(obligations: impl IntoIterator<Item = Digest>) -> Self {
        let legs = obligations.into_iter().map(|obligation| SettlementLeg { obligation, part: 0 });
        Self { legs: legs.collect() }
    }

    pub(crate) fn check(&self) -> Result<(), Malformed> {
        let mut ids = Vec::from_iter(self.legs.iter().map(|leg| &leg.obligation));
        ids.sort_unstable();
        ids.dedup();
        let is_sound = (1..=Self::MAX_LEGS).contains(&ids.len()) && ids.len() == self.legs.len();
        is_sound.then_some(()).ok_or(Malformed::Legs)
    }
}

/// Sets the mark of a member's side of an obligation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Waiver {
    pub member: PartyId,
    pub obligation: Digest,
    pub mark: NewMark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum NewMark {
    /// Takes the member's mark back.
    None,
    /// Only if exactly these amounts remain, so that a compensation is never paid for what has settled.
    Waived {
        #[serde(with = "SignedDecimal")]
        quantity: i128,
        #[serde(with = "SignedDecimal")]
        cash: i128,
        /// Only if the other side has a mark already, so that this is sure to end the obligation.
        last: bool,
    },
    Stopped,
}

impl From<NewMark> for Mark {
    fn from(new: NewMark) -> Self {
        match new {
            NewMark::None => Self::None,
            NewMark::Waived { .. } => Self::Waived,
            NewMark::Stopped => Self::Stopped,
        }
    }
}

/// Sets or clears the flag on a member's side of an obligation. While either side has it, nothing settles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Withholding {
    pub member: PartyId,
    pub obligation: Digest,
    pub on: bool,
}

/// What a mandated venue may do about a member's obligations. It ends with the mandate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Appointment {
    pub member: PartyId,
    pub venue: PartyId,
    pub books: bool,
    /// Once a member has a settler, nothing of its settles unless it or a settler of its own signs.
    pub settles: bool,
    /// Under a mandate with a daily limit the venue books only against this, which counts as cash.
    pub currency: AssetId,
}
