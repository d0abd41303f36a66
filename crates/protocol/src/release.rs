//! Which software a validator runs.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::NEWEST_PROTOCOL;

/// A validator's own word on its software. It is for people to read, and tells its peers which frames it
/// knows. What decides whether the protocol may be raised is what validators have declared on the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Release {
    /// Such as `0.3.0`.
    pub software: String,
    /// The highest version of the protocol that it can take part in.
    pub newest_protocol: u32,
}

impl Release {
    const MAX_NAME_BYTES: usize = 64;

    /// This build's.
    pub fn current() -> Self {
        let suffix = if cfg!(feature = "next-protocol") { "+next" } else { "" };
        let software = [env!("CARGO_PKG_VERSION"), suffix].concat();
        Self { software, newest_protocol: NEWEST_PROTOCOL }
    }

    /// Whether a peer's word is fit to be shown on a page or a terminal.
    pub fn is_well_formed(&self) -> bool {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".+-".contains(&byte);
        self.software.len() <= Self::MAX_NAME_BYTES && self.software.bytes().all(is_allowed)
    }
}
