//! Handing execution the committed blocks that were damaged before it came to them.
//!
//! They may have no certified checkpoint until this validator has executed them, so they cannot be filled in
//! as a gap is. Afterwards they are a gap like any other.

use std::time::{Duration, Instant};

use tallyrun_protocol::Height;
use tallyrun_store::Error;

use super::{by_id::ById, filler::Filler};
use crate::sync::replies::Stopped;

const POLL: Duration = Duration::from_millis(2);
/// If a block takes longer to execute, the rest are left for the next round.
const PATIENCE: Duration = Duration::from_secs(10);

impl Filler {
    pub(super) fn feed_execution(&self, blocks: &mut ById) -> Result<(), Stopped> {
        let executed = || self.certification.progress().executed;
        let Some(first) = self.certification.last_executed().map(|it| it.height + 1) else {
            return Ok(());
        };
        if self.history.with_blocks().contains(first) {
            return Ok(());
        }
        let is_damaged =
            |&it: &Height| matches!(self.history.committed(it), Err(Error::Damaged { .. }));
        let Some(top) = (first.0..).map(Height).take_while(is_damaged).last() else {
            return Ok(());
        };
        let held = |height| Some(self.history.block(height).ok()??.0);
        let id = held(top).map(|it| it.id()).or_else(|| held(top + 1).map(|child| child.parent));
        let Some(id) = id else { return Ok(()) };
        for header in blocks.headers((first, top), id, None)?.unwrap_or_default() {
            let Some(committed) = blocks.whole(header)? else { break };
            let (height, started) = (committed.block.height, Instant::now());
            self.execution_queue.supply(committed);
            while executed() < height {
                if started.elapsed() >= PATIENCE {
                    return Ok(());
                }
                self.replies.ignore_for(POLL)?;
            }
        }
        Ok(())
    }
}
