//! Helping peers that are behind, and catching up from them: old blocks, and snapshots of the state.

pub mod budget;
pub mod queries;
pub mod snapshots;
