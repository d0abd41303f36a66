//! This validator's snapshots of the state: taken while running, and started from.
//!
//! The `schedule` says after which blocks to take a snapshot or a delta, and the `saver` begins them. The
//! `writer` writes a snapshot, puts it in the `store` once it is certified, and prunes the history behind
//! it. The `delta_writer` writes the deltas.

pub(crate) mod closings;
pub(crate) mod delta_writer;
mod job;
pub(crate) mod loans;
pub(crate) mod saver;
mod schedule;
pub(crate) mod sealer;
mod stack;
pub(crate) mod store;
pub(crate) mod writer;

use self::job::Job;
pub(crate) use self::store::SnapshotStore;
