//! The folders inside a data folder.

pub const CHAIN: &str = "chain";
pub const RESULTS: &str = "results";
/// Inside [`RESULTS`] and each stretch of [`BACKFILL`], so that it goes when they go.
pub const IDS: &str = "ids";
pub const BACKFILL: &str = "backfill";
