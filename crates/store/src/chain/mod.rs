//! The durable side: consensus's records in a log.
//!
//! A batch is written once, before any vote for it. The commit that orders it refers to it by its place.

mod history;
mod writer;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Epoch, Height, ValidatorId};

pub(crate) use self::{history::History, writer::Chain};
use crate::log::Place;

/// A record is a label and then a body. The label is all that a search or a scan has to decode.
#[derive(Debug, Serialize, Deserialize)]
enum Label {
    Safety,
    Block(Height),
    Batch {
        lane: ValidatorId,
        sequence: u64,
    },
    /// The body is the block and its QC.
    Commit(Commit),
    Evidence,
    Epoch(Epoch),
}

#[derive(Debug, Serialize, Deserialize)]
struct Commit {
    height: Height,
    /// The chain has no gap from this height on. It is above `height` for a restored block.
    unbroken_from: Height,
    /// The sequence that each lane has reached.
    cut: Vec<u64>,
    /// With their lanes, in the order of execution.
    batches: Vec<(ValidatorId, Place)>,
}
