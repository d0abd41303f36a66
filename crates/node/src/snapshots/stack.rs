//! A snapshot with the deltas that lead on from it.

use std::sync::Arc;

use tallyrun_protocol::{Digest, Genesis, Height};
use tallyrun_state::{DeltaFile, SavedState, Seal, SnapshotError, SnapshotFile, State};

#[derive(Clone)]
pub(crate) struct Stack {
    pub base: Arc<SnapshotFile>,
    pub deltas: Vec<Arc<DeltaFile>>,
}

impl Stack {
    /// Takes of these deltas, whose heights must rise, as many as it can without a gap.
    pub(super) fn new<'a>(
        base: &Arc<SnapshotFile>,
        deltas: impl IntoIterator<Item = &'a Arc<DeltaFile>>,
    ) -> Self {
        let mut stack = Self { base: base.clone(), deltas: Vec::new() };
        for delta in deltas {
            if delta.follows(stack.height()) {
                stack.deltas.push(delta.clone());
            }
        }
        stack
    }

    pub(crate) fn height(&self) -> Height {
        self.deltas.last().map_or(self.base.checkpoint(), |last| last.checkpoint()).height
    }

    pub(crate) fn seal(&self) -> Option<&Seal> {
        self.deltas.last().map_or(self.base.seal(), |last| last.seal())
    }

    pub(super) fn open(&self, network: Digest) -> Result<SavedState, SnapshotError> {
        SavedState::new(network, self.base.clone(), self.deltas.clone())
    }

    pub(super) fn load(&self, genesis: &Genesis) -> Result<State, SnapshotError> {
        if self.deltas.is_empty() {
            return self.base.load(genesis);
        }
        self.open(genesis.network())?.load()
    }
}
