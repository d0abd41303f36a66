//! Lines and price lists, as the ledger keeps them and readers see them.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amounts, AssetId, Obligation, PartyId, Room, Timestamp, Worth,
    json::{Count, Decimal, OptionalSignedDecimal},
};

/// What a creditor counts an asset's smallest unit as. The band between bid and ask is its margin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Price {
    pub bid: u64,
    pub ask: u64,
    pub pledge_limit: u64,
}

impl Price {
    /// Of an asset that the list lacks.
    pub const NONE: Self = Self { bid: 0, ask: u64::MAX, pledge_limit: 0 };
}

/// The price of one asset's smallest unit, in a unit of the member's choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Quote {
    pub asset: AssetId,
    /// For what a debtor is to get, or has pledged.
    #[serde(with = "Decimal")]
    pub bid: u64,
    /// For what a debtor is to give. It is not below the bid.
    #[serde(with = "Decimal")]
    pub ask: u64,
    /// The most of the asset that may be pledged on one line.
    #[serde(default, with = "Decimal")]
    pub pledge_limit: u64,
}

impl Quote {
    #[inline]
    pub fn price(&self) -> Price {
        Price { bid: self.bid, ask: self.ask, pledge_limit: self.pledge_limit }
    }
}

/// What a member has laid down for all the lines that it gives. The default is that of one that has sent nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CreditorTerms {
    /// Whether it takes dated trades only from the members to whom it has given a line.
    pub requires_lines: bool,
    /// The venue that may post its prices.
    pub poster: Option<PartyId>,
    /// That of its last update of prices, or 0.
    #[serde(with = "Count")]
    pub number: u64,
    /// The last block time at which its prices are current.
    pub good_until: Timestamp,
}

impl CreditorTerms {
    #[inline]
    pub fn is_current(&self, now: Timestamp) -> bool {
        now <= self.good_until
    }
}

/// One member's prices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PriceList {
    pub member: PartyId,
    pub terms: CreditorTerms,
    /// By rising asset.
    pub quotes: Vec<Quote>,
}

/// The price of an asset among quotes that are in the order of their assets.
#[inline]
pub fn price_among(quotes: &[Quote], asset: AssetId) -> Price {
    // A list that has every asset up to this one needs no search.
    let direct = quotes.get(asset.0 as usize).filter(|quote| quote.asset == asset);
    let searched = || quotes.get(quotes.binary_search_by_key(&asset, |quote| quote.asset).ok()?);
    direct.or_else(searched).map_or(Price::NONE, Quote::price)
}

impl PriceList {
    pub fn price(&self, asset: AssetId) -> Price {
        price_among(&self.quotes, asset)
    }

    /// What these amounts of an obligation between this member and another are worth to the other. A `settle`
    /// takes their sum over its legs from the line's room, and a trade takes minus its own.
    pub fn worth(&self, obligation: &Obligation, amounts: Amounts) -> Worth {
        let debtor = usize::from(obligation.low.member == self.member);
        amounts.worth(debtor, [obligation.asset, obligation.currency].map(|id| self.price(id)))
    }

    /// What a block at this time may take from one of this member's lines.
    pub fn room(&self, line: &Line, now: Timestamp) -> Room {
        Room::new(if self.terms.is_current(now) { line.cover } else { Worth::ZERO })
    }
}

/// What one account has on hold for a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Pledged {
    pub asset: AssetId,
    pub account: AccountId,
    #[serde(with = "Decimal")]
    pub quantity: u64,
}

/// A creditor's terms for a debtor, and how they stand. It covers all obligations between the two members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Line {
    pub creditor: PartyId,
    pub debtor: PartyId,
    /// Absent once the line has been removed. The record then stays for its pledges, and all three values are 0.
    #[serde(with = "OptionalSignedDecimal")]
    pub credit: Option<i128>,
    /// The pledges at the bid.
    pub pledged: Worth,
    /// What the obligations are worth to the debtor, due or not.
    pub worth: Worth,
    /// The sum of the credit and those two. Below 0 it is a margin call.
    pub cover: Worth,
    /// Set while the two members are in a close-out.
    pub survivor: Option<PartyId>,
    /// By rising asset, and then account.
    pub pledges: Vec<Pledged>,
}

impl Line {
    /// How many are listed in one answer. A shorter list is the last.
    pub const PAGE: usize = 1_000;

    /// What the debtor must add to bring the cover back to 0, if anything.
    pub fn margin_call(&self) -> Option<Worth> {
        self.cover.is_negative().then(|| -self.cover)
    }
}

/// Which lines are asked for. They are listed by creditor, and then by debtor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LineFilter {
    /// Only those that it gives or is given.
    pub member: Option<PartyId>,
    /// Only those after this creditor and debtor.
    pub after: Option<(PartyId, PartyId)>,
}

impl LineFilter {
    pub fn admits(&self, creditor: PartyId, debtor: PartyId) -> bool {
        self.member.is_none_or(|member| member == creditor || member == debtor)
            && self.after.is_none_or(|after| after < (creditor, debtor))
    }
}
