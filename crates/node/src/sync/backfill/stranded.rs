//! Filling the top of a gap from the blocks that a snapshot left stranded, when no peer has those heights.
//!
//! The block above the gap names the ones that committed, and the checkpoint above it confirms what
//! executing them comes to.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::{BlockResults, CommittedBlock, Digest, Height};
use tallyrun_store::WholeHeight;

use super::recompute::{Recompute, TURN};
use crate::execution::serial;

impl Recompute {
    /// The stranded blocks that are known to have committed, from the lowest up to `top`.
    pub(super) fn stranded_up_to(&self, top: Height) -> Result<Vec<CommittedBlock>> {
        let (mut stranded, mut chain) = (self.disk.stranded_around(top)?, Vec::new());
        let above = self.history.block(top + 1).ok().flatten();
        let mut wanted = above.map(|(block, _)| block.parent);
        while let Some(at) = stranded.iter().position(|it| Some(it.block.id()) == wanted) {
            wanted = Some(stranded[at].block.parent);
            chain.push(stranded.swap_remove(at));
        }
        chain.reverse();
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
