//! A member's leave for a venue to sign its side of trades, and how far that leave goes.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{PartyId, Timestamp, json::OptionalDecimal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Mandate {
    pub member: PartyId,
    pub venue: PartyId,
    #[serde(default)]
    pub limits: MandateLimits,
}

/// The default has none. A day runs from midnight UTC by block time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MandateLimits {
    /// The last block time at which the mandate is in force.
    pub until: Option<Timestamp>,
    /// The most that the venue can make the member pay in a day, from all its accounts together.
    #[serde(with = "OptionalDecimal")]
    pub cash_per_day: Option<u64>,
    /// The most units of securities that it can make the member deliver in a day. The ledger knows
    /// no prices, so a limit on cash alone would let the venue sell everything for a cent.
    #[serde(with = "OptionalDecimal")]
    pub units_per_day: Option<u64>,
}
