//! What the other threads tell the ordering thread.

use std::{iter, sync::Arc, time::Instant};

use tallyrun_admission::lag::Transactions;
use tallyrun_consensus::SyncId;
use tallyrun_protocol::{Block, Checkpoint, Envelope, EpochChange, EpochRecord, LaneLimits};
use tokio::sync::mpsc;

use crate::setup::config::Config;

/// Unbounded, but the ordering thread empties it at every wake-up, and the ingress sends no more than
/// the lane has room for.
#[derive(Clone)]
pub(crate) struct Mailbox {
    inputs: mpsc::UnboundedSender<Input>,
    admissions: mpsc::UnboundedSender<Input>,
}

/// The ordering thread's end.
pub(crate) struct Inbox {
    inputs: mpsc::UnboundedReceiver<Input>,
    admissions: mpsc::UnboundedReceiver<Input>,
}

impl Mailbox {
    pub(crate) fn new() -> (Self, Inbox) {
        let (inputs, admissions) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let inbox = Inbox { inputs: inputs.1, admissions: admissions.1 };
        (Self { inputs: inputs.0, admissions: admissions.0 }, inbox)
    }

    pub(crate) fn tell(&self, input: Input) {
        let queue =
            if matches!(input, Input::Submit(..)) { &self.admissions } else { &self.inputs };
        // The ordering thread is gone only when the validator is stopping.
        let _ = queue.send(input);
    }
}

impl Inbox {
    /// While a `batch_is_gathering`, further envelopes are no reason to wake: they are taken before it is sealed.
    pub(crate) async fn next(&mut self, batch_is_gathering: bool) -> Option<Input> {
        tokio::select! {
            biased;
            input = self.inputs.recv() => input,
            input = self.admissions.recv(), if !batch_is_gathering => input,
        }
    }

    pub(crate) fn drain(&mut self) -> impl Iterator<Item = Input> {
        iter::from_fn(|| self.inputs.try_recv().or_else(|_| self.admissions.try_recv()).ok())
    }
}

pub(crate) enum Input {
    /// Envelopes that the ingress admitted, and when.
    Submit(Vec<Envelope>, Instant),
    Synced(SyncId),
    /// The peers' addresses in it may be new.
    Reloaded(Arc<Config>),
    /// `full` also holds while a sync finds no room.
    DiskSpace {
        free_bytes: u64,
        full: bool,
    },
    /// Of a committed block, with the limits in the state after it, and how many transactions it had.
    Executed(Checkpoint, LaneLimits, Transactions),
    ExecutedTentatively(Checkpoint),
    /// What executing a closing block, tentatively or not, has made the next epoch.
    NextEpoch(EpochRecord),
    /// From a peer, and not yet verified.
    EpochChanges(Vec<Arc<EpochChange>>),
    /// The time after the start in which to hear of later epochs is over.
    Listened,
    /// A verified seal proves that this block has committed.
    Sealed(Block),
    /// The state now comes from a snapshot taken after this block.
    Restored(Block),
}
