//! What the other threads tell the ordering thread.

use std::{sync::Arc, time::Instant};

use tallyrun_consensus::SyncId;
use tallyrun_protocol::{Block, Checkpoint, Envelope, EpochChange, EpochRecord, LaneLimits};
use tokio::sync::mpsc;

use crate::{admission::lag::Transactions, setup::config::Config};

/// Unbounded, but the ordering thread empties it at every wake-up, and the ingress sends no more than
/// the lane has room for.
#[derive(Clone)]
pub(crate) struct Mailbox(mpsc::UnboundedSender<Input>);

impl Mailbox {
    pub(crate) fn new() -> (Self, mpsc::UnboundedReceiver<Input>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    pub(crate) fn tell(&self, input: Input) {
        // The ordering thread is gone only when the validator is stopping.
        let _ = self.0.send(input);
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
    /// The state now comes from a snapshot taken after this block.
    Restored(Block),
}
