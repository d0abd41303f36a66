//! What the other threads tell the ordering thread.

use std::time::Instant;

use tallyrun_consensus::{Standing, SyncId};
use tallyrun_protocol::{Block, Checkpoint, Envelope};
use tokio::sync::oneshot;

pub enum Input {
    /// Envelopes that the ingress admitted, and when.
    Submit(Vec<Envelope>, Instant),
    Synced(SyncId),
    /// Of a committed block.
    Executed(Checkpoint),
    ExecutedTentatively(Checkpoint),
    /// The state now comes from a snapshot taken after this block.
    Restored(Block),
    Standings(oneshot::Sender<Vec<Standing>>),
}
