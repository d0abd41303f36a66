//! Filling the top of a gap that no peer has whole, from the blocks that snapshots left stranded on any disk.
//!
//! The block above the gap names the ones that committed, and the checkpoint above it confirms what
//! executing them comes to.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use tallyrun_protocol::{Digest, Height};
use tallyrun_store::{Heights, WholeHeight};

use super::{
    by_id::ById,
    filler::Filler,
    recompute::{Recompute, TURN, execute},
    schedule::{Gap, Obstacle},
};
use crate::sync::replies::Stopped;

/// They wait in memory for their results.
const MAX_BLOCKS: u64 = 16_384;

impl Filler {
    pub(super) fn fill_from_stranded(&self, gap: &Gap, blocks: &mut ById) -> Result<bool> {
        self.room(*gap.end())?;
        let filled = self.recompute.fill_in(gap, self.anchor(gap)?, blocks);
        if let Err(error) = &filled
            && !error.is::<Obstacle>()
            && !error.is::<Stopped>()
        {
            tracing::warn!(height = gap.end().0, "cannot fill in stranded blocks: {error:#}");
            self.give_up_snapshot(error);
            bail!(Obstacle::NoSource);
        }
        filled
    }
}

impl Recompute {
    /// Finds the blocks that lead up to the top of the gap, from the state below it and the blocks that are held since.
    /// They must come to the checkpoint with the id `expected`. Returns whether it has advanced.
    pub(super) fn fill_in(&self, gap: &Gap, expected: Digest, blocks: &mut ById) -> Result<bool> {
        let top = *gap.end();
        let snapshot = self.snapshot_store.newest_below(top);
        let from = snapshot.as_ref().map_or(Height(0), |it| it.checkpoint().height);
        let sealed = snapshot.as_ref().and_then(|it| it.seal()).map(|seal| &seal.block);
        let lacking = Heights::from_iter([from + 1..=top]).without(&self.history.with_blocks());
        let first = lacking.ranges().next().map(|it| *it.start()).filter(|it| gap.contains(it));
        let id = (self.history.block(top + 1).ok().flatten().map(|(above, _)| above.parent))
            .or_else(|| Some(self.history.checkpoint(top).ok()??.block));
        let first = first.filter(|&first| top.since(first) < MAX_BLOCKS);
        let (first, id) = first.zip(id).ok_or(Obstacle::NoSource)?;
        let chain = blocks.chain(&(first..=top), id, sealed)?;
        if chain.last().is_none_or(|last| last.block.height < top) {
            return Ok(blocks.outcome?);
        }
        tracing::info!(from = first.0, count = chain.len(), "filling in stranded blocks");

        let (mut state, mut turn) = (self.state_of(snapshot.as_deref())?, Instant::now());
        for height in (from.0 + 1..first.0).map(Height) {
            execute(&mut state, &self.history.committed(height)?.context("a block has gone")?);
            if turn.elapsed() >= TURN {
                ensure!(blocks.fetcher.pause(), Stopped);
                turn = Instant::now();
            }
        }
        let mut heights = Vec::from_iter(chain.into_iter().map(|committed| {
            let (checkpoint, results) = execute(&mut state, &committed);
            WholeHeight { committed, checkpoint, results }
        }));
        ensure!(
            state.checkpoint().id() == expected,
            "they give another checkpoint; run `tallyrun audit`"
        );
        heights.reverse();
        self.disk.fill(&heights, || blocks.fetcher.pause())?;
        *blocks.found = Default::default();
        Ok(true)
    }
}

#[cfg(test)]
mod tests;
