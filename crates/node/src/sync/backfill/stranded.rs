//! Filling the top of a gap that no peer has whole, from the blocks that snapshots left stranded on any disk.
//!
//! The block above the gap names the ones that committed, and the checkpoint above it confirms what
//! executing them comes to.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::{BlockResults, CommittedBlock, Digest, Height};
use tallyrun_store::{Heights, WholeHeight};

use super::{
    by_id::ById,
    filler::Filler,
    recompute::{Recompute, TURN},
    schedule::{Gap, Obstacle, Outcome},
};
use crate::{execution::serial, sync::replies::Stopped};

/// They wait in memory for their results.
const MAX_BLOCKS: u64 = 16_384;

impl Filler {
    pub(super) fn fill_from_stranded(&self, gap: &Gap, blocks: &mut ById) -> Result<Outcome> {
        let top = *gap.end();
        let (Some(expected), Ok(_)) = (self.anchor(top), self.room(top)?) else {
            return Ok(Outcome::Stopped(Obstacle::NoSource));
        };
        let chain = self.recompute.stranded_in(gap, blocks)?;
        if chain.is_empty() {
            return Ok(blocks.outcome);
        }
        if let Err(error) = self.recompute.fill_in(chain, expected, || blocks.fetcher.pause()) {
            tracing::warn!(height = top.0, "cannot fill in stranded blocks: {error:#}");
            self.give_up_snapshot(&error);
            return Ok(Outcome::Stopped(Obstacle::NoSource));
        }
        *blocks.found = Default::default();
        Ok(Outcome::Progress)
    }
}

impl Recompute {
    /// The blocks that lead up to the top of the gap, from the state below it and the blocks that are held since.
    /// There are none unless all are found.
    pub(super) fn stranded_in(
        &self,
        gap: &Gap,
        blocks: &mut ById,
    ) -> Result<Vec<CommittedBlock>, Stopped> {
        let top = *gap.end();
        let snapshot = self.snapshot_store.newest_below(top);
        let from = snapshot.as_ref().map_or(Height(0), |it| it.checkpoint().height);
        let sealed = snapshot.as_ref().and_then(|it| it.seal()).map(|seal| &seal.block);
        let lacking = Heights::from_iter([from + 1..=top]).without(&self.history.with_blocks());
        let first = lacking.ranges().next().map(|it| *it.start()).filter(|it| gap.contains(it));
        let id = (self.history.block(top + 1).ok().flatten().map(|(above, _)| above.parent))
            .or_else(|| Some(self.history.checkpoint(top).ok()??.block));
        let first = first.filter(|&first| top.since(first) < MAX_BLOCKS);
        let Some((first, id)) = first.zip(id) else { return Ok(Vec::new()) };
        let chain = blocks.chain(&(first..=top), id, sealed)?;
        Ok(if chain.last().is_some_and(|it| it.block.height == top) { chain } else { Vec::new() })
    }

    /// The last of `chain` must come to the checkpoint with the id `expected`. Gives up when `pause` returns false.
    pub(super) fn fill_in(
        &self,
        chain: Vec<CommittedBlock>,
        expected: Digest,
        mut pause: impl FnMut() -> bool,
    ) -> Result<()> {
        let Some(first) = chain.first().map(|it| it.block.height) else { return Ok(()) };
        let snapshot = self.snapshot_store.newest_below(first);
        let from = snapshot.as_ref().map_or(Height(0), |it| it.checkpoint().height);
        let (mut between, held) = ((from.0 + 1..first.0).map(Height), self.history.with_blocks());
        ensure!(
            between.all(|it| held.contains(it)),
            "the blocks after height {from} are not all held"
        );
        tracing::info!(from = first.0, count = chain.len(), "filling in stranded blocks");

        let (mut state, mut turn) = (self.state_of(snapshot.as_deref())?, Instant::now());
        for height in (from.0 + 1..first.0).map(Height) {
            serial::execute(
                &mut state,
                &self.history.committed(height)?.context("a block has gone")?,
            );
            if turn.elapsed() >= TURN {
                ensure!(pause(), "the validator is stopping");
                turn = Instant::now();
            }
        }
        let mut heights = Vec::from_iter(chain.into_iter().map(|committed| {
            let (_, executed) = serial::execute(&mut state, &committed);
            let results = BlockResults { envelopes: executed.results, notices: executed.notices };
            WholeHeight { committed, checkpoint: executed.checkpoint, results }
        }));
        ensure!(
            state.checkpoint().id() == expected,
            "they give another checkpoint; run `tallyrun audit`"
        );
        heights.reverse();
        Ok(self.disk.fill(&heights, pause)?)
    }
}

#[cfg(test)]
mod tests;
