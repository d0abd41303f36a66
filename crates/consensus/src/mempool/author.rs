//! The own lane: envelopes that wait for a batch, and batches that wait to commit.

use std::collections::VecDeque;

use bytes::Bytes;
use tallyrun_protocol::{Batch, BatchBody, Committee, SecretKey, Tip, ValidatorId};

use crate::mempool::lanes::MAX_BATCHES;

/// Smaller than the limit, so that a full block can still be shared finely among lanes.
const BATCH_WORK: u64 = 128 << 10;

pub struct Author {
    lane: ValidatorId,
    committed: Tip,
    /// The run that goes on from `committed`.
    sealed: VecDeque<Batch>,
    waiting: VecDeque<Bytes>,
    /// Of all that is sealed or waiting.
    work: u64,
}

impl Author {
    pub fn new(lane: ValidatorId, committed: Tip, sealed: Vec<Batch>) -> Self {
        let work = sealed.iter().map(|batch| batch.work()).sum();
        Self { lane, committed, sealed: sealed.into(), waiting: VecDeque::new(), work }
    }

    pub fn work(&self) -> u64 {
        self.work
    }

    pub fn can_seal(&self) -> bool {
        !self.waiting.is_empty() && self.sealed.len() < MAX_BATCHES
    }

    pub fn sealed(&self) -> impl Iterator<Item = &Batch> {
        self.sealed.iter()
    }

    pub fn submit(&mut self, envelope: Bytes) {
        self.work += BatchBody::envelope_work(&envelope);
        self.waiting.push_back(envelope);
    }

    /// Makes the next batch, if anything is waiting and the lane takes one more.
    pub fn seal(&mut self, committee: &Committee, key: &SecretKey) -> Option<Batch> {
        let mut work = 0;
        let fitting = self.waiting.iter().take_while(|envelope| {
            work += BatchBody::envelope_work(envelope);
            work <= BATCH_WORK
        });
        let count = fitting.count().max(1);
        if !self.can_seal() {
            return None;
        }
        let parent = self.sealed.back().map_or(self.committed, Batch::tip);
        let envelopes = self.waiting.drain(..count).collect();
        let batch = BatchBody::seal(committee, key, self.lane, parent, envelopes);
        self.work += BatchBody::BASE_WORK;
        self.sealed.push_back(batch.clone());
        Some(batch)
    }

    /// Whether `tip` is on our run. If not, it is on a fork that we wrote and then forgot.
    pub fn passes(&self, tip: Tip) -> bool {
        tip == self.committed || self.sealed.iter().any(|batch| batch.tip() == tip)
    }

    pub fn commit(&mut self, tip: Tip) {
        if !self.passes(tip) {
            self.switch_to(Vec::new());
        }
        self.committed = tip;
        while let Some(done) = self.sealed.pop_front_if(|it| it.tip().sequence <= tip.sequence) {
            self.work -= done.work();
        }
    }

    /// Takes another run from the committed tip as ours. The envelopes that it leaves out wait
    /// again; any that commit twice are dropped as repeats.
    pub fn switch_to(&mut self, run: Vec<Batch>) {
        let shared = self.sealed.iter().zip(&run).take_while(|(a, b)| a.id() == b.id()).count();
        for orphan in self.sealed.drain(shared..).rev() {
            self.work -= BatchBody::BASE_WORK;
            for envelope in orphan.envelopes.iter().rev() {
                self.waiting.push_front(envelope.clone());
            }
        }
        for batch in run.into_iter().skip(shared) {
            self.work += batch.work();
            self.sealed.push_back(batch);
        }
    }
}
