//! Made-up records, and a plain model of what a store should make of them.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_consensus::{Evidence, Record, Recovered, Safety, Vote};
use tallyrun_protocol::{
    Aggregate, Batch, BatchBody, Block, BlockBody, BlockResults, Checkpoint, CommittedBlock,
    Digest, EnvelopeResult, Epoch, Height, Outcome, Qc, Schedule, Signature, StateCertificate,
    Timestamp, Tip, ValidatorId, View, bls,
};
use tallyrun_store::{Config, Error, Reader, Store};
use tempfile::TempDir;

pub(crate) const LANES: u16 = 3;
/// A block carries the certificate for the height this far below it, if that is even.
pub(crate) const CERTIFICATE_LAG: u64 = 3;

pub(crate) fn config(segment_bytes: u32) -> Config {
    Config { segment_bytes, ids_per_run: 200, ..Config::new(Digest::ZERO, ValidatorId(0)) }
}

/// In memory where that is possible: the tests make their own crashes, and sync a great deal.
pub(crate) fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

/// All files under a folder, in order of name.
pub(crate) fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut all =
        Vec::from_iter(paths.flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }));
    all.sort();
    all
}

pub(crate) fn segments(dir: &Path) -> Vec<PathBuf> {
    files(dir).into_iter().filter(|path| path.extension().is_some_and(|it| it == "log")).collect()
}

pub(crate) fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1 << (offset % 8);
    fs::write(path, bytes).unwrap();
}

pub(crate) fn envelope(height: u64, index: u32) -> Digest {
    Digest::of("envelope", &(height, index))
}

pub(crate) fn results(height: u64, count: u32) -> BlockResults {
    let result = |index| EnvelopeResult {
        envelope: envelope(height, index),
        first_index: index,
        outcomes: vec![Outcome::Settled],
        created: Vec::new(),
        swept: Vec::new(),
    };
    BlockResults { envelopes: (0..count).map(result).collect(), notices: Vec::new() }
}

pub(crate) fn checkpoint(height: u64) -> Checkpoint {
    Checkpoint {
        height: Height(height),
        block: Digest::ZERO,
        time: Timestamp(100 * height),
        work: 0,
        results_root: Digest::ZERO,
        state_root: Digest::ZERO,
        previous: Digest::ZERO,
        ..Checkpoint::default()
    }
}

pub(crate) fn certificate(height: u64) -> StateCertificate {
    StateCertificate { checkpoint: checkpoint(height), quorum: quorum() }
}

fn quorum() -> Aggregate {
    Aggregate { signers: Default::default(), signature: bls::Signature([7; 96]) }
}

/// Records as a consensus core might hand them over, with forks, repeats and dead ends.
pub(crate) struct Traffic {
    pub random: ChaCha8Rng,
    height: u64,
    cut: Vec<Tip>,
    /// The batches of each lane that will commit, in order.
    lanes: Vec<Vec<Batch>>,
}

impl Traffic {
    pub(crate) fn new(seed: u64) -> Self {
        let (cut, lanes) = (vec![Tip::START; LANES.into()], vec![Vec::new(); LANES.into()]);
        Self { random: ChaCha8Rng::seed_from_u64(seed), height: 0, cut, lanes }
    }

    /// Carries on from what survived a crash.
    pub(crate) fn resume(&mut self, root: Option<&Block>) {
        self.height = root.map_or(0, |root| root.height.0);
        self.cut = root.map_or(vec![Tip::START; LANES.into()], |root| root.cut.clone());
        self.lanes.iter_mut().for_each(Vec::clear);
    }

    pub(crate) fn record(&mut self) -> Record {
        let lane = self.random.random_range(0..LANES);
        let waiting = &self.lanes[usize::from(lane)];
        let tip = waiting.last().map_or(self.cut[usize::from(lane)], Batch::tip);
        match self.random.random_range(0..100) {
            0..45 => {
                let batch = self.batch(lane, tip);
                self.lanes[usize::from(lane)].push(batch.clone());
                Record::Batch(batch)
            }
            45..50 if !waiting.is_empty() => Record::Batch(waiting[0].clone()),
            45..55 => {
                let sequence = (tip.sequence + self.random.random_range(0..30)).saturating_sub(3);
                Record::Batch(self.batch(lane, Tip { sequence, ..tip }))
            }
            55..68 => {
                let height = self.height + self.random.random_range(0..4);
                Record::Block(self.block(height))
            }
            68..80 => {
                Record::Safety(Safety { closed: View(self.random.random()), ..Safety::default() })
            }
            80 => {
                let vote = Vote {
                    view: View(self.height),
                    block: Digest::ZERO,
                    signature: quorum().signature,
                };
                Record::Evidence(Evidence::DoubleVote {
                    epoch: Epoch(0),
                    culprit: ValidatorId(lane),
                    votes: [vote; 2].into(),
                })
            }
            _ => self.commit(),
        }
    }

    pub(crate) fn commit(&mut self) -> Record {
        let mut ordered = Vec::new();
        for (waiting, tip) in self.lanes.iter_mut().zip(&mut self.cut) {
            let taken =
                Vec::from_iter(waiting.drain(..self.random.random_range(0..=waiting.len())));
            *tip = taken.last().map_or(*tip, Batch::tip);
            ordered.push(taken);
        }
        self.height += 1;
        let block = self.block(self.height);
        let batches = block.lane_order().flat_map(|lane| ordered[lane.index()].clone()).collect();
        let qc = Qc { view: block.view, block: block.id(), quorum: quorum() };
        Record::Commit(CommittedBlock {
            block,
            qc: self.random.random_bool(0.5).then_some(qc),
            batches,
        })
    }

    pub(crate) fn restore(&mut self) -> Record {
        self.height += self.random.random_range(1..20);
        self.cut.iter_mut().for_each(|tip| tip.sequence += self.random.random_range(0..20));
        self.lanes.iter_mut().for_each(Vec::clear);
        Record::Restore(self.block(self.height))
    }

    pub(crate) fn batch(&mut self, lane: u16, parent: Tip) -> Batch {
        let bytes =
            Vec::from_iter((0..self.random.random_range(8..200)).map(|_| self.random.random()));
        let (lane, signature) = (ValidatorId(lane), Signature([1; 64]));
        Batch::new(BatchBody {
            epoch: Epoch(0),
            lane,
            parent,
            envelopes: vec![bytes.into()],
            surcharge: 0,
            signature,
        })
    }

    fn block(&mut self, height: u64) -> Block {
        let certified = height.checked_sub(CERTIFICATE_LAG).filter(|height| height % 2 == 0);
        Block::new(BlockBody {
            epoch: Epoch(0),
            height: Height(height),
            view: View(self.random.random()),
            author: ValidatorId(0),
            parent: Digest::ZERO,
            time: Timestamp(100 * height),
            cut: self.cut.clone(),
            work: 0,
            schedule: Schedule::default(),
            certificate: certified.map(certificate),
        })
    }
}

/// A [`Recovered`] that can be compared.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Summary {
    safety: Option<Safety>,
    root: Option<Block>,
    blocks: Vec<Digest>,
    batches: Vec<Digest>,
}

impl Summary {
    pub(crate) fn of(recovered: &Recovered) -> Self {
        let mut blocks = Vec::from_iter(recovered.blocks.iter().map(Block::id));
        let mut batches = Vec::from_iter(recovered.batches.iter().map(Batch::id));
        blocks.sort();
        batches.sort();
        Self { safety: recovered.safety.clone(), root: recovered.root.clone(), blocks, batches }
    }

    /// What a store that was given exactly these records must recover.
    pub(crate) fn expected(records: &[Record]) -> Self {
        let mut all = Recovered::default();
        for record in records.iter().cloned() {
            match record {
                Record::Safety(safety) => all.safety = Some(safety),
                Record::Block(block) => all.blocks.push(block),
                Record::Batch(batch) => all.batches.push(batch),
                Record::Commit(CommittedBlock { block, .. }) | Record::Restore(block) => {
                    all.root = Some(block)
                }
                Record::Abandon { .. }
                | Record::Evidence(_)
                | Record::Epoch(_)
                | Record::Stranded(_) => {}
            }
        }
        let root = all.root.as_ref();
        all.blocks.retain(|block| block.height > root.map_or(Height(0), |root| root.height));
        all.batches.retain(|it| {
            root.is_none_or(|root| it.tip().sequence > root.cut[it.lane.index()].sequence)
        });
        let mut summary = Self::of(&all);
        summary.batches.dedup();
        summary
    }
}

/// Appends `count` records, and returns them.
pub(crate) fn fill(store: &mut Store, traffic: &mut Traffic, count: usize) -> Vec<Record> {
    let records = Vec::from_iter((0..count).map(|_| traffic.record()));
    records.iter().for_each(|record| store.append(record).unwrap());
    records
}

pub(crate) fn commits(records: &[Record]) -> impl Iterator<Item = &CommittedBlock> {
    records.iter().filter_map(|record| match record {
        Record::Commit(committed) => Some(committed),
        _ => None,
    })
}

/// Checks that all the reader claims to hold is right, and that the rest is right or pruned.
pub(crate) fn check_history(reader: &Reader, records: &[Record]) {
    let held = reader.committed_heights();
    for committed in commits(records) {
        let height = committed.block.height;
        match reader.committed(height) {
            Err(Error::Pruned) if height < *held.start() => {}
            read => assert_eq!(read.unwrap().as_ref(), Some(committed)),
        }
        for batch in &committed.batches {
            match reader.batch(batch.lane, batch.tip().sequence) {
                Err(Error::Pruned) if height < *held.start() => {}
                read => assert_eq!(read.unwrap().as_ref(), Some(batch)),
            }
        }
    }
    assert_eq!(reader.committed(*held.end() + 1).unwrap(), None);
}

/// Waits for the store's own thread. Only a failing test waits long.
pub(crate) fn until(mut holds: impl FnMut() -> bool) {
    let began = std::time::Instant::now();
    while !holds() {
        assert!(began.elapsed().as_secs() < 60, "the condition never held");
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
}
