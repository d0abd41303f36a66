//! Numbers that must not be mistaken for each other.

use std::{fmt, num::ParseIntError, ops::Add, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize, Serializer};

use crate::json::Count;

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($(#[$form:meta])* $int:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Deserialize, JsonSchema)]
        #[serde(transparent)]
        pub struct $name($(#[$form])* pub $int);

        /// A derived one is not inlined, and a call takes longer than writing the number.
        impl Serialize for $name {
            #[inline(always)]
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                match <$int>::BITS {
                    u64::BITS => Count::serialize(&self.0.into(), to),
                    _ => self.0.serialize(to),
                }
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }
    )*};
}

numbers! {
    /// The seat of a validator or an observer, which is also the number of its lane.
    ValidatorId(u16);
    /// One term of a set of validators.
    Epoch(#[serde(with = "Count")] u64);
    /// One leader's turn. A view yields at most one certified block. Each epoch counts its own.
    View(#[serde(with = "Count")] u64);
    /// A block's place in the chain. The genesis is at height 0.
    Height(#[serde(with = "Count")] u64);
    /// Milliseconds since the Unix epoch.
    Timestamp(#[serde(with = "Count")] u64);
    AccountId(#[serde(with = "Count")] u64);
    AssetId(#[serde(with = "Count")] u64);
    PartyId(#[serde(with = "Count")] u64);
    /// A decision that a governor has put to the others.
    MotionId(#[serde(with = "Count")] u64);
}

/// These come from outside, so adding to one saturates instead of overflowing.
macro_rules! counters {
    ($($name:ident),*) => {$(
        impl Add<u64> for $name {
            type Output = Self;

            fn add(self, steps: u64) -> Self {
                Self(self.0.saturating_add(steps))
            }
        }

        impl $name {
            /// How far this is past `earlier`; zero if it is not.
            pub fn since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }
    )*};
}

counters!(Epoch, View, Height, Timestamp);

impl ValidatorId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl Timestamp {
    pub const DAY_MS: u64 = 86_400_000;

    /// The number of its day in UTC.
    pub fn day(self) -> u64 {
        self.0 / Self::DAY_MS
    }
}

impl AssetId {
    pub const CASH: Self = Self(0);
}
