//! What the blocks since the last [`Delta`] have written.

use std::collections::VecDeque;
use std::sync::Arc;

use tallyrun_executor::Team;
use tallyrun_protocol::{Height, PartyId};

use crate::page_tree::Slot;
use crate::shard::{SHARDS, Written};
use crate::{Delta, State};

pub(crate) struct ChangeLog {
    pub since: Height,
    /// One for each later block, the tentative ones included.
    pub blocks: VecDeque<Changes>,
}

/// What one block wrote, by shard.
pub(crate) struct Changes {
    /// With the values, so that a delta needs nothing from the accounts and execution need not wait for it.
    pub accounts: Arc<[Vec<Written>; SHARDS]>,
    /// How many ids it added.
    pub seen: usize,
    pub instructions: Vec<Vec<Slot>>,
    pub obligations: Vec<Vec<Slot>>,
    pub guards: Vec<Slot>,
    /// The members whose cover it has changed.
    pub cover: Vec<PartyId>,
}

impl State {
    /// From now on it logs what the blocks above `height` write, and forgets what those up to there wrote.
    /// At the first call that must be the current height. Later it can be any committed one since. If a block up to there
    /// is undone, that same block must be executed again.
    pub fn log_changes_above(&mut self, height: Height) {
        let since = self.checkpoint.height;
        let log = self.change_log.get_or_insert(ChangeLog { since, blocks: VecDeque::new() });
        assert!(log.since <= height && height <= since);
        log.blocks.drain(..height.since(log.since) as usize);
        log.since = height;
    }

    /// The height above which changes are logged, if they are.
    pub fn logs_changes_above(&self) -> Option<Height> {
        self.change_log.as_ref().map(|log| log.since)
    }

    /// All that is logged, if anything is. Unlike a snapshot it may include tentative blocks.
    pub fn delta(&self, team: Team<'_>) -> Option<Delta> {
        let log = self.change_log.as_ref().filter(|log| !log.blocks.is_empty())?;
        Some(Delta::begin(self, log, team))
    }
}
