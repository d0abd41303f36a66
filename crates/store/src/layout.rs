//! The folders inside a data folder.

pub(crate) const CHAIN: &str = "chain";
pub(crate) const RESULTS: &str = "results";
/// Inside [`RESULTS`] and each stretch of [`BACKFILL`], so that it goes when they go.
pub(crate) const IDS: &str = "ids";
pub(crate) const BACKFILL: &str = "backfill";
pub(crate) const RECOMPUTED: &str = "recomputed";
pub(crate) const STRANDED: &str = "stranded";
/// A file.
pub(crate) const CHECKPOINTS: &str = "checkpoints";
