//! What amounts are worth at a creditor's prices, and how much of a line's cover a block may take.

use std::{borrow::Cow, fmt, iter::Sum, ops, str::FromStr};

use ethnum::I256;
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Amounts, Price};

/// A signed value of 256 bits, in the unit of one member's prices. All that a ledger can hold fits 194.
///
/// In JSON it is a string of digits. Its canonical bytes are 32, little-endian, in two's complement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Worth(I256);

impl Worth {
    pub const ZERO: Self = Self(I256::ZERO);

    #[inline]
    pub fn of(amount: u128, price: u64) -> Self {
        // Two multiplications, where that of two whole numbers takes ten.
        let low = u128::from(amount as u64) * u128::from(price);
        let high = (amount >> 64) * u128::from(price) + (low >> 64);
        Self(I256::from_words((high >> 64) as i128, (high << 64 | u128::from(low as u64)) as i128))
    }

    #[inline]
    pub fn is_negative(self) -> bool {
        self.0.is_negative()
    }

    /// Nothing if it does not fit.
    pub fn to_i128(self) -> Option<i128> {
        self.0.try_into().ok()
    }
}

impl Price {
    /// To a debtor that is to get this much of the asset, or to give it if it is negative.
    #[inline]
    pub fn worth(self, gain: i128) -> Worth {
        let amount = gain.unsigned_abs();
        if gain < 0 { -Worth::of(amount, self.ask) } else { Worth::of(amount, self.bid) }
    }
}

impl Amounts {
    /// To the debtor on this side, which is 0 for `low`. The prices are the asset's and the currency's.
    #[inline]
    pub fn worth(self, debtor: usize, [asset, currency]: [Price; 2]) -> Worth {
        let sign = if debtor == 0 { 1 } else { -1 };
        asset.worth(-sign * self.quantity) + currency.worth(sign * self.cash)
    }
}

/// What the transactions of one block may take from a line together.
///
/// It is counted in 64 bits, in units of the least power of two that brings it below 2^63. Both it and each
/// take are rounded up, so a cover can fall below 0 by 2^-62 of what it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    pub units: u64,
    shift: u32,
}

impl Room {
    /// Of a line with this cover. It is 0 if the cover is negative.
    pub fn new(cover: Worth) -> Self {
        let bits = I256::BITS - cover.max(Worth::ZERO).0.leading_zeros();
        let empty = Self { units: 0, shift: bits.saturating_sub(63) };
        Self { units: empty.units_for(cover), ..empty }
    }

    /// How many units this takes. What is not above 0 takes none, and no room has `u64::MAX`.
    #[inline]
    pub fn units_for(self, take: Worth) -> u64 {
        if take <= Worth::ZERO {
            return 0;
        }
        let rounded_up: I256 = ((take.0 - I256::ONE) >> self.shift) + I256::ONE;
        rounded_up.try_into().unwrap_or(u64::MAX)
    }
}

impl From<i128> for Worth {
    #[inline]
    fn from(value: i128) -> Self {
        Self(value.into())
    }
}

// These wrap, since a reader may add up a list that has no proof.
impl ops::Add for Worth {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl ops::Sub for Worth {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

impl ops::Neg for Worth {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self(self.0.wrapping_neg())
    }
}

impl ops::AddAssign for Worth {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl ops::SubAssign for Worth {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Worth {
    fn sum<I: Iterator<Item = Self>>(values: I) -> Self {
        values.fold(Self::ZERO, ops::Add::add)
    }
}

impl fmt::Display for Worth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Worth {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

impl Serialize for Worth {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return to.collect_str(self);
        }
        self.0.to_le_bytes().serialize(to)
    }
}

impl<'de> Deserialize<'de> for Worth {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return String::deserialize(from)?.parse().map_err(de::Error::custom);
        }
        Deserialize::deserialize(from).map(|bytes| Self(I256::from_le_bytes(bytes)))
    }
}

impl JsonSchema for Worth {
    fn schema_name() -> Cow<'static, str> {
        "Worth".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "A whole number of 256 bits in the unit of a member's prices, as a string.",
            "type": "string",
            "pattern": "^-?[0-9]{1,77}$",
            "examples": ["-52300"],
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_debtor_gets_at_the_bid_and_gives_at_the_ask() {
        let prices = [(95, 105), (1, 1)].map(|(bid, ask)| Price { bid, ask, pledge_limit: 0 });
        let sale = Amounts { quantity: 10, cash: 1_000 };
        assert_eq!(sale.worth(0, prices), Worth::from(1_000 - 1_050));
        assert_eq!(sale.worth(1, prices), Worth::from(950 - 1_000));
        assert_eq!(sale.worth(1, [Price::NONE, prices[1]]), Worth::from(-1_000));
    }

    #[test]
    fn a_room_beyond_64_bits_still_holds_its_whole_cover() {
        for cover in [Worth::from(7), Worth::from(i64::MAX as i128), Worth::of(u128::MAX, 12_345)] {
            let room = Room::new(cover);
            assert!(room.units <= 1 << 63);
            assert_eq!(room.units_for(cover), room.units);
            assert!(room.units_for(cover + cover) > room.units);
            assert_eq!(room.units_for(Worth::from(1)), 1);
            assert_eq!(room.units_for(-cover), 0);
        }
        assert_eq!(Room::new(Worth::from(-5)).units, 0);
    }

    #[test]
    fn a_product_has_all_its_bits() {
        for amount in [0, 7, u64::MAX.into(), 1 << 64, u128::MAX / 3, u128::MAX] {
            for price in [0, 1, 1 << 63, u64::MAX] {
                assert_eq!(Worth::of(amount, price).0, I256::from(amount) * I256::from(price));
            }
        }
    }

    #[test]
    fn a_worth_reads_back_from_both_forms() {
        let worth = -Worth::of(u128::MAX, u64::MAX);
        assert_eq!(codec::encode(&Worth::from(-1)), [255; 32]);
        assert_eq!(codec::decode(&codec::encode(&worth)), Ok(worth));
        assert_eq!(serde_json::from_value::<Worth>(serde_json::json!(worth)).unwrap(), worth);
    }
}
