//! Reading the committed chain, from any thread.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use tallyrun_consensus::Evidence;
use tallyrun_protocol::{Batch, Block, CommittedBlock, Height, Qc, StateCertificate, ValidatorId};

use super::{Commit, Label};
use crate::{
    Error, Heights, Result,
    damage::Damage,
    heights::Range,
    log::{Log, Place},
};

const CACHED_COMMITS: usize = 128;
/// Older certificates are found in the blocks that carry them.
const RECENT_CERTIFICATES: usize = 256;

#[derive(Debug)]
pub(crate) struct History {
    pub log: Arc<Log>,
    /// By height, modulo their number.
    commits: Mutex<[Option<Arc<Commit>>; CACHED_COMMITS]>,
    /// Where the last batch was found. The next is usually in the same block or one nearby.
    hint: AtomicU64,
    certificates: Mutex<BTreeMap<Height, StateCertificate>>,
    pub evidence: Mutex<Vec<Evidence>>,
    damage: Damage,
}

impl History {
    pub(super) fn new(log: Arc<Log>) -> Self {
        Self {
            log,
            commits: Mutex::new([const { None }; CACHED_COMMITS]),
            hint: AtomicU64::new(u64::MAX),
            certificates: Mutex::default(),
            evidence: Mutex::default(),
            damage: Damage::default(),
        }
    }

    pub(super) fn advance(&self, block: &Block, unbroken_from: Height) {
        self.log.publish(unbroken_from..=block.height);
        block.certificate.iter().for_each(|certificate| self.certify(certificate));
    }

    /// The same at a start, when the ranges before the last restore must be found too.
    pub(super) fn recover(&self, block: &Block, unbroken_from: Height) {
        let begins = |place| Ok(self.log.read::<Label>(place)?.into_commit().unbroken_from);
        self.log.recover_ranges(unbroken_from..=block.height, begins);
        self.advance(block, unbroken_from);
    }

    pub(crate) fn held(&self) -> Heights {
        self.damage.spares(self.log.ranges())
    }

    pub(crate) fn block(&self, height: Height) -> Result<Option<(Block, Option<Qc>)>> {
        Ok(self.damage.watch(height, self.record(height))?.map(|(_, block, qc)| (block, qc)))
    }

    pub(crate) fn committed(&self, height: Height) -> Result<Option<CommittedBlock>> {
        let Some((commit, block, qc)) = self.damage.watch(height, self.record(height))? else {
            return Ok(None);
        };
        if height < commit.unbroken_from {
            return Err(Error::Pruned);
        }
        let batches = commit.batches.iter().map(|&(_, place)| self.batch_at(place));
        let batches = self.damage.watch(height, batches.collect())?;
        Ok(Some(CommittedBlock { block, qc, batches }))
    }

    pub(crate) fn batch(&self, lane: ValidatorId, sequence: u64) -> Result<Option<Batch>> {
        let Height(last) = self.log.last_height();
        if last == 0 || sequence == 0 || sequence > self.commit(last)?.reached(lane) {
            return Ok(None);
        }
        for range in self.held().ranges().rev() {
            if let Some(batch) = self.batch_within(range, lane, sequence)? {
                return Ok(Some(batch));
            }
        }
        Err(Error::Pruned)
    }

    /// Searches the cuts, in steps that double away from the hint and then halve.
    fn batch_within(
        &self,
        range: Range,
        lane: ValidatorId,
        sequence: u64,
    ) -> Result<Option<Batch>> {
        let (Height(mut low), Height(mut high)) = range.into_inner();
        let (mut probe, mut step) = (self.hint.load(Relaxed), 1u64);
        while low <= high {
            probe = probe.clamp(low, high);
            let commit = self.damage.watch(Height(probe), self.commit(probe))?;
            let mut latest_first = commit.batches.iter().rev().filter(|&&(of, _)| of == lane);
            let behind = commit.reached(lane).checked_sub(sequence);
            match behind.map(|behind| latest_first.nth(behind as usize)) {
                Some(Some(&(_, place))) => {
                    self.hint.store(probe, Relaxed);
                    return self.damage.watch(Height(probe), self.batch_at(place)).map(Some);
                }
                Some(None) => {
                    high = probe - 1;
                    probe = probe.saturating_sub(step).max(low.midpoint(high));
                }
                None => {
                    low = probe + 1;
                    probe = probe.saturating_add(step).min(low.midpoint(high));
                }
            }
            step = step.saturating_mul(2);
        }
        Ok(None)
    }

    pub(crate) fn certify(&self, certificate: &StateCertificate) {
        let mut recent = self.certificates.lock();
        recent.entry(certificate.checkpoint.height).or_insert_with(|| certificate.clone());
        if recent.len() > RECENT_CERTIFICATES {
            recent.pop_first();
        }
    }

    /// The lowest of the recent certificates that is for `height` or above.
    pub(crate) fn recent_certificate(&self, height: Height) -> Option<StateCertificate> {
        self.certificates.lock().range(height..).next().map(|(_, it)| it.clone())
    }

    fn record(&self, height: Height) -> Result<Option<(Commit, Block, Option<Qc>)>> {
        // The genesis block is not stored, but it is not pruned either.
        if height == Height(0) {
            return Ok(None);
        }
        let Some(place) = self.log.find(height)? else { return Ok(None) };
        let (label, block, qc): (Label, _, _) = self.log.read(place)?;
        Ok(Some((label.into_commit(), block, qc)))
    }

    /// For a height that has been committed.
    fn commit(&self, height: u64) -> Result<Arc<Commit>> {
        let slot = height as usize % CACHED_COMMITS;
        let cached = self.commits.lock()[slot].clone();
        if let Some(commit) = cached.filter(|commit| commit.height.0 == height) {
            return Ok(commit);
        }
        let place = self.log.find(Height(height))?.expect("a committed height is in the log");
        let commit = Arc::new(self.log.read::<Label>(place)?.into_commit());
        self.commits.lock()[slot] = Some(commit.clone());
        Ok(commit)
    }

    fn batch_at(&self, place: Place) -> Result<Batch> {
        Ok(self.log.read::<(Label, Batch)>(place)?.1)
    }
}

impl Commit {
    fn reached(&self, lane: ValidatorId) -> u64 {
        self.cut.get(lane.index()).copied().unwrap_or(0)
    }
}

impl Label {
    fn into_commit(self) -> Commit {
        let Self::Commit(commit) = self else { unreachable!("only commits are found by height") };
        commit
    }
}
