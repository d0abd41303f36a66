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
        let (mut stranded, mut chain) = (Vec::new(), Vec::new());
        let whole = self.history.whole_heights();
        let above = self.history.block(top + 1).ok().flatten();
        let mut wanted = above.map(|(block, _)| block.parent);
        for height in (1..=top.0).rev().map(Height) {
            let is_wanted = |it: &CommittedBlock| Some(it.block.id()) == wanted;
            // Each snapshot leaves a file of its own.
            if !stranded.iter().any(is_wanted) {
                stranded = self.disk.stranded_around(height)?;
            }
            let at = stranded.iter().position(is_wanted);
            let Some(at) = at.filter(|_| !whole.contains(height)) else { break };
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tallyrun_consensus::Record;
    use tallyrun_protocol::{
        Block, BlockBody, Committee, Timestamp, ValidatorId, development, validity::genesis_block,
    };
    use tallyrun_state::State;
    use tallyrun_store::{Config, Heights, Store};

    use super::*;
    use crate::snapshots::SnapshotStore;

    /// Snapshots take a validator to height 4, and each strands some blocks. It has kept none of those
    /// snapshots. Returns the heights whose blocks it can serve after it has tried to fill the gap.
    fn served_after_stranding(files: &[&[usize]]) -> Heights {
        let dir = tempfile::tempdir().unwrap();
        let genesis = Arc::new(development::genesis(4, 0, Timestamp(0)));
        let mut state = State::genesis(&genesis, None).unwrap();
        let mut block = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        let (mut chain, mut checkpoints) = (Vec::new(), Vec::new());
        for height in (1..=5).map(Height) {
            block =
                Block::new(BlockBody { height, parent: block.id(), ..BlockBody::clone(&block) });
            let committed = CommittedBlock { block: block.clone(), qc: None, batches: Vec::new() };
            checkpoints.push(serial::execute(&mut state, &committed).1.checkpoint);
            chain.push(committed);
        }
        let config = Config::new(genesis.network(), ValidatorId(0));
        let mut store = Store::open(dir.path(), config).unwrap().0;
        for heights in files {
            let blocks = heights.iter().map(|height| chain[height - 1].clone());
            store.append(&Record::Stranded(blocks.collect())).unwrap();
        }
        store.append(&Record::Restore(chain[3].block.clone())).unwrap();
        store.append(&Record::Commit(chain[4].clone())).unwrap();
        let recompute = Recompute {
            genesis,
            balances: None,
            snapshot_store: Arc::new(SnapshotStore::new(dir.path())),
            history: store.reader(),
            disk: store.disk(),
        };
        let stranded = recompute.stranded_up_to(Height(4)).unwrap();
        if let Err(error) = recompute.fill_in(stranded, checkpoints[3].id(), || true) {
            assert!(error.to_string().contains("are not all held"), "{error:#}");
        }
        recompute.history.with_blocks()
    }

    #[test]
    fn blocks_that_two_snapshots_in_a_row_stranded_are_filled_in_together() {
        let served = served_after_stranding(&[&[1, 2], &[3, 4]]);
        assert_eq!(served, Heights::from_iter([Height(1)..=Height(5)]));
    }

    #[test]
    #[should_panic(expected = "known issue LI7")]
    fn committed_stranded_blocks_are_served_though_no_state_below_them_is_left() {
        assert!(served_after_stranding(&[&[3, 4]]).contains(Height(3)), "known issue LI7");
    }

    #[test]
    #[should_panic(expected = "known issue LI8")]
    fn of_validators_that_hold_a_gap_between_them_one_serves_its_top() {
        let served = [[1, 3], [2, 4]].map(|heights| served_after_stranding(&[&heights]));
        assert!(served.iter().any(|it| it.contains(Height(4))), "known issue LI8");
    }
}
