//! Gathers the batches that a block orders, walking each lane back from the cut to the parent's.
//!
//! Only a batch whose id is already known is taken, so it does not matter who sends it.

use std::collections::BTreeSet;

use tallyrun_protocol::{Batch, BatchBody, Block, Tip, ValidatorId};

use crate::{BatchRange, mempool::lanes::Lanes};

pub struct Assembly {
    block: Block,
    parent: Block,
    /// For each lane, the batch that is needed next.
    frontier: Vec<Tip>,
    /// For each lane, what has been found, the latest first.
    found: Vec<Vec<Batch>>,
    /// How much of the block's work is not yet accounted for; `None` once the block proved false.
    room: Option<u64>,
    /// The lanes for which somebody other than the author had to supply a batch.
    pub second_hand: BTreeSet<ValidatorId>,
    /// The lanes of which a batch came after `late_ms`, from whomever.
    pub late: BTreeSet<ValidatorId>,
    pub late_ms: u64,
    /// When to ask for what is missing, and how often we have.
    pub ask_ms: u64,
    pub asked: u32,
    /// When an honest leader will have answered our first request, or sent more of its answer.
    pub due_ms: u64,
}

pub enum Progress {
    Waiting,
    Whole(Vec<Batch>),
    Invalid,
}

impl Assembly {
    pub fn new(parent: Block, block: Block, lanes: &Lanes) -> Self {
        let mut assembly = Self {
            frontier: block.cut.clone(),
            found: vec![Vec::new(); block.cut.len()],
            room: block.work.checked_sub(parent.work),
            second_hand: BTreeSet::new(),
            late: BTreeSet::new(),
            late_ms: u64::MAX,
            ask_ms: 0,
            asked: 0,
            due_ms: u64::MAX,
            block,
            parent,
        };
        for lane in assembly.block.lane_order() {
            assembly.fill(lane, lanes);
        }
        assembly
    }

    /// Takes whatever of this lane we hold already.
    fn fill(&mut self, lane: ValidatorId, lanes: &Lanes) {
        while let Some(batch) = self.wanted(lane).and_then(|tip| lanes.get(lane, tip)) {
            self.take(batch);
        }
    }

    /// Takes a fetched batch if it is the one needed next, and says whether it was.
    pub fn offer(&mut self, batch: &Batch, from: ValidatorId, lanes: &Lanes, now_ms: u64) -> bool {
        let wanted = self.wanted(batch.lane) == Some(batch.tip());
        if wanted {
            self.second_hand.extend((from != batch.lane).then_some(batch.lane));
            self.late.extend((now_ms > self.late_ms).then_some(batch.lane));
            self.take(batch);
            self.fill(batch.lane, lanes);
        }
        wanted
    }

    pub fn missing(&self) -> impl Iterator<Item = BatchRange> {
        self.block.lane_order().filter_map(|lane| {
            let after = self.parent.cut[lane.index()].sequence;
            self.wanted(lane).map(|tip| BatchRange { lane, after, tip })
        })
    }

    /// The last batch found of a lane. Its signature vouches for those before it.
    pub fn tip(&self, lane: ValidatorId) -> &Batch {
        &self.found[lane.index()][0]
    }

    pub fn progress(&self) -> Progress {
        if self.missing().next().is_some() {
            Progress::Waiting
        } else if self.room == Some(0) && self.frontier == self.parent.cut {
            let lanes = self.block.lane_order().map(|lane| self.found[lane.index()].iter().rev());
            Progress::Whole(lanes.flatten().cloned().collect())
        } else {
            Progress::Invalid
        }
    }

    fn wanted(&self, lane: ValidatorId) -> Option<Tip> {
        let tip = *self.frontier.get(lane.index())?;
        (self.room.is_some() && tip.sequence > self.parent.cut[lane.index()].sequence)
            .then_some(tip)
    }

    fn take(&mut self, batch: &Batch) {
        let work = Some(batch.work()).filter(|&work| work <= BatchBody::MAX_WORK);
        self.room = self.room.zip(work).and_then(|(room, work)| room.checked_sub(work));
        self.frontier[batch.lane.index()] = batch.parent;
        self.found[batch.lane.index()].push(batch.clone());
    }
}
