//! What a party can ask of the ledger.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{AccountId, AssetId, Malformed, PartyId, PublicKey, json::Decimal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Transaction {
    Transfer {
        from: AccountId,
        to: AccountId,
        asset: AssetId,
        #[serde(with = "Decimal")]
        quantity: u64,
    },
    /// `from` delivers `quantity` of the security `asset` to `to`, who pays `cash`.
    Trade {
        from: AccountId,
        to: AccountId,
        asset: AssetId,
        #[serde(with = "Decimal")]
        quantity: u64,
        #[serde(with = "Decimal")]
        cash: u64,
    },
    /// Moves the whole balance, even if that is zero.
    Sweep {
        from: AccountId,
        to: AccountId,
        asset: AssetId,
    },
    OpenAccount {
        member: PartyId,
    },
    Freeze {
        account: AccountId,
    },
    Unfreeze {
        account: AccountId,
    },
    CreateAsset {
        issuer: PartyId,
        symbol: Symbol,
        decimals: u8,
    },
    Issue {
        to: AccountId,
        asset: AssetId,
        #[serde(with = "Decimal")]
        quantity: u64,
    },
    Redeem {
        from: AccountId,
        asset: AssetId,
        #[serde(with = "Decimal")]
        quantity: u64,
    },
    AdmitParty {
        role: Role,
        key: PublicKey,
    },
    RotateKey {
        party: PartyId,
        key: PublicKey,
    },
    GrantMandate {
        member: PartyId,
        venue: PartyId,
    },
    RevokeMandate {
        member: PartyId,
        venue: PartyId,
    },
}

impl Transaction {
    /// More would leave no room for a whole unit in 64 bits.
    pub const MAX_DECIMALS: u8 = 18;

    /// Refuses what makes no sense in any state of the ledger.
    pub fn check(&self) -> Result<(), Malformed> {
        use Transaction::*;
        match *self {
            Transfer { from, to, .. } | Trade { from, to, .. } | Sweep { from, to, .. }
                if from == to =>
            {
                Err(Malformed::SameAccount)
            }
            Transfer { quantity: 0, .. }
            | Trade { quantity: 0, .. }
            | Trade { cash: 0, .. }
            | Issue { quantity: 0, .. }
            | Redeem { quantity: 0, .. } => Err(Malformed::ZeroAmount),
            Trade { asset: AssetId::CASH, .. } => Err(Malformed::CashAsSecurity),
            CreateAsset { decimals, .. } if decimals > Self::MAX_DECIMALS => {
                Err(Malformed::Decimals)
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Member,
    Venue,
    Issuer,
}

/// An asset's name: up to 12 capitals, digits, dots and dashes, which is room for an ISIN.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "String", into = "String")]
#[schemars(extend("pattern" = "^[A-Z0-9.-]{1,12}$"))]
pub struct Symbol([u8; 12]);

impl Symbol {
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a symbol is ASCII").trim_end_matches('\0')
    }
}

impl FromStr for Symbol {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = [0; 12];
        let allowed = |byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'.' | b'-');
        if !(1..=bytes.len()).contains(&text.len()) || !text.bytes().all(allowed) {
            return Err("a symbol is 1 to 12 capitals, digits, dots or dashes");
        }
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }
}

impl TryFrom<String> for Symbol {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Symbol> for String {
    fn from(symbol: Symbol) -> Self {
        symbol.as_str().into()
    }
}

impl fmt::Display for Symbol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for Symbol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}
