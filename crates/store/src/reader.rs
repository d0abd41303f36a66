//! Reading a store, from any thread. It does not show which heights were filled in afterwards.
//!
//! Everywhere `None` means "not yet", and [`Error::Pruned`] means "not here any more".

use std::{ops::RangeInclusive, path::Path, sync::Arc};

use quick_cache::sync::Cache;
use tallyrun_consensus::{Archive, Evidence};
use tallyrun_protocol::{
    Batch, Block, BlockResults, Checkpoint, CheckpointProof, CommittedBlock, Digest,
    EnvelopeResult, EpochChange, Height, Qc, StateCertificate, Timestamp, ValidatorId, skip_list,
};

use crate::{
    Error, Heights, Result,
    backfill::Backfill,
    chain::{Chain, History},
    folder, layout,
    results::Executed,
};

/// A certificate further above a height than this makes a long proof: look for a nearer one.
const NEAR_HEIGHTS: u64 = 8;
/// A megabyte, which holds the paths of a hundred followers that are at different heights.
const CACHED_LINKS: usize = 4096;

/// What became of an envelope, as far as this validator has executed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    Found {
        height: Height,
        result: EnvelopeResult,
    },
    /// No block from the time asked about up to this checkpoint holds it.
    Absent {
        through: Checkpoint,
    },
    /// It was not found, but this validator lacks results that it could be among.
    Unknown,
}

/// Any call may wait for the disk, though recent heights are usually in the system's cache.
#[derive(Clone, Debug)]
pub struct Reader {
    pub(crate) history: Arc<History>,
    pub(crate) executed: Arc<Executed>,
    pub(crate) backfill: Arc<Backfill>,
    /// Neighbouring heights share most of their links, and reading one reads its block's results too.
    links: Arc<Cache<Height, Checkpoint>>,
}

impl Reader {
    pub(crate) fn new(
        history: Arc<History>,
        executed: Arc<Executed>,
        backfill: Arc<Backfill>,
    ) -> Self {
        Self { history, executed, backfill, links: Arc::new(Cache::new(CACHED_LINKS)) }
    }

    /// Opens a data folder as it is now, without changing or locking it, so its validator may be
    /// running. It leaves the index of envelopes aside: every [`find`](Self::find) is unknown.
    pub fn inspect(dir: &Path, network: Digest) -> Result<Self> {
        folder::inspect(dir, network)?;
        let executed = Arc::new(Executed::inspect(&dir.join(layout::RESULTS))?);
        let backfill = Arc::new(Backfill::inspect(&dir.join(layout::BACKFILL))?);
        Ok(Self::new(Chain::inspect(&dir.join(layout::CHAIN))?.0, executed, backfill))
    }

    /// The proofs of the epochs that such a folder holds, in order.
    pub fn inspect_epochs(dir: &Path, network: Digest) -> Result<Vec<Arc<EpochChange>>> {
        folder::inspect(dir, network)?;
        Ok(Chain::inspect(&dir.join(layout::CHAIN))?.1.epochs)
    }

    /// The heights, up to the last committed, that are all held with their batches. It is empty,
    /// but still ends at the last, at the genesis and straight after a restore.
    pub fn committed_heights(&self) -> RangeInclusive<Height> {
        // The last is read first, or a commit in between would put it beyond the ranges.
        let last = self.history.log.last_height();
        self.with_blocks().unbroken_up_to(last)
    }

    /// The heights, up to the last executed, whose results are all held.
    pub fn executed_heights(&self) -> RangeInclusive<Height> {
        let last = self.executed.log.last_height();
        self.with_results().unbroken_up_to(last)
    }

    /// The heights whose block, batches and results are all held, on either side of any gap.
    pub fn whole_heights(&self) -> Heights {
        self.with_blocks().intersection(&self.with_results())
    }

    fn with_blocks(&self) -> Heights {
        self.history.log.ranges().into_iter().chain(self.backfill.ranges()).collect()
    }

    fn with_results(&self) -> Heights {
        self.executed.log.ranges().into_iter().chain(self.backfill.ranges()).collect()
    }

    /// A committed or restored block, with its QC if that is known.
    pub fn block(&self, height: Height) -> Result<Option<(Block, Option<Qc>)>> {
        match self.backfill.holding(height) {
            Some(stretch) => stretch.block(height).map(Some),
            None => self.history.block(height),
        }
    }

    pub fn batch(&self, lane: ValidatorId, sequence: u64) -> Result<Option<Batch>> {
        let in_the_chain = self.history.batch(lane, sequence);
        if let Err(Error::Pruned) = in_the_chain {
            for stretch in self.backfill.stretches() {
                if let Some(batch) = stretch.batch(lane, sequence)? {
                    return Ok(Some(batch));
                }
            }
        }
        in_the_chain
    }

    pub fn committed(&self, height: Height) -> Result<Option<CommittedBlock>> {
        match self.backfill.holding(height) {
            Some(stretch) => stretch.committed(height).map(Some),
            None => self.history.committed(height),
        }
    }

    pub fn checkpoint(&self, height: Height) -> Result<Option<Checkpoint>> {
        match self.backfill.holding(height) {
            Some(stretch) => stretch.checkpoint(height).map(Some),
            None => self.executed.checkpoint(height),
        }
    }

    pub fn results(&self, height: Height) -> Result<Option<(Checkpoint, BlockResults)>> {
        match self.backfill.holding(height) {
            Some(stretch) => stretch.results(height).map(Some),
            None => self.executed.results(height),
        }
    }

    /// A certificate for `height`, or for a height as little above it as can be found.
    pub fn certificate(&self, height: Height) -> Result<Option<StateCertificate>> {
        let Some(recent) = self.history.recent_certificate(height) else { return Ok(None) };
        if recent.checkpoint.height.since(height) > NEAR_HEIGHTS {
            for carrier in height.0 + 1..=recent.checkpoint.height.0 {
                let Some((block, _)) = self.block(Height(carrier))? else { break };
                let carried = block.certificate.as_ref();
                if let Some(carried) = carried.filter(|it| it.checkpoint.height >= height) {
                    return Ok(Some(carried.clone()));
                }
            }
        }
        Ok(Some(recent))
    }

    /// Proves a checkpoint by its own certificate or a later one, once the heights between are executed.
    pub fn proof(
        &self,
        checkpoint: &Checkpoint,
        certificate: StateCertificate,
    ) -> Result<Option<CheckpointProof>> {
        let link = |height| match self.links.get(&height) {
            _ if height == checkpoint.height => Ok(Some(*checkpoint)),
            None => Ok(self.checkpoint(height)?.inspect(|&link| self.links.insert(height, link))),
            cached => Ok(cached),
        };
        let path = skip_list::path(certificate.checkpoint.height, checkpoint.height);
        let links: Option<Vec<_>> = path.map(link).collect::<Result<_>>()?;
        Ok(links
            .map(|links| CheckpointProof { links: links.into_iter().rev().collect(), certificate }))
    }

    /// Looks for an envelope in all executed blocks whose time is at or after `since`, and perhaps
    /// in earlier ones. The later `since` is, the less there is to read. Damage is an error, never
    /// an absence.
    pub fn find(&self, envelope: &Digest, since: Timestamp) -> Result<Lookup> {
        let held_before = self.with_results();
        for height in self.candidates(envelope, since)? {
            let results = match self.results(height) {
                Err(Error::Pruned) => continue,
                results => results?.into_iter().flat_map(|(_, results)| results.envelopes),
            };
            if let Some(result) = { results }.find(|result| result.envelope == *envelope) {
                return Ok(Lookup::Found { height, result });
            }
        }
        if !self.executed.is_indexed() {
            return Ok(Lookup::Unknown);
        }
        // Heights are added and pruned meanwhile. Only those held throughout were surely searched.
        let searched = held_before.intersection(&self.with_results());
        match self.searched_through(&searched, since) {
            Ok(Some(through)) => Ok(Lookup::Absent { through }),
            Ok(None) | Err(Error::Pruned) => Ok(Lookup::Unknown),
            Err(error) => Err(error),
        }
    }

    /// The last checkpoint that is reached from the time `since` without leaving `searched`.
    fn searched_through(&self, searched: &Heights, since: Timestamp) -> Result<Option<Checkpoint>> {
        for (nth, range) in searched.ranges().rev().enumerate() {
            // Times rise, so all heights before a range are earlier still.
            let reaches_back = *range.start() <= Height(1)
                || self.checkpoint(*range.start())?.is_some_and(|first| first.time <= since);
            if reaches_back {
                let last = self.checkpoint(*range.end())?;
                return Ok(last.filter(|last| nth == 0 || last.time >= since));
            }
        }
        Ok(None)
    }

    /// The heights at which [`find`](Self::find) would look, for a caller that has their results at
    /// hand. Nearly always that is the envelope's own height, or none.
    pub fn candidates(&self, envelope: &Digest, since: Timestamp) -> Result<Vec<Height>> {
        let mut heights = self.executed.candidates(envelope, since)?;
        for stretch in self.backfill.stretches() {
            heights.extend(stretch.candidates(envelope, since)?);
        }
        Ok(heights)
    }

    /// Proofs of equivocation: the first few against each culprit.
    pub fn evidence(&self) -> Vec<Evidence> {
        self.history.evidence.lock().clone()
    }
}

impl Archive for Reader {
    fn block(&self, height: Height) -> Option<(Block, Option<Qc>)> {
        for_a_peer(Reader::block(self, height))
    }

    fn batch(&self, lane: ValidatorId, sequence: u64) -> Option<Batch> {
        for_a_peer(Reader::batch(self, lane, sequence))
    }
}

/// The peer will ask another. Only the operator needs to know why.
fn for_a_peer<T>(read: Result<Option<T>>) -> Option<T> {
    read.unwrap_or_else(|error| {
        if !matches!(error, Error::Pruned) {
            tracing::error!("cannot give a peer history: {error}");
        }
        None
    })
}
