//! Filling the top of a gap that no peer has whole, from the blocks that snapshots left stranded on any disk.
//!
//! The block above the gap names the ones that committed, and the checkpoint above it confirms what
//! executing them comes to.

use std::{ops::RangeInclusive, time::Instant};

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::{BlockResults, CommittedBlock, Digest, Height};
use tallyrun_store::{Heights, WholeHeight};

use super::{
    by_id::ById,
    recompute::{Recompute, TURN},
};
use crate::{execution::serial, sync::replies::Stopped};

/// The blocks wait in memory for their results. What honest validators strand is far less.
const MAX_WORK: u64 = 1 << 30;
const MAX_BLOCKS: u64 = 16_384;

impl Recompute {
    /// The blocks that lead up to the top of the gap, from the state below it and the blocks that are held since.
    /// There are none unless all are found.
    pub(super) fn stranded_in(
        &self,
        gap: RangeInclusive<Height>,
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
        let (mut chain, mut work) = (Vec::new(), 0);
        for header in blocks.headers((first, top), id, sealed)?.unwrap_or_default() {
            let Some(whole) = blocks.whole(header)?.filter(|_| work <= MAX_WORK) else {
                return Ok(Vec::new());
            };
            work += whole.batches.iter().map(|batch| batch.work()).sum::<u64>();
            chain.push(whole);
        }
        Ok(chain)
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
