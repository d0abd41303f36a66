//! A log that keeps what was synced, and after a crash some prefix of the rest.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use tallyrun_consensus::{Archive, Record, Recovered, Safety};
use tallyrun_protocol::{
    Batch, Block, CommittedBlock, Digest, EpochChange, Height, Qc, Tip, ValidatorId,
};

/// What the synced records come to. The default is a disk that has been lost.
#[derive(Clone, Default)]
pub(super) struct Image {
    pub safety: Option<Safety>,
    pub root: Option<Block>,
    pub epochs: Vec<Arc<EpochChange>>,
    blocks: BTreeMap<(Height, Digest), Block>,
    batches: BTreeMap<(ValidatorId, Tip), Batch>,
    chain: BTreeMap<Height, (Block, Option<Qc>)>,
    /// The batches of `chain`.
    history: BTreeMap<ValidatorId, VecDeque<Batch>>,
}

impl Image {
    pub(super) fn first() -> Self {
        Self { safety: Some(Safety::default()), ..Self::default() }
    }

    pub(super) fn recovered(&self) -> Recovered {
        Recovered {
            safety: self.safety.clone(),
            root: self.root.clone(),
            epochs: self.epochs.clone(),
            blocks: self.blocks.values().cloned().collect(),
            batches: self.batches.values().cloned().collect(),
        }
    }

    pub(super) fn height(&self) -> Height {
        self.root.as_ref().map_or(Height(0), |root| root.height)
    }

    /// The height after which the history is whole.
    pub(super) fn floor(&self) -> Height {
        self.chain.first_key_value().map_or(self.height(), |(first, _)| Height(first.0 - 1))
    }

    pub(super) fn prune(&mut self, through: Height) {
        let kept = self.chain.split_off(&(through + 1));
        let Some((_, (last, _))) = mem::replace(&mut self.chain, kept).pop_last() else { return };
        for (lane, batches) in &mut self.history {
            batches.retain(|batch| batch.tip().sequence > last.tip(*lane).sequence);
        }
    }

    pub(super) fn holds_block(&self, block: &Block) -> bool {
        block.height <= self.height() || self.blocks.contains_key(&(block.height, block.id()))
    }

    /// Whether a lane is here from `tip` back to the sequence `after`, or committed.
    pub(super) fn holds_lane(&self, lane: ValidatorId, mut tip: Tip, after: u64) -> bool {
        while tip.sequence > after.max(self.ordered(lane)) {
            let Some(batch) = self.batches.get(&(lane, tip)) else { return false };
            tip = batch.parent;
        }
        true
    }

    /// The work of a lane's batches that are kept but not committed.
    pub(super) fn loose_work(&self, lane: ValidatorId) -> u64 {
        let from_lane = self.batches.range((lane, Tip::START)..);
        from_lane.take_while(|((of, _), _)| *of == lane).map(|(_, batch)| batch.work()).sum()
    }

    fn ordered(&self, lane: ValidatorId) -> u64 {
        self.root.as_ref().map_or(0, |root| root.tip(lane).sequence)
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Safety(safety) => self.safety = Some(safety),
            Record::Block(block) if block.height > self.height() => {
                self.blocks.insert((block.height, block.id()), block);
            }
            Record::Batch(batch) if batch.tip().sequence > self.ordered(batch.lane) => {
                self.batches.insert((batch.lane, batch.tip()), batch);
            }
            Record::Commit(CommittedBlock { block, qc, batches }) => {
                self.move_root(block.clone());
                self.chain.insert(block.height, (block, qc));
                for batch in batches {
                    self.history.entry(batch.lane).or_default().push_back(batch);
                }
            }
            Record::Restore(block) => {
                self.chain.clear();
                self.history.clear();
                self.move_root(block);
            }
            Record::Abandon { lane, tips } => {
                self.batches.retain(|(of, tip), _| *of != lane || !tips.contains(tip));
            }
            Record::Epoch(change) => self.epochs.push(change),
            Record::Block(_) | Record::Batch(_) | Record::Evidence(_) | Record::Stranded(_) => {}
        }
    }

    fn move_root(&mut self, root: Block) {
        self.blocks.retain(|&(height, _), _| height > root.height);
        self.batches.retain(|(lane, tip), _| tip.sequence > root.tip(*lane).sequence);
        self.root = Some(root);
    }
}

impl Archive for Image {
    fn block(&self, height: Height) -> Option<(Block, Option<Qc>)> {
        self.chain.get(&height).cloned()
    }

    fn batch(&self, lane: ValidatorId, sequence: u64) -> Option<Batch> {
        let lane = self.history.get(&lane)?;
        lane.get(sequence.checked_sub(lane.front()?.tip().sequence)? as usize).cloned()
    }
}

pub(super) struct Disk {
    pub synced: Image,
    unsynced: VecDeque<Record>,
    appended: usize,
}

impl Disk {
    pub(super) fn new(synced: Image) -> Self {
        Self { synced, unsynced: VecDeque::new(), appended: 0 }
    }

    pub(super) fn append(&mut self, record: Record) {
        self.unsynced.push_back(record);
        self.appended += 1;
    }

    /// The position of the log's end, for a later [`Disk::sync`].
    pub(super) fn end(&self) -> usize {
        self.appended
    }

    pub(super) fn sync(&mut self, end: usize) {
        let count = self.unsynced.len().saturating_sub(self.appended - end);
        self.unsynced.drain(..count).for_each(|record| self.synced.apply(record));
    }

    /// Loses up to `lost` of the last records, as far as they were not synced.
    pub(super) fn lose_power(&mut self, lost: usize) {
        self.sync(self.appended.saturating_sub(lost));
        self.unsynced.clear();
    }

    /// The uncommitted blocks that it was given with all their batches, and whose parents it was given too.
    pub(super) fn whole_blocks(&self) -> Vec<Block> {
        let mut image = self.synced.clone();
        self.unsynced.iter().for_each(|record| image.apply(record.clone()));
        let mut tree = BTreeMap::from_iter(image.root.iter().map(|root| (root.id(), root)));
        let mut whole = Vec::new();
        for block in image.blocks.values() {
            let Some(&parent) = tree.get(&block.parent) else { continue };
            tree.insert(block.id(), block);
            let is_held = |lane| image.holds_lane(lane, block.tip(lane), parent.tip(lane).sequence);
            if block.lane_order().all(is_held) {
                whole.push(block.clone());
            }
        }
        whole
    }

    pub(super) fn was_given(&self, batch: &Batch) -> bool {
        self.synced.batches.contains_key(&(batch.lane, batch.tip()))
            || (self.unsynced.iter())
                .any(|record| matches!(record, Record::Batch(given) if given.id() == batch.id()))
    }
}
