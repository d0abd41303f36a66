//! Snapshots of the state: taken while running, started from, and passed to peers far behind.
//!
//! The `schedule` says after which blocks to take one. The `writer` writes it, puts it in the
//! `store` once it is certified, and prunes the history behind it. Peers get it by `message`s.
//! `state_sync` decides when this validator needs one of theirs, and a `download` fetches it.

mod download;
pub mod message;
mod schedule;
mod search;
pub(crate) mod state_sync;
mod store;
pub(crate) mod writer;

pub(crate) use self::{schedule::Schedule, search::Search, store::SnapshotStore};
