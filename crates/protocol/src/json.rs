//! How 64-bit integers are written in JSON, so that no reader rounds one.
//!
//! JavaScript, `jq` and many other readers keep every number as a double, which is exact only up to
//! 2^53 - 1. A rounded amount is a wrong amount, and a rounded nonce breaks a signature. So a `u64`
//! in a type that has a JSON form names one of the two forms here, as in
//! `#[serde(with = "Decimal")]`, which also gives it its schema. Either form is read from a number or
//! from a string. The canonical bytes are those of a plain `u64`.

use std::{borrow::Cow, fmt};

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The largest integer that a double tells apart from its neighbours.
pub const MAX_EXACT: u64 = (1 << 53) - 1;

/// Always a string of digits. It is for values that use all 64 bits in earnest, such as amounts and
/// nonces, so that a reader meets the string on its first day and not with its first large payment.
pub struct Decimal;

/// A number, for values that count something, such as ids and times. No chain counts as far as
/// [`MAX_EXACT`], but anybody can name a larger value, and that is written as a string.
pub struct Count;

impl Decimal {
    #[inline(always)]
    pub fn serialize<S: Serializer>(value: &u64, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(value) } else { to.serialize_u64(*value) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        if from.is_human_readable() {
            from.deserialize_any(NumberOrDigits)
        } else {
            u64::deserialize(from)
        }
    }
}

impl Count {
    #[inline(always)]
    pub fn serialize<S: Serializer>(value: &u64, to: S) -> Result<S::Ok, S::Error> {
        let is_rounded = to.is_human_readable() && *value > MAX_EXACT;
        if is_rounded { to.collect_str(value) } else { to.serialize_u64(*value) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        Decimal::deserialize(from)
    }
}

/// A `Decimal`, or `null`.
#[derive(JsonSchema)]
#[schemars(with = "Option<Decimal>")]
pub struct OptionalDecimal;

#[derive(Serialize, Deserialize)]
struct Digits(#[serde(with = "Decimal")] u64);

impl OptionalDecimal {
    pub fn serialize<S: Serializer>(value: &Option<u64>, to: S) -> Result<S::Ok, S::Error> {
        value.map(Digits).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
        Ok(Option::deserialize(from)?.map(|Digits(value)| value))
    }
}

/// A list of `Decimal`.
#[derive(JsonSchema)]
#[schemars(with = "Vec<Decimal>")]
pub struct Decimals;

impl Decimals {
    pub fn serialize<S: Serializer>(values: &[u64], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(values.iter().copied().map(Digits))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u64>, D::Error> {
        Ok(Vec::deserialize(from)?.into_iter().map(|Digits(value)| value).collect())
    }
}

/// An `i128`, which is always a string.
pub struct SignedDecimal;

impl SignedDecimal {
    pub fn serialize<S: Serializer>(value: &i128, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(value) } else { to.serialize_i128(*value) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<i128, D::Error> {
        if from.is_human_readable() { from.deserialize_any(Self) } else { i128::deserialize(from) }
    }
}

impl de::Visitor<'_> for SignedDecimal {
    type Value = i128;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a whole number of 128 bits, or its sign and digits as a string")
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<i128, E> {
        Ok(value.into())
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<i128, E> {
        Ok(value.into())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<i128, E> {
        text.parse().map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

impl JsonSchema for SignedDecimal {
    fn schema_name() -> Cow<'static, str> {
        "SignedDecimal".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "A whole number of 128 bits, as a string so that no reader rounds it.",
            "type": "string",
            "pattern": "^-?[0-9]{1,39}$",
            "examples": ["-52300"],
        })
    }
}

/// A `SignedDecimal`, or `null`.
#[derive(JsonSchema)]
#[schemars(with = "Option<SignedDecimal>")]
pub struct OptionalSignedDecimal;

#[derive(Serialize, Deserialize)]
struct SignedDigits(#[serde(with = "SignedDecimal")] i128);

impl OptionalSignedDecimal {
    pub fn serialize<S: Serializer>(value: &Option<i128>, to: S) -> Result<S::Ok, S::Error> {
        value.map(SignedDigits).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<i128>, D::Error> {
        Ok(Option::deserialize(from)?.map(|SignedDigits(value)| value))
    }
}

struct NumberOrDigits;

impl de::Visitor<'_> for NumberOrDigits {
    type Value = u64;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a whole number below 2^64, or its digits as a string")
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<u64, E> {
        Ok(value)
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<u64, E> {
        value.try_into().map_err(|_| E::invalid_value(de::Unexpected::Signed(value), &self))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        text.parse().map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

const DIGITS: &str = "^[0-9]{1,20}$";

impl JsonSchema for Decimal {
    fn schema_name() -> Cow<'static, str> {
        "Decimal".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "A whole number below 2^64, as a string so that no reader rounds it.",
            "type": "string",
            "pattern": DIGITS,
            "examples": ["52300"],
        })
    }
}

impl JsonSchema for Count {
    fn schema_name() -> Cow<'static, str> {
        "Count".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "A number. From 2^53 on, which no chain counts up to, it is a string.",
            "oneOf": [
                { "type": "integer", "format": "int64", "minimum": 0, "maximum": MAX_EXACT },
                { "type": "string", "pattern": DIGITS },
            ],
            "examples": [101],
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{AssetId, Holding, codec};

    #[test]
    fn what_a_double_would_round_is_a_string_and_reads_back() {
        for (asset, written) in
            [(MAX_EXACT, json!(MAX_EXACT)), (MAX_EXACT + 1, json!("9007199254740992"))]
        {
            let holding = Holding { asset: AssetId(asset), amount: 5 };
            assert_eq!(json!(holding), json!({ "asset": written, "amount": "5" }));
            assert_eq!(serde_json::from_value::<Holding>(json!(holding)).unwrap(), holding);
            assert_eq!(codec::encode(&holding), codec::encode(&(asset, 5_u64)));
        }
    }

    #[test]
    fn only_a_whole_number_in_range_is_read() {
        assert_eq!(Decimal::deserialize(json!(u64::MAX)).unwrap(), u64::MAX);
        for wrong in [json!(-1), json!(1.5), json!(1e19), json!("18446744073709551616"), json!("")]
        {
            assert!(Decimal::deserialize(&wrong).is_err(), "{wrong}");
        }
    }
}
