//! One member's side of a trade, which the ledger matches with the other's.

use std::fmt::Display;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AssetId, Digest, Digests, PartyId, Timestamp, TradeId, codec::Reader, json::Decimal,
};

const ID_PURPOSE: &str = "instruction";

/// The first of a trade's two instructions is `pending`. The second settles both legs or neither, if
/// it is for the other side and has the same asset, quantity and cash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Instruction {
    /// Whose instruction this is. Nobody else can sign it.
    pub member: PartyId,
    pub side: Side,
    /// One of the member's own.
    pub account: AccountId,
    /// The other member, who chooses its own account.
    pub counterparty: PartyId,
    pub asset: AssetId,
    #[serde(with = "Decimal")]
    pub quantity: u64,
    /// What the receiver pays. It is zero in a delivery free of payment.
    #[serde(with = "Decimal")]
    pub cash: u64,
    /// The two members use it once. If it ends in `@` and 13 digits, those are its date: the last block
    /// time at which the first side can arrive. Such an id never settles twice. Any other is free again
    /// when the validity of both sides has ended.
    pub trade: TradeId,
    /// The last block time at which it can match.
    pub valid_until: Timestamp,
    /// Whether the member's own leg is set aside while the instruction is pending.
    pub hold: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Side {
    /// Gives the security, and gets the cash.
    Deliver,
    /// Gets the security, and pays the cash.
    Receive,
}

impl Instruction {
    /// Room to [read](Self::read) into.
    pub(crate) const BLANK: Self = Self {
        member: PartyId(0),
        side: Side::Deliver,
        account: AccountId(0),
        counterparty: PartyId(0),
        asset: AssetId(0),
        quantity: 0,
        cash: 0,
        trade: TradeId::BLANK,
        valid_until: Timestamp(0),
        hold: false,
    };

    #[inline(always)]
    pub(crate) fn read(&mut self, from: &mut Reader<'_>) -> Option<()> {
        self.member = PartyId(from.integer()?);
        self.side = if from.bool()? { Side::Receive } else { Side::Deliver };
        self.account = AccountId(from.integer()?);
        self.counterparty = PartyId(from.integer()?);
        self.asset = AssetId(from.integer()?);
        self.quantity = from.integer()?;
        self.cash = from.integer()?;
        self.trade.read(from)?;
        self.valid_until = Timestamp(from.integer()?);
        self.hold = from.bool()?;
        Some(())
    }

    /// The ledger never keeps two instructions with one id: it remembers the first for as long as a
    /// second could arrive.
    pub fn id(&self) -> Digest {
        Digest::of(ID_PURPOSE, self)
    }

    /// The id of each, in a third of the time.
    pub fn ids<'a>(instructions: impl Iterator<Item = &'a Self>) -> Vec<Digest> {
        Digests::of(ID_PURPOSE, instructions)
    }

    /// The last block time at which it can be the first side of its trade, and so the time until which
    /// the ledger must remember it once it has ended.
    pub fn remembered_until(&self) -> Timestamp {
        self.trade.date().unwrap_or(self.valid_until)
    }

    /// What the member gives, and how much of it.
    pub fn own_leg(&self) -> (AssetId, u64) {
        match self.side {
            Side::Deliver => (self.asset, self.quantity),
            Side::Receive => (AssetId::CASH, self.cash),
        }
    }

    pub fn cancellation(&self) -> Cancellation {
        Cancellation { member: self.member, counterparty: self.counterparty, trade: self.trade }
    }
}

impl TradeId {
    /// The milliseconds since 1970 of an id that ends in `@` and 13 digits.
    ///
    /// The date is part of the id so that nobody can change it and still name the same trade.
    pub fn date(&self) -> Option<Timestamp> {
        let [b'@', digits @ ..] = self.as_bytes().last_chunk::<14>()? else { return None };
        let append = |ms: u64, &digit| Some(10 * ms + u64::from(char::from(digit).to_digit(10)?));
        digits.iter().try_fold(0, append).map(Timestamp)
    }

    /// The id with this name and date. The name can have 38 characters.
    pub fn dated(name: impl Display, date: Timestamp) -> Option<Self> {
        format!("{name}@{:013}", date.0).parse().ok().filter(|id: &Self| id.date().is_some())
    }
}

/// Ends a member's pending instruction, and releases what it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Cancellation {
    pub member: PartyId,
    pub counterparty: PartyId,
    pub trade: TradeId,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_id_that_ends_in_the_sign_and_thirteen_digits_has_a_date() {
        let date = |id: &str| id.parse::<TradeId>().unwrap().date();
        assert_eq!(date("a@b@1803916800000"), Some(Timestamp(1_803_916_800_000)));
        assert_eq!(date("@0000000000007"), Some(Timestamp(7)));
        for other in ["T", "T@180391680000", "T@18039168000000", "T@+803916800000", "1803916800000"]
        {
            assert_eq!(date(other), None, "{other}");
        }
        assert_eq!(TradeId::dated("T", Timestamp(7)), "T@0000000000007".parse().ok());
        assert_eq!(TradeId::dated("T", Timestamp(10_000_000_000_000)), None);
        assert_eq!(TradeId::dated("T".repeat(39), Timestamp(7)), None);
    }
}
