//! A snapshot or a delta on its way from the execution thread to its writer.

use std::{
    io,
    sync::{Arc, Weak},
};

use crate::certification::ExecutedBlock;

pub(crate) struct Job<T> {
    pub contents: T,
    /// The last that it includes.
    pub block: Arc<ExecutedBlock>,
    pub wanted: Wanted,
}

impl<T> Job<T> {
    pub(super) fn new(contents: T, block: &Arc<ExecutedBlock>, wanted: &Arc<()>) -> Self {
        Self { contents, block: block.clone(), wanted: Wanted(Arc::downgrade(wanted)) }
    }
}

/// It dangles once execution has stopped, or gone on from another state. The block then gets no proof, and
/// a snapshot would keep the old state in memory.
#[derive(Clone)]
pub(crate) struct Wanted(pub Weak<()>);

impl Wanted {
    pub(super) fn check(&self) -> io::Result<()> {
        self.0.upgrade().map(drop).ok_or_else(|| io::Error::other("its state is gone"))
    }
}
