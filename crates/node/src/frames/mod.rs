//! What validators say to each other, and how a request for history or a snapshot is answered.

pub mod backfill;
#[cfg(feature = "next-protocol")]
mod compact_batch;
pub(crate) mod courier;
pub(crate) mod dialect;
pub(crate) mod packed;
pub(crate) mod peer_message;
pub(crate) mod post;
pub(crate) mod sign_of_life;
pub mod snapshots;
