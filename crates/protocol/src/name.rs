//! The names by which people know parties and assets.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Text;

/// Up to 64 letters, digits, dots, underscores and dashes. No two parties have the same, and it never changes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema,
)]
#[serde(try_from = "Text<1, 64>")]
#[schemars(extend("pattern" = "^[A-Za-z0-9._-]{1,64}$"))]
pub struct PartyName(Text<1, 64>);

const FORM: &str = "a name has 1 to 64 letters, digits and `._-`";

impl PartyName {
    pub fn as_str(&self) -> &str {
        self.0.as_str()
    }

    /// Such a name could be taken for an id, so no new party may have one.
    pub fn is_numeric(&self) -> bool {
        self.0.as_bytes().iter().all(u8::is_ascii_digit)
    }
}

impl TryFrom<Text<1, 64>> for PartyName {
    type Error = &'static str;

    fn try_from(text: Text<1, 64>) -> Result<Self, Self::Error> {
        let is_allowed = |byte: &u8| byte.is_ascii_alphanumeric() || b"._-".contains(byte);
        text.as_bytes().iter().all(is_allowed).then_some(Self(text)).ok_or(FORM)
    }
}

impl FromStr for PartyName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse::<Text<1, 64>>().map_err(|_| FORM)?.try_into()
    }
}

impl fmt::Display for PartyName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An asset's name: up to 12 capitals, digits, dots and dashes, which is room for an ISIN.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema,
)]
#[serde(try_from = "String")]
#[schemars(with = "String", extend("pattern" = "^[A-Z0-9.-]{1,12}$"))]
pub struct Symbol(Text<1, 12>);

impl FromStr for Symbol {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_allowed = |byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'.' | b'-');
        let symbol = text.parse().ok().filter(|_| text.bytes().all(is_allowed));
        symbol.map(Self).ok_or("a symbol is 1 to 12 capitals, digits, dots or dashes")
    }
}

impl TryFrom<String> for Symbol {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for Symbol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
