//! This validator's snapshots of the state: taken while running, and started from.
//!
//! The `schedule` says after which blocks to take one. The `writer` writes it, puts it in the
//! `store` once it is certified, and prunes the history behind it.

mod schedule;
pub(crate) mod store;
pub(crate) mod writer;

pub(crate) use self::{schedule::Schedule, store::SnapshotStore};
