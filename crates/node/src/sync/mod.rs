//! Helping peers that are behind, and catching up from them: old blocks, snapshots of the state,
//! and the history that a snapshot skips.

pub(crate) mod backfill;
pub(crate) mod epochs;
pub(crate) mod first_start;
pub(crate) mod own_ends;
pub(crate) mod queries;
mod rationing;
pub(crate) mod replies;
pub(crate) mod rival_ends;
pub(crate) mod snapshots;
pub(crate) mod twins;
