//! Handing execution the committed blocks that were damaged before it came to them.
//!
//! They may have no certified checkpoint until this validator has executed them, so they cannot be filled in
//! as a gap is. Afterwards they are a gap like any other.

use std::time::{Duration, Instant};

use anyhow::Result;
use tallyrun_protocol::Height;
use tallyrun_store::Error;

use super::{
    by_id::ById,
    filler::Filler,
    schedule::{Gap, Obstacle},
};

/// If a block takes longer to execute, the rest are left for the next turn.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(2);

impl Filler {
    /// The damaged blocks that execution is waiting for, if it is.
    pub(super) fn unexecuted(&self) -> Option<Gap> {
        let first = self.certification.last_executed()?.height + 1;
        if self.history.with_blocks().contains(first) {
            return None;
        }
        let is_damaged =
            |&it: &Height| matches!(self.history.committed(it), Err(Error::Damaged { .. }));
        Some(first..=(first.0..).map(Height).take_while(is_damaged).last()?)
    }

    pub(super) fn feed_execution(&self, gap: &Gap, blocks: &mut ById) -> Result<bool> {
        let (top, held) = (*gap.end(), |height| Some(self.history.block(height).ok()??.0));
        let id = held(top).map(|it| it.id()).or_else(|| held(top + 1).map(|child| child.parent));
        for committed in blocks.chain(gap, id.ok_or(Obstacle::NoSource)?, None)? {
            let (height, started) = (committed.block.height, Instant::now());
            blocks.found.batches.remove(&committed.block.id());
            self.execution_queue.supply(committed);
            while self.certification.progress().executed < height {
                if started.elapsed() >= PATIENCE {
                    return Ok(true);
                }
                blocks.fetcher.rest_until(Instant::now() + POLL)?;
            }
        }
        Ok(blocks.outcome?)
    }
}
