//! What two accounts owe each other at one time.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::json::{Count, SignedDecimal};
use crate::{AccountId, AssetId, Digest, Height, PartyId, Timestamp, TradeId};

/// One trade's own, or a *net* of all netted trades with the same accounts, asset, currency and date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Obligation {
    pub id: Digest,
    /// The side whose account has the lower id.
    pub low: Obligor,
    pub high: Obligor,
    pub asset: AssetId,
    pub currency: AssetId,
    pub settle_at: Timestamp,
    /// What `low` still owes `high` of the asset. If it is negative, `high` owes it to `low`.
    #[serde(with = "SignedDecimal")]
    pub quantity: i128,
    /// What `high` still owes `low` of the currency, likewise.
    #[serde(with = "SignedDecimal")]
    pub cash: i128,
    /// How many were added to it.
    #[serde(with = "Count")]
    pub trades: u64,
    /// Whether it refuses to settle in parts.
    pub whole: bool,
    /// Absent in a net.
    pub trade: Option<TradeId>,
    /// The time of the block in which it fell due.
    pub due_since: Option<Timestamp>,
}

/// One side of an obligation.
// The derived functions give the JSON form. The canonical one is below.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self")]
#[schemars(rename = "Obligor")]
pub struct Obligor {
    pub account: AccountId,
    pub member: PartyId,
    pub mark: Mark,
    /// Whether the member keeps the obligation from settling.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withheld: bool,
}

impl Obligor {
    /// It has no mark, and is not withheld.
    pub fn new(account: AccountId, member: PartyId) -> Self {
        Self { account, member, mark: Mark::None, withheld: false }
    }
}

impl Serialize for Obligor {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        (self.account, self.member, self.mark.byte_with(self.withheld)).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Obligor {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (account, member, byte) = Deserialize::deserialize(from)?;
        let (mark, withheld) = Mark::from_byte(byte).map_err(de::Error::custom)?;
        Ok(Self { account, member, mark, withheld })
    }
}

/// An obligation ends when both of its sides have one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Mark {
    None,
    /// The member gives it up. It can still be settled.
    Waived,
    /// The member gives it up, and refuses to settle it or to add to it.
    Stopped,
}

/// A side's mark and its flag share one byte, so a side that is not withheld has the bytes of protocol 2.
impl Mark {
    const WITHHELD: u8 = 4;

    #[inline]
    pub fn byte_with(self, withheld: bool) -> u8 {
        self as u8 + u8::from(withheld) * Self::WITHHELD
    }

    /// With whether the side is withheld.
    pub fn from_byte(byte: u8) -> Result<(Self, bool), &'static str> {
        let marks = [Self::None, Self::Waived, Self::Stopped];
        let mark = marks.get(usize::from(byte & !Self::WITHHELD)).ok_or("an unknown mark")?;
        Ok((*mark, byte & Self::WITHHELD != 0))
    }
}

/// A quantity and its cash, with the signs of an [`Obligation`]'s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amounts {
    pub quantity: i128,
    pub cash: i128,
}

impl Obligation {
    /// The accounts may be in either order.
    #[inline]
    pub fn id_of_net(
        [one, other]: [AccountId; 2],
        asset: AssetId,
        currency: AssetId,
        settle_at: Timestamp,
    ) -> Digest {
        Digest::of("net", &(one.min(other), one.max(other), asset, currency, settle_at))
    }

    /// That of a trade's own. The members may be in either order.
    pub fn id_of_trade([one, other]: [PartyId; 2], trade: TradeId) -> Digest {
        Digest::of("obligation", &(one.min(other), one.max(other), trade))
    }

    /// What validators file a member's notice under, if it has the event that ended the obligation.
    pub fn id_of_end(id: Digest, member: PartyId) -> Digest {
        Digest::of("obligation-end", &(id, member))
    }

    pub fn sides(&self) -> [Obligor; 2] {
        [self.low, self.high]
    }

    pub fn is_withheld(&self) -> bool {
        self.low.withheld || self.high.withheld
    }

    pub fn remaining(&self) -> Amounts {
        Amounts { quantity: self.quantity, cash: self.cash }
    }

    /// What a leg with this `part` moves. Nothing, if that would be a `bad_part`.
    pub fn part(&self, part: u64) -> Option<Amounts> {
        self.remaining().part(part, self.whole)
    }

    /// What each side gains of each asset if these amounts move, unless that is nothing.
    pub fn gains(&self, moved: Amounts) -> impl Iterator<Item = (Obligor, AssetId, i128)> + use<> {
        let (sides, assets) = (self.sides(), [self.asset, self.currency]);
        moved.gains().map(move |(side, asset, gain)| (sides[side], assets[asset], gain))
    }
}

impl Amounts {
    /// What a part is a part of.
    pub fn size(self) -> u128 {
        if self.quantity == 0 { self.cash } else { self.quantity }.unsigned_abs()
    }

    /// As [`Obligation::part`].
    pub fn part(self, part: u64, whole: bool) -> Option<Self> {
        let (part, size) = (u128::from(part), self.size());
        if part == 0 || part == size {
            return Some(self);
        }
        if whole || part > size || part * Obligation::MOST_PARTS < size {
            return None;
        }
        let exact = u128::from(u64::try_from(self.cash.unsigned_abs()).ok()?) * part;
        let cash = exact.div_ceil(size);
        let is_fair = exact.is_multiple_of(size) || cash >= Obligation::LEAST_ROUNDED_CASH;
        is_fair.then(|| Self {
            quantity: self.quantity.signum() * part as i128,
            cash: self.cash.signum() * cash as i128,
        })
    }

    /// The side, which is 0 for `low`, then 0 for the asset or 1 for the currency, and the gain.
    #[inline]
    pub fn gains(self) -> impl Iterator<Item = (usize, usize, i128)> {
        let Self { quantity, cash } = self;
        let all = [(0, 0, -quantity), (0, 1, cash), (1, 0, quantity), (1, 1, -cash)];
        all.into_iter().filter(|&(.., gain)| gain != 0)
    }
}

/// An obligation's place in the order of falling due, which never changes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
pub struct DuePlace {
    /// The later of its `settle_at` and the time of the block that opened it.
    pub time: Timestamp,
    /// Of the transaction that opened it.
    pub height: Height,
    pub index: u32,
}

impl fmt::Display for DuePlace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.time, self.height, self.index)
    }
}

impl FromStr for DuePlace {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (time, rest) = text.split_once('-')?;
            let (height, index) = rest.split_once('-')?;
            let (time, height) = (time.parse().ok()?, height.parse().ok()?);
            Some(Self { time, height, index: index.parse().ok()? })
        };
        parse().ok_or("expected an obligation's place, as TIME-HEIGHT-INDEX")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part(quantity: i128, cash: i128, part: u64) -> Option<(i128, i128)> {
        Amounts { quantity, cash }.part(part, false).map(|moved| (moved.quantity, moved.cash))
    }

    #[test]
    fn a_part_moves_its_share_of_both_amounts_rounded_away_from_zero() {
        assert_eq!(part(1_000, 42_000_001, 550), Some((550, 23_100_001)));
        assert_eq!(part(-1_000, 42_000_001, 550), Some((-550, 23_100_001)));
        assert_eq!(part(0, -700, 7), Some((0, -7)));
        assert_eq!(part(0, 0, 0), Some((0, 0)));
        let most = i128::from(u64::MAX);
        assert_eq!(part(most, most, u64::MAX - 1), Some((most - 1, most - 1)));
    }

    #[test]
    fn a_part_that_rounding_could_abuse_is_refused_and_the_rest_never_is() {
        assert_eq!(part(1_000, 1_000, 9), None);
        assert_eq!(part(1_000, 1_000, 10), Some((10, 10)));
        assert_eq!(part(1_000, 1_997, 500), None);
        assert_eq!(part(1_000, 1_999, 500), Some((500, 1_000)));
        assert_eq!(part(1_000, 1, 1_001), None);
        assert_eq!(part(2, 1 << 64, 1), None);
        assert_eq!(part(2, 1 << 64, 2), Some((2, 1 << 64)));
        assert_eq!(Amounts { quantity: 2, cash: 2 }.part(1, true), None);
    }
}
