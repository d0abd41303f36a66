//! Helping peers that are behind, and catching up from them: old blocks, snapshots of the state,
//! and the history that a snapshot skips.

pub mod backfill;
pub mod epochs;
pub mod queries;
pub mod snapshots;
