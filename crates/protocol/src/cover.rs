//! The transactions by which a member secures what another member owes it.
//!
//! The *creditor* gives the *debtor* a [line](crate::Line), and posts the prices at which that is valued. Lines,
//! prices and close-outs take effect when their block ends.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AssetId, Malformed, PartyId, Quote, Timestamp,
    json::{Count, Decimal, OptionalSignedDecimal},
};

/// Sets or removes the line that `member` gives to `other`. Only `member` signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LineTerms {
    pub member: PartyId,
    pub other: PartyId,
    /// In the unit of the member's prices. It may be negative. `null` removes the line.
    #[serde(with = "OptionalSignedDecimal")]
    pub credit: Option<i128>,
    /// Only if there is such a line already. That takes far less work, so one envelope can change a thousand.
    #[serde(default)]
    pub existing: bool,
}

/// Sets whether a member takes dated trades only from the members to whom it has given a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LineRule {
    pub member: PartyId,
    pub on: bool,
}

/// Names the one venue that may post a member's prices. It needs no mandate, and can do nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PosterAppointment {
    pub member: PartyId,
    /// `null` ends the appointment.
    pub poster: Option<PartyId>,
}

/// Changes a member's price list. Prices that it does not name stay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PriceUpdate {
    pub member: PartyId,
    /// One more than that of the member's last update, so that none can be overtaken. The first is 1.
    #[serde(with = "Count")]
    pub number: u64,
    /// The last block time at which the whole list is current.
    pub good_until: Timestamp,
    pub quotes: Vec<Quote>,
    /// The assets that are to have no price.
    #[serde(default)]
    pub remove: Vec<AssetId>,
}

/// Puts an amount on hold in a debtor's account, for the line that `creditor` has given its member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Pledge {
    pub account: AccountId,
    pub creditor: PartyId,
    pub asset: AssetId,
    #[serde(with = "Decimal")]
    pub quantity: u64,
}

/// Takes an amount out of what `account` has pledged to `creditor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PledgeRelease {
    pub account: AccountId,
    pub creditor: PartyId,
    pub asset: AssetId,
    #[serde(with = "Decimal")]
    pub quantity: u64,
    /// Where it goes: `account` itself or, after a close-out, any account of the survivor. Its member signs.
    pub to: AccountId,
}

impl LineTerms {
    /// Whether it can open a line, which has to value all that the two members owe each other.
    #[inline]
    pub fn may_open(&self) -> bool {
        self.credit.is_some() && !self.existing
    }
}

impl PriceUpdate {
    /// Those that it quotes, and then those that it removes.
    pub fn assets(&self) -> impl Iterator<Item = AssetId> {
        self.quotes.iter().map(|quote| quote.asset).chain(self.remove.iter().copied())
    }

    pub(crate) fn check(&self) -> Result<(), Malformed> {
        let mut assets = Vec::from_iter(self.assets());
        assets.sort_unstable();
        if assets.len() > Self::MAX_ASSETS || !assets.is_sorted_by(|one, next| one < next) {
            Err(Malformed::Quotes)
        } else if self.quotes.iter().any(|quote| quote.bid > quote.ask) {
            Err(Malformed::CrossedPrice)
        } else {
            Ok(())
        }
    }
}

impl Pledge {
    /// The release that gives it back to its account.
    pub fn release(self) -> PledgeRelease {
        let Self { account, creditor, asset, quantity } = self;
        PledgeRelease { account, creditor, asset, quantity, to: account }
    }
}
