//! How much of every validator's memory and disk one party may take up.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::json::Count;

/// A party's limits, or how much of each it has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    /// The accounts of a member.
    #[serde(with = "Count")]
    pub accounts: u64,
    /// A holding is a balance above zero of one security in one account. It counts for the party
    /// that brought it about, and emptying it gives the room to the account's member.
    #[serde(with = "Count")]
    pub holdings: u64,
    /// The assets of an issuer.
    #[serde(with = "Count")]
    pub assets: u64,
    /// A member's instructions that are pending, and two fifths of those that have ended and are remembered.
    #[serde(with = "Count")]
    pub instructions: u64,
    /// The work of the envelopes whose first signer the party is, in one day of block time (UTC).
    #[serde(with = "Count")]
    pub work_per_day: u64,
}

impl Quotas {
    /// What the ceremony proposes: about four times the average member's part of a network with 100
    /// members, 25 million accounts and 40,000 transactions a second.
    pub const STANDARD: Self = Self {
        accounts: 1_000_000,
        holdings: 4_000_000,
        assets: 10_000,
        instructions: 1_000_000,
        work_per_day: 8 << 30,
    };
}

impl fmt::Display for Quotas {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { accounts, holdings, assets, instructions, work_per_day } = self;
        write!(
            f,
            "{accounts} accounts, {holdings} holdings, {assets} assets, \
             {instructions} instructions, {work_per_day} work a day"
        )
    }
}
