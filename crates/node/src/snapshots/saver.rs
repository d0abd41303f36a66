//! The execution thread's part: it begins snapshots and deltas when they are due, and hands them over.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    thread,
    time::{Duration, Instant},
};

use tallyrun_executor::Team;
use tallyrun_protocol::{Checkpoint, ValidatorId};
use tallyrun_state::{Delta, Snapshot, State};

use super::{Job, SnapshotStore, delta_writer, schedule::Schedule, writer};
use crate::{certification::ExecutedBlock, setup::config::History};

/// While the writer has no room for a delta, its changes go into the next. After so many times they are
/// dropped, to bound memory, and no delta counts until the next snapshot.
const MAX_PUT_OFF: u32 = 3;
/// The writer notices after every few megabytes that a snapshot is no longer wanted.
const MAX_WAIT_FOR_WRITER: Duration = Duration::from_millis(500);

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
    /// See [`Wanted`](super::job::Wanted).
    wanted: Arc<()>,
    /// The same for snapshots, which a day's close can displace.
    snapshots_wanted: Arc<()>,
    last_was_a_close: bool,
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
        let base = store.newest_below(start.height + 1).map(|base| base.checkpoint());
        let schedule = Schedule::new(settings, who, &start, base, Instant::now());
        Self {
            writers,
            store,
            schedule,
            put_off: 0,
            wanted: Arc::default(),
            snapshots_wanted: Arc::default(),
            last_was_a_close: false,
        }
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
        let job = Job::new(delta, block, &self.wanted);
        self.put_off += 1;
        if self.writers.deltas.try_send(job).is_ok() || self.put_off > MAX_PUT_OFF {
            state.log_changes_above(block.checkpoint.height);
            self.put_off = 0;
        }
    }

    /// To be asked after every committed block.
    pub(crate) fn is_snapshot_due(&mut self, checkpoint: &Checkpoint) -> bool {
        self.schedule.is_over_budget = self.store.holds_up_retention.load(Relaxed);
        self.schedule.is_due(checkpoint, Instant::now(), || self.store.bytes_while_deltas_follow())
    }

    /// `block` is the state's last.
    pub(crate) fn save_snapshot(&mut self, block: &Arc<ExecutedBlock>, state: &mut State) {
        self.begin_snapshot(block, state, false);
    }

    /// The same for the last block of a day. No other will do, so an ordinary snapshot gives way to it.
    pub(crate) fn save_close(&mut self, block: &Arc<ExecutedBlock>, state: &mut State) {
        if state.has_snapshot() && !self.last_was_a_close {
            self.snapshots_wanted = Arc::default();
            let asked = Instant::now();
            while state.has_snapshot() && asked.elapsed() < MAX_WAIT_FOR_WRITER {
                thread::sleep(Duration::from_millis(2));
            }
        }
        if state.has_snapshot() {
            let height = block.checkpoint.height.0;
            tracing::warn!(
                height,
                "a day's close is not kept: the last snapshot is still being written"
            );
        }
        self.begin_snapshot(block, state, true);
    }

    fn begin_snapshot(&mut self, block: &Arc<ExecutedBlock>, state: &mut State, is_close: bool) {
        let Some(snapshot) = state.snapshot() else { return };
        if state.logs_changes_above().is_none() {
            state.log_changes_above(block.checkpoint.height);
        }
        self.hand_over(snapshot, block, is_close);
    }

    /// For one that was begun before its `block` had committed.
    pub(crate) fn save_begun(&mut self, snapshot: Snapshot, block: &Arc<ExecutedBlock>) {
        self.hand_over(snapshot, block, false);
    }

    fn hand_over(&mut self, snapshot: Snapshot, block: &Arc<ExecutedBlock>, is_close: bool) {
        self.last_was_a_close = is_close;
        let job = Job::new(writer::Begun { snapshot, is_close }, block, &self.snapshots_wanted);
        // The writer is gone only when the validator is stopping.
        let _ = self.writers.snapshots.send(job);
    }

    /// They give up what they have of this state.
    pub(crate) fn into_writers(self) -> Writers {
        self.writers
    }
}
