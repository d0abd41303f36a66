//! The blocks that a simulated validator executes ahead of their commit.

use std::collections::BTreeMap;

use tallyrun_protocol::{Block, Checkpoint, Height};

use super::succession::Succession;

/// By height, each with its checkpoint once it has been executed.
#[derive(Default)]
pub(super) struct Tentative(BTreeMap<Height, (Block, Option<Checkpoint>)>);

impl Tentative {
    pub(super) fn offer(&mut self, block: Block) {
        self.0.retain(|&height, _| height < block.height);
        self.0.insert(block.height, (block, None));
    }

    /// What the first block that is left to execute comes to, if it descends from `committed`.
    pub(super) fn next(
        &mut self,
        committed: Checkpoint,
        succession: &Succession,
    ) -> Option<Checkpoint> {
        self.0.retain(|&height, _| height > committed.height);
        let mut last = committed;
        for (block, executed) in self.0.values() {
            if block.parent != last.block {
                break;
            }
            last = succession.checkpoint(block, &last);
            if executed.is_none() {
                return Some(last);
            }
        }
        None
    }

    pub(super) fn executed(&mut self, checkpoint: Checkpoint) {
        let found = self.0.get_mut(&checkpoint.height);
        if let Some((_, executed)) = found.filter(|(block, _)| block.id() == checkpoint.block) {
            *executed = Some(checkpoint);
        }
    }

    pub(super) fn has_executed(&self, checkpoint: &Checkpoint) -> bool {
        self.0.get(&checkpoint.height).is_some_and(|(_, it)| it.as_ref() == Some(checkpoint))
    }
}
