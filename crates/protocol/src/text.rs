//! The short texts by which members name their business: references and trade ids.
//!
//! They are printable ASCII, as in the messages that back offices exchange. So two texts that look
//! the same are the same, and none can begin a line or move the cursor on a terminal. They are kept
//! inline, because every entry of every block has one.

use std::{borrow::Cow, fmt, str::FromStr};

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::codec::Reader;

/// A member's own name for an entry. The ledger only carries it. 35 characters is the length of a
/// reference in ISO 20022.
pub type Reference = Text<0, 35>;

/// What both sides call a trade. 52 characters is the length of a unique transaction identifier.
pub type TradeId = Text<1, 52>;

/// From `MIN` to `MAX` characters between the space and the tilde.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Text<const MIN: usize, const MAX: usize> {
    /// Filled up with zeros.
    bytes: [u8; MAX],
    len: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {min} to {max} printable ASCII characters")]
pub struct TextError {
    min: usize,
    max: usize,
}

impl<const MIN: usize, const MAX: usize> Text<MIN, MAX> {
    const ERROR: TextError = TextError { min: MIN, max: MAX };
    /// Room to [read](Self::read) into.
    pub(crate) const BLANK: Self = Self { bytes: [0; MAX], len: 0 };

    #[inline]
    fn from_bytes(text: &[u8]) -> Result<Self, TextError> {
        if !(MIN..=MAX).contains(&text.len()) || !text.iter().all(|it| matches!(it, b' '..=b'~')) {
            return Err(Self::ERROR);
        }
        let mut bytes = [0; MAX];
        bytes[..text.len()].copy_from_slice(text);
        Ok(Self { bytes, len: text.len() as u8 })
    }

    /// It looks at `MAX` bytes whatever the length, which takes no branch and no call.
    #[inline(always)]
    pub(crate) fn read(&mut self, from: &mut Reader<'_>) -> Option<()> {
        const MASKS: [[u8; 64]; 2] = [[0xff; 64], [0; 64]];
        self.len = from.byte()?;
        let window = from.0.first_chunk::<MAX>();
        let text = from.0.split_off(..self.len.into())?;
        let Some(window) = window.filter(|_| (MIN..=MAX).contains(&text.len())) else {
            return Self::from_bytes(text).map(|text| *self = text).ok();
        };
        let mask = MASKS.as_flattened()[64 - text.len()..].first_chunk::<MAX>()?;
        let mut unprintable = [0; 16];
        // The last vector overlaps the one before.
        for start in (0..MAX).step_by(16).map(|start| start.min(MAX - 16)) {
            let (mut bytes, mask): ([u8; 16], [u8; 16]) =
                (*window[start..].first_chunk()?, *mask[start..].first_chunk()?);
            for at in 0..16 {
                unprintable[at] |=
                    bytes[at].wrapping_sub(b' ').saturating_sub(b'~' - b' ') & mask[at];
                bytes[at] &= mask[at];
            }
            self.bytes[start..][..16].copy_from_slice(&bytes);
        }
        (unprintable == [0; 16]).then_some(())
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("a text is ASCII")
    }
}

impl Default for Reference {
    fn default() -> Self {
        Self::BLANK
    }
}

/// The number's decimal digits.
impl From<u64> for Reference {
    fn from(number: u64) -> Self {
        number.to_string().parse().expect("a number has at most 20 digits")
    }
}

impl<const MIN: usize, const MAX: usize> FromStr for Text<MIN, MAX> {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        Self::from_bytes(text.as_bytes())
    }
}

impl<const MIN: usize, const MAX: usize> fmt::Display for Text<MIN, MAX> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl<const MIN: usize, const MAX: usize> fmt::Debug for Text<MIN, MAX> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

/// Bytes and strings have the same canonical form, and bytes need not be checked for UTF-8 as well.
impl<const MIN: usize, const MAX: usize> Serialize for Text<MIN, MAX> {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.serialize_str(self.as_str())
        } else {
            to.serialize_bytes(self.as_bytes())
        }
    }
}

impl<'de, const MIN: usize, const MAX: usize> Deserialize<'de> for Text<MIN, MAX> {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            from.deserialize_str(Characters)
        } else {
            from.deserialize_bytes(Characters)
        }
    }
}

struct Characters<const MIN: usize, const MAX: usize>;

impl<const MIN: usize, const MAX: usize> de::Visitor<'_> for Characters<MIN, MAX> {
    type Value = Text<MIN, MAX>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a string of {MIN} to {MAX} printable ASCII characters")
    }

    #[inline]
    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Self::Value, E> {
        Text::from_bytes(bytes).map_err(E::custom)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        self.visit_bytes(text.as_bytes())
    }
}

impl<const MIN: usize, const MAX: usize> JsonSchema for Text<MIN, MAX> {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        format!("Text{MAX}").into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "type": "string",
            "pattern": "^[ -~]*$",
            "minLength": MIN,
            "maxLength": MAX,
            "examples": ["TRD-2027-0001"],
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_text_is_a_string_of_printable_ascii_within_its_length() {
        let reference: Reference = "TRD-2027-0001".parse().unwrap();
        assert_eq!(codec::encode(&reference), codec::encode("TRD-2027-0001"));
        assert_eq!(serde_json::json!(reference), "TRD-2027-0001");
        for wrong in ["x".repeat(36), "a\nb".into(), "a\0".into(), "Zürich".into()] {
            assert!(codec::decode::<Reference>(&codec::encode(&wrong)).is_err(), "{wrong}");
        }
        assert!("".parse::<TradeId>().is_err() && "x".repeat(52).parse::<TradeId>().is_ok());
    }
}
