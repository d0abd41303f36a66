//! What each sweep of a block moved, for its result.
//!
//! The executor reports only whether a transaction succeeded. It may run one twice, but the run that
//! counts is always the last. So a sweep notes its amount each time, and what is left at the end is
//! the truth about each that settled.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A place for each transaction of the block, by its index. The executor's own synchronisation
/// orders the runs of one transaction, and puts all of them before the reading.
pub(crate) struct Swept(Box<[AtomicU64]>);

impl Swept {
    pub(crate) fn new(transactions: usize) -> Self {
        Self((0..transactions).map(|_| AtomicU64::new(0)).collect())
    }

    pub(crate) fn note(&self, index: u32, amount: u64) {
        self.0[index as usize].store(amount, Relaxed);
    }

    pub(crate) fn amount(&self, index: u32) -> u64 {
        self.0[index as usize].load(Relaxed)
    }
}
