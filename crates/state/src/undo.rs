//! Executing a block before it has committed, and taking it back if it never does.
//!
//! A *tentative* block is executed in place like any other, and leaves an undo record. The records
//! form a stack: the oldest is dropped when its block commits, and the newest is applied when its
//! block is abandoned. Undoing hashes the restored state again, and must arrive at the parent's root.
//!
//! Whoever adds a part to the state must decide how it is undone, or [`State::undo`] and
//! `Accounts::undo` do not compile. A part whose copies share memory, as the registry's do, is simply
//! kept in the record.

use tallyrun_executor::Team;

use crate::{State, summarize};

impl State {
    /// How many of the last blocks can still be undone.
    pub fn tentative_blocks(&self) -> usize {
        self.tentative.len()
    }

    /// The oldest tentative block has committed, and can no longer be undone.
    pub fn confirm(&mut self) {
        self.tentative.pop_front().expect("a block is tentative");
    }

    /// Takes back the newest tentative block.
    pub fn undo(&mut self, team: Team<'_>) {
        let Self {
            network: _,
            checkpoint,
            ancestry,
            summary,
            accounts,
            registry,
            seen,
            tentative,
            change_log,
        } = self;
        let before = tentative.pop_back().expect("a block is tentative");
        // The log is empty if this block has already gone into a delta.
        if let Some(log) = change_log {
            log.blocks.pop_back();
        }
        let mut accounts = accounts.write();
        (*checkpoint, *ancestry, *registry) = (before.checkpoint, before.ancestry, before.registry);
        accounts.undo(before.accounts, registry.clone(), team);
        seen.undo(before.seen);
        *summary = summarize(&accounts, seen);
        assert_eq!(
            summary.root(),
            checkpoint.state_root,
            "undoing a block restores its parent's root"
        );
    }
}
