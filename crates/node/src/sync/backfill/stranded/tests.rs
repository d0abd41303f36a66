use std::sync::Arc;

use tallyrun_consensus::Record;
use tallyrun_protocol::{
    Aggregate, Batch, BatchBody, Block, BlockBody, Checkpoint, CheckpointProof, CommittedBlock,
    Committee, Epoch, Epochs, Genesis, Signature, StateCertificate, Timestamp, ValidatorId, bls,
    development, validity::genesis_block,
};
use tallyrun_state::{Seal, State};
use tallyrun_store::{Config, Store};
use tempfile::TempDir;

use super::*;
use crate::{
    execution::serial,
    frames::backfill::Request,
    snapshots::{SnapshotStore, store::Origin},
    sync::backfill::{by_id::Found, fetcher::Fetcher, filler},
};

/// Seven blocks, each with a batch.
struct Chain {
    genesis: Arc<Genesis>,
    blocks: Vec<CommittedBlock>,
}

impl Chain {
    fn new() -> Self {
        let genesis = Arc::new(development::genesis(4, 0, Timestamp(0)));
        let mut block = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        let blocks = Vec::from_iter((1..=7).map(Height).map(|height| {
            let mut cut = block.cut.clone();
            let batch = Batch::new(BatchBody {
                epoch: Epoch(0),
                lane: ValidatorId(0),
                parent: cut[0],
                envelopes: vec![vec![0; 100].into()],
                surcharge: 0,
                signature: Signature([0; 64]),
            });
            cut[0] = batch.tip();
            let (parent, work) = (block.id(), cut[0].work);
            block = Block::new(BlockBody { height, parent, cut, work, ..BlockBody::clone(&block) });
            CommittedBlock { block: block.clone(), qc: None, batches: vec![batch] }
        }));
        Self { genesis, blocks }
    }

    fn state(&self, height: usize) -> State {
        let mut state = State::genesis(&self.genesis, None).unwrap();
        self.blocks[..height].iter().for_each(|it| drop(serial::execute(&mut state, it)));
        state
    }

    fn checkpoint(&self, height: usize) -> Checkpoint {
        self.state(height).checkpoint()
    }
}

struct Validator<'a> {
    chain: &'a Chain,
    store: Store,
    recompute: Recompute,
    dir: TempDir,
}

impl<'a> Validator<'a> {
    fn new(chain: &'a Chain) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let config = Config::new(chain.genesis.network(), ValidatorId(0));
        let store = Store::open(dir.path(), config).unwrap().0;
        let recompute = Recompute {
            genesis: chain.genesis.clone(),
            balances: None,
            snapshot_store: SnapshotStore::new(dir.path()).beside(store.reader()).into(),
            history: store.reader(),
            disk: store.disk(),
            takes_state_for_large: false,
        };
        Self { chain, store, recompute, dir }
    }

    /// Snapshots take it to height 4, and each strands some blocks.
    fn stranding(mut self, files: &[&[usize]]) -> Self {
        let blocks = &self.chain.blocks;
        for heights in files {
            let stranded = heights.iter().map(|height| blocks[height - 1].clone());
            self.store.append(&Record::Stranded(stranded.collect())).unwrap();
        }
        self.store.append(&Record::Restore(blocks[3].block.clone())).unwrap();
        self.store.append(&Record::Commit(blocks[4].clone())).unwrap();
        self
    }

    fn save_snapshot(&self, height: usize) {
        let (snapshots, mut state) = (&self.recompute.snapshot_store, self.chain.state(height));
        let draft = snapshots.make_room(Origin::Own).unwrap();
        state.snapshot().unwrap().save(&draft).unwrap();
        let quorum = Aggregate { signers: Default::default(), signature: bls::Signature([0; 96]) };
        let certificate = StateCertificate { checkpoint: state.checkpoint(), quorum };
        let proof = CheckpointProof { links: Vec::new(), certificate };
        snapshots
            .add(&draft, Seal { proof, block: self.chain.blocks[height - 1].block.clone() })
            .unwrap();
    }

    /// Returns the heights whose blocks it can serve afterwards. Before each true answer comes a liar's.
    fn fill(&self, bottom: u64, peer: Option<&Self>) -> String {
        let epochs = Epochs::new(Committee::new(&self.chain.genesis).unwrap().into());
        let ((sender, replies), [liar, honest]) = (filler::queue(), [1, 2].map(ValidatorId));
        let ask = |asked, request: Request| {
            for mut reply in request.answer(&peer.unwrap().recompute.history, &epochs) {
                let mut parts = reply.parts.to_vec();
                parts.iter_mut().skip(20).take((asked == liar).into()).for_each(|byte| *byte ^= 1);
                reply.parts = parts.into();
                sender.offer(asked, reply);
            }
        };
        let peers = peer.map_or(Vec::new(), |_| vec![liar, honest]);
        let history = &self.recompute.history;
        let (mut fetcher, mut found) = (Fetcher::new(&ask, &replies), Found::default());
        fetcher.begin_turn(peers);
        let mut blocks = ById::new((&mut fetcher, &mut found), history, &epochs);
        let gap = Height(bottom)..=Height(4);
        self.recompute.fill_in(&gap, self.chain.checkpoint(4).id(), &mut blocks).unwrap();
        history.whole_heights().to_string()
    }
}

#[test]
fn blocks_that_two_snapshots_in_a_row_stranded_are_filled_in_together() {
    let chain = Chain::new();
    assert_eq!(Validator::new(&chain).stranding(&[&[1, 2], &[3, 4]]).fill(1, None), "1 to 4");
}

#[test]
fn the_state_below_stranded_blocks_outlasts_later_snapshots_and_a_restart_until_they_are_served() {
    let chain = Chain::new();
    let validator = Validator::new(&chain).stranding(&[&[3, 4]]);
    let snapshots = &validator.recompute.snapshot_store;
    for height in [2, 4, 6, 7] {
        validator.save_snapshot(height);
        snapshots.release_spares().unwrap();
    }
    snapshots.open().unwrap();
    assert_eq!(snapshots.oldest(), Some(Height(6)));
    assert_eq!(validator.fill(1, None), "3 to 4");

    let spare = validator.dir.path().join("snapshots/000000000002.snapshot.spare");
    assert!(spare.exists());
    snapshots.release_spares().unwrap();
    assert!(!spare.exists());
}

#[test]
fn validators_that_hold_a_gap_between_them_each_serve_all_of_it() {
    let chain = Chain::new();
    for (own, others) in [([1, 3], [2, 4]), ([2, 4], [1, 3])] {
        let [validator, peer] = [own, others].map(|it| Validator::new(&chain).stranding(&[&it]));
        assert_eq!(validator.fill(1, None), "none");
        assert_eq!(validator.fill(1, Some(&peer)), "1 to 4");
    }
}

#[test]
fn after_a_restart_a_spare_stays_until_the_heights_above_it_have_been_read() {
    let chain = Chain::new();
    let validator = Validator::new(&chain).stranding(&[&[3, 4]]);
    [2, 4, 6].into_iter().for_each(|height| validator.save_snapshot(height));
    assert_eq!(validator.fill(1, None), "3 to 4");

    let restarted = SnapshotStore::new(validator.dir.path()).beside(validator.store.reader());
    restarted.open().unwrap();
    let spare = validator.dir.path().join("snapshots/000000000002.snapshot.spare");
    for last_unread in [4, 3, 2] {
        assert!(spare.exists());
        restarted.has_read_all_but(&Heights::from_iter([Height(1)..=Height(last_unread)]));
        restarted.release_spares().unwrap();
    }
    assert!(!spare.exists());
}
