//! The execution thread's part: it begins snapshots and deltas when they are due, and hands them over.

use std::{
    sync::{Arc, mpsc},
    time::Instant,
};

use tallyrun_executor::Team;
use tallyrun_protocol::{Checkpoint, ValidatorId};
use tallyrun_state::{Delta, State};

use super::{Job, SnapshotStore, delta_writer, job::Wanted, schedule::Schedule, writer};
use crate::{certification::ExecutedBlock, setup::config::History};

/// While the writer has no room for a delta, its changes go into the next. After so many times they are
/// dropped, to bound memory, and no delta counts until the next snapshot.
const MAX_PUT_OFF: u32 = 3;

/// The ways to the two writers.
pub(crate) struct Writers {
    pub snapshots: mpsc::Sender<writer::Job>,
    pub deltas: mpsc::SyncSender<delta_writer::Job>,
}

/// It serves one state, from its loading on.
pub(crate) struct Saver {
    writers: Writers,
    store: Arc<SnapshotStore>,
    schedule: Schedule,
    put_off: u32,
    /// See [`Wanted`].
    wanted: Arc<()>,
}

impl Saver {
    pub(crate) fn new(
        (writers, store): (Writers, Arc<SnapshotStore>),
        settings: &History,
        who: (ValidatorId, usize),
        state: &mut State,
    ) -> Self {
        let start = state.checkpoint();
        if store.has_base() {
            state.log_changes_above(start.height);
        }
        let base = store.newest_below(start.height + 1).map(|base| base.checkpoint().time);
        let schedule = Schedule::new(settings, who, &start, base, Instant::now());
        Self { writers, store, schedule, put_off: 0, wanted: Arc::default() }
    }

    /// To be asked as soon as a block has been executed, so that none is ever undone for a delta.
    pub(crate) fn delta_after(
        &self,
        parent: &Checkpoint,
        state: &State,
        team: Team<'_>,
    ) -> Option<Delta> {
        self.schedule.is_delta_due(parent, &state.checkpoint()).then(|| state.delta(team))?
    }

    /// The delta's last block has committed.
    pub(crate) fn save_delta(
        &mut self,
        delta: Delta,
        block: &Arc<ExecutedBlock>,
        state: &mut State,
    ) {
        self.schedule.delta_was_due(&block.checkpoint);
        let job = self.job(delta, block);
        self.put_off += 1;
        if self.writers.deltas.try_send(job).is_ok() || self.put_off > MAX_PUT_OFF {
            state.log_changes_above(block.checkpoint.height);
            self.put_off = 0;
        }
    }

    /// To be asked after every committed block.
    pub(crate) fn is_snapshot_due(&mut self, checkpoint: &Checkpoint) -> bool {
        self.schedule.is_due(checkpoint, Instant::now(), || self.store.bytes_while_deltas_follow())
    }

    /// `block` is the state's last.
    pub(crate) fn save_snapshot(&self, block: &Arc<ExecutedBlock>, state: &mut State) {
        let Some(snapshot) = state.snapshot() else { return };
        if state.logs_changes_above().is_none() {
            state.log_changes_above(block.checkpoint.height);
        }
        // The writer is gone only when the validator is stopping.
        let _ = self.writers.snapshots.send(self.job(snapshot, block));
    }

    fn job<T>(&self, contents: T, block: &Arc<ExecutedBlock>) -> Job<T> {
        Job { contents, block: block.clone(), wanted: Wanted(Arc::downgrade(&self.wanted)) }
    }

    /// They give up what they have of this state.
    pub(crate) fn into_writers(self) -> Writers {
        self.writers
    }
}
