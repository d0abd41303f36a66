//! A snapshot and any chain of deltas give the state, and the chunks, that a later snapshot would.
//!
//! `model.rs` also puts [`Saved`] through every kind of transaction.

use std::{fs, sync::Arc};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_executor::{Engine, Executor};
use tallyrun_protocol::*;
use tallyrun_state::{DeltaFile, SavedState, SnapshotFile, State};
use tempfile::{NamedTempFile, TempPath};

use crate::chain::*;

/// The files of a validator that takes snapshots and deltas at random.
pub(crate) struct Saved {
    rng: ChaCha8Rng,
    base: Arc<SnapshotFile>,
    deltas: Vec<Arc<DeltaFile>>,
}

impl Saved {
    pub(crate) fn new(state: &mut State, seed: u64) -> Self {
        state.log_changes_above(state.checkpoint().height);
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            base: save_snapshot(state),
            deltas: Vec::new(),
        }
    }

    /// Now and then it loads the state from its files, and returns that.
    pub(crate) fn after_block(&mut self, state: &mut State, genesis: &Genesis) -> Option<State> {
        // The next delta then begins before the snapshot.
        if self.rng.random_ratio(1, 12) {
            self.base = save_snapshot(state);
            self.deltas.clear();
            return None;
        }
        self.rng.random_ratio(1, 3).then_some(())?;
        self.deltas.push(DeltaFile::open(&save_delta(state)).unwrap().into());
        // Or else the next delta overlaps this one.
        if self.rng.random_ratio(4, 5) {
            state.log_changes_above(state.checkpoint().height);
        }
        let saved = SavedState::new(genesis.network(), self.base.clone(), self.deltas.clone());
        let saved = saved.unwrap();
        let served = (0..).map_while(|index| saved.chunk(index).unwrap());
        assert!(served.eq(state.snapshot().unwrap().into_chunks()));
        let loaded = saved.load().unwrap();
        assert_eq!((loaded.checkpoint(), loaded.summary()), (state.checkpoint(), state.summary()));
        Some(loaded)
    }
}

fn save_snapshot(state: &mut State) -> Arc<SnapshotFile> {
    let file = NamedTempFile::new().unwrap();
    state.snapshot().unwrap().save(file.path()).unwrap();
    SnapshotFile::open(file.path()).unwrap().into()
}

fn save_delta(state: &State) -> TempPath {
    let path = NamedTempFile::new().unwrap().into_temp_path();
    state.delta(Executor::serial().team(0)).unwrap().save(&path, None, || Ok(())).unwrap();
    path
}

/// So many that each shard gains a page, and loses it when they have expired.
fn instructions(chain: &mut Chain, count: u64) -> Vec<Envelope> {
    let now = chain.state.checkpoint().time;
    let instruct = |nth: u64| {
        Transaction::Instruct(Box::new(Instruction {
            member: PartyId(7),
            side: Side::Deliver,
            account: AccountId(7),
            counterparty: PartyId(8),
            asset: AssetId(1 + nth % 30),
            quantity: 1,
            cash: 0,
            trade: format!("{now}-{nth}").parse().unwrap(),
            valid_until: now + 1_000 * (1 + nth % 2),
            hold: true,
        }))
    };
    let all = Vec::from_iter((0..count).map(instruct));
    all.chunks(2_000).map(|some| chain.envelope(&[key(7)], some, false)).collect()
}

#[test]
fn deltas_carry_segments_and_pages_that_come_and_go() {
    for seed in seeds(2) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        // The opened accounts cross into a new segment.
        let mut chain = Chain::new(32_700, 2);
        let (mut saved, mut loads) = (Saved::new(&mut chain.state, seed), 0);
        for _ in 0..40 {
            if rng.random() {
                let abandoned = chain.traffic(rng, 100);
                chain.attempt(rng.random_range(1..90_000), &abandoned);
                chain.undo();
            }
            let count = [0, 0, 0, 0, 3, 20_000][rng.random_range(0..6)];
            let envelopes = [chain.traffic(rng, 400), instructions(&mut chain, count)].concat();
            chain.execute(&envelopes);
            loads += usize::from(saved.after_block(&mut chain.state, &chain.genesis).is_some());
        }
        assert!(loads > 0 && chain.state.summary().accounts > 32_768);
    }
}

#[test]
fn a_delta_may_include_tentative_blocks() {
    let (mut chain, rng) = (Chain::new(200, 1), &mut ChaCha8Rng::seed_from_u64(0));
    let Saved { base, mut deltas, .. } = Saved::new(&mut chain.state, 0);
    for height in 1..4 {
        let envelopes = chain.traffic(rng, 50);
        let checkpoint = chain.attempt(1_000, &envelopes).checkpoint;
        if height > 1 {
            chain.state.confirm();
            chain.state.log_changes_above(Height(height - 1));
        }
        deltas.push(DeltaFile::open(&save_delta(&chain.state)).unwrap().into());
        let saved = SavedState::new(chain.genesis.network(), base.clone(), deltas.clone());
        assert_eq!(saved.unwrap().load().unwrap().checkpoint(), checkpoint);
    }
}

#[test]
fn damage_to_any_byte_of_a_delta_is_found_and_blamed_on_its_file() {
    let mut chain = Chain::new(20, 1);
    let base = Saved::new(&mut chain.state, 0).base;
    let envelopes = instructions(&mut chain, 2);
    chain.execute(&envelopes);
    let path = save_delta(&chain.state);
    let sound = fs::read(&path).unwrap();
    // Most of it is the registry.
    for at in (0..sound.len()).filter(|at| at % 101 == 0 || !(50..sound.len() - 1_200).contains(at))
    {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(&path, bytes).unwrap();
        let open = |delta| SavedState::new(chain.genesis.network(), base.clone(), vec![delta]);
        let loaded = DeltaFile::open(&path).map(Arc::new).and_then(open).and_then(SavedState::load);
        assert!(loaded.is_err_and(|error| error.path() == &*path), "byte {at}");
    }
}
