//! Reading a store, from any thread. It does not show which heights were filled in afterwards.
//!
//! Everywhere `None` means "not yet", and [`Error::Pruned`] means "not here any more". A height that
//! is found damaged gives [`Error::Damaged`], and no longer counts as held until it is filled in again.

use std::{ops::RangeInclusive, path::Path, sync::Arc};

use quick_cache::sync::Cache;
use tallyrun_consensus::{Archive, Evidence, Recovered};
use tallyrun_protocol::{
    Batch, Block, BlockResults, Checkpoint, CheckpointProof, CommittedBlock, Digest,
    EnvelopeResult, EpochChange, Height, Qc, StateCertificate, Timestamp, ValidatorId, skip_list,
    timing::IDLE_INTERVAL_MS,
};

use crate::{
    Error, Heights, Result,
    backfill::{Backfill, Stretch},
    chain::{Chain, History},
    checkpoints::Checkpoints,
    folder, layout,
    results::{Executed, Recomputed},
    stranded::Stranded,
};

/// A certificate further above a height than this makes a long proof: look for a nearer one.
const NEAR_HEIGHTS: u64 = 8;
/// A megabyte, which holds the paths of a hundred followers that are at different heights.
const CACHED_CHECKPOINTS: usize = 4096;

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
    pub(crate) recomputed: Arc<Recomputed>,
    pub(crate) checkpoints: Arc<Checkpoints>,
    pub(crate) stranded: Arc<Stranded>,
    cached_checkpoints: Arc<Cache<Height, Checkpoint>>,
}

impl Reader {
    pub(crate) fn new(
        dir: &Path,
        history: Arc<History>,
        executed: Executed,
        backfill: Backfill,
        recomputed: Recomputed,
    ) -> Self {
        Self {
            history,
            executed: executed.into(),
            backfill: backfill.into(),
            recomputed: recomputed.into(),
            checkpoints: Checkpoints::new(&dir.join(layout::CHECKPOINTS)).into(),
            stranded: Stranded::new(dir.join(layout::STRANDED)).into(),
            cached_checkpoints: Cache::new(CACHED_CHECKPOINTS).into(),
        }
    }

    /// Opens a data folder as it is now, without changing or locking it, so its validator may be
    /// running. It leaves the index of envelopes aside: every [`find`](Self::find) is unknown.
    pub fn inspect(dir: &Path, network: Digest) -> Result<Self> {
        folder::inspect(dir, network)?;
        let executed = Executed::inspect(&dir.join(layout::RESULTS))?;
        let backfill = Backfill::inspect(&dir.join(layout::BACKFILL))?;
        let recomputed = Recomputed::open(&dir.join(layout::RECOMPUTED), Executed::inspect)?;
        let history = Chain::inspect(&dir.join(layout::CHAIN))?.0.history;
        Ok(Self::new(dir, history, executed, backfill, recomputed))
    }

    /// Fails unless this validator could open such a folder as its own.
    pub fn check_owner(dir: &Path, network: Digest, validator: ValidatorId) -> Result<()> {
        folder::check_owner(dir, network, validator)
    }

    /// The proofs of the epochs that such a folder holds, in order.
    pub fn inspect_epochs(dir: &Path, network: Digest) -> Result<Vec<Arc<EpochChange>>> {
        Ok(Self::inspect_tip(dir, network)?.epochs)
    }

    /// What consensus would start from in such a folder.
    pub fn inspect_tip(dir: &Path, network: Digest) -> Result<Recovered> {
        folder::inspect(dir, network)?;
        let (chain, recovered) = Chain::inspect(&dir.join(layout::CHAIN))?;
        chain.lost_proof.map_or(Ok(recovered), Err)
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

    /// The heights whose block and batches are held.
    pub fn with_blocks(&self) -> Heights {
        self.history.held().ranges().chain(self.backfill.held().ranges()).collect()
    }

    /// The heights whose results are held.
    pub fn with_results(&self) -> Heights {
        let recomputed = self.recomputed.logs().into_iter().map(|it| it.held());
        let all = Vec::from_iter(recomputed.chain([self.executed.held(), self.backfill.held()]));
        all.iter().flat_map(Heights::ranges).collect()
    }

    /// The lowest height that retention has left in the chain.
    pub fn floor(&self) -> Height {
        self.history.log.floor()
    }

    /// The [stranded](tallyrun_consensus::Record::Stranded) blocks at `height`, with those that were stranded together with them.
    pub fn stranded_around(&self, height: Height) -> Result<Vec<CommittedBlock>> {
        self.stranded.around(height)
    }

    /// A committed or restored block, with its QC if that is known.
    pub fn block(&self, height: Height) -> Result<Option<(Block, Option<Qc>)>> {
        self.filled(height, Stretch::block, || self.history.block(height))
    }

    pub fn batch(&self, lane: ValidatorId, sequence: u64) -> Result<Option<Batch>> {
        let in_the_chain = self.history.batch(lane, sequence);
        if in_the_chain.is_ok() {
            return in_the_chain;
        }
        let filled = self.backfill.stretches().into_iter().map(|it| it.batch(lane, sequence));
        first_sound(filled.chain([in_the_chain]))
    }

    pub fn committed(&self, height: Height) -> Result<Option<CommittedBlock>> {
        self.filled(height, Stretch::committed, || self.history.committed(height))
    }

    /// It may be held although nothing else of its height is.
    pub fn checkpoint(&self, height: Height) -> Result<Option<Checkpoint>> {
        let computed = || self.computed(|log| log.checkpoint(height));
        match self.filled(height, Stretch::checkpoint, computed) {
            Ok(Some(checkpoint)) => Ok(Some(checkpoint)),
            lacking => self.checkpoints.get(height).map(Some).or(lacking),
        }
    }

    /// Reading a checkpoint reads its block's results too, which can be megabytes. And clients need the same few
    /// again and again: neighbouring heights share most of their links, and all searches end at the last height.
    fn cached_checkpoint(&self, height: Height) -> Result<Option<Checkpoint>> {
        let read = || self.checkpoint(height).map_err(Some)?.ok_or(None);
        match self.cached_checkpoints.get_or_insert_with(&height, read) {
            Ok(checkpoint) => Ok(Some(checkpoint)),
            Err(None) => Ok(None),
            Err(Some(error)) => Err(error),
        }
    }

    pub fn results(&self, height: Height) -> Result<Option<(Checkpoint, BlockResults)>> {
        self.filled(height, Stretch::results, || self.computed(|log| log.results(height)))
    }

    /// Reads from the stretches that hold `height`, or else as `own` does.
    fn filled<T>(
        &self,
        height: Height,
        read: impl Fn(&Stretch, Height) -> Result<T>,
        own: impl FnOnce() -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let filled =
            self.backfill.holding(height).into_iter().map(|it| read(&it, height).map(Some));
        first_sound(filled.chain(std::iter::once_with(own)))
    }

    fn computed<T>(&self, read: impl Fn(&Executed) -> Result<Option<T>>) -> Result<Option<T>> {
        first_sound(self.recomputed.logs().iter().chain([&self.executed]).map(|log| read(log)))
    }

    /// A certificate for `height`, or for a height as little above it as can be found.
    pub fn certificate(&self, height: Height) -> Result<Option<StateCertificate>> {
        let Some(recent) = self.history.recent_certificate(height) else { return Ok(None) };
        if recent.checkpoint.height.since(height) > NEAR_HEIGHTS {
            for carrier in height.0 + 1..=recent.checkpoint.height.0 {
                let block = match self.block(Height(carrier)) {
                    Ok(Some((block, _))) => block,
                    // The recent one may still prove it, by the checkpoints between.
                    Ok(None) | Err(Error::Pruned) => break,
                    Err(Error::Damaged { .. }) => continue,
                    Err(error) => return Err(error),
                };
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
        let link = |height| match height == checkpoint.height {
            true => Ok(Some(*checkpoint)),
            false => self.cached_checkpoint(height),
        };
        let path = skip_list::path(certificate.checkpoint.height, checkpoint.height);
        let links: Option<Vec<_>> = path.map(link).collect::<Result<_>>()?;
        Ok(links
            .map(|links| CheckpointProof { links: links.into_iter().rev().collect(), certificate }))
    }

    /// Looks for an envelope in all executed blocks whose time is at or after `since`, and perhaps
    /// in earlier ones. The later `since` is, the less there is to read. Damage is an error or a gap,
    /// never an absence.
    pub fn find(&self, envelope: &Digest, since: Timestamp) -> Result<Lookup> {
        let mut held_before = self.with_results();
        for height in self.candidates(envelope, since)? {
            let results = match self.results(height) {
                Err(Error::Pruned | Error::Damaged { .. }) => {
                    // It may be held again by the end of the search.
                    held_before = held_before.without(&Heights::from_iter([height..=height]));
                    continue;
                }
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
            Ok(None) | Err(Error::Pruned | Error::Damaged { .. }) => Ok(Lookup::Unknown),
            Err(error) => Err(error),
        }
    }

    /// The last checkpoint that is reached from the time `since` without leaving `searched`.
    fn searched_through(&self, searched: &Heights, since: Timestamp) -> Result<Option<Checkpoint>> {
        for (nth, range) in searched.ranges().rev().enumerate() {
            // Times rise, so all heights before a range are earlier still.
            let reaches_back = *range.start() <= Height(1)
                || self.cached_checkpoint(*range.start())?.is_some_and(|first| first.time <= since);
            if reaches_back {
                let last = self.cached_checkpoint(*range.end())?;
                return Ok(last.filter(|last| nth == 0 || last.time >= since));
            }
        }
        Ok(None)
    }

    /// The time from which results count as those of the last `span_ms`, when the chain is at this height and time.
    /// After an outage one block would make them all old, so half of the span must also have passed in blocks.
    pub fn recent_since(&self, height: Height, time: Timestamp, span_ms: u64) -> Timestamp {
        let earlier = Height(height.0.saturating_sub(span_ms / 2 / IDLE_INTERVAL_MS).max(1));
        let then = self.checkpoint(earlier).ok().flatten().map_or(time, |it| it.time);
        Timestamp(time.0.saturating_sub(span_ms).min(then.0.saturating_sub(span_ms / 2)))
    }

    /// The last height with results whose time is not after `time`, or 0. Damage makes it an earlier one.
    pub(crate) fn last_results_by(&self, time: Timestamp) -> Height {
        let is_early =
            |height| matches!(self.checkpoint(height), Ok(Some(held)) if held.time <= time);
        let held = self.with_results();
        let Some(range) = held.ranges().rev().find(|range| is_early(*range.start())) else {
            return Height(0);
        };
        // Retention asks often, and then the answer is near the beginning.
        let mut last = *range.start();
        let mut stride = 1;
        while stride > 0 {
            if last + stride <= *range.end() && is_early(last + stride) {
                last = last + stride;
                stride *= 2;
            } else {
                stride /= 2;
            }
        }
        last
    }

    /// The heights at which [`find`](Self::find) would look, for a caller that has their results at
    /// hand. Nearly always that is the envelope's own height, or none.
    pub fn candidates(&self, envelope: &Digest, since: Timestamp) -> Result<Vec<Height>> {
        let mut heights = self.executed.candidates(envelope, since)?;
        for stretch in self.backfill.stretches() {
            heights.extend(stretch.candidates(envelope, since)?);
        }
        for log in self.recomputed.logs() {
            heights.extend(log.candidates(envelope, since)?);
        }
        Ok(heights)
    }

    /// Whether a search has met damage in an index that is not rebuilt yet.
    pub fn has_damaged_index(&self) -> bool {
        let mut logs = [self.executed.clone()].into_iter().chain(self.recomputed.logs());
        logs.any(|log| log.ids.iter().any(|ids| ids.is_damaged()))
            || self.backfill.stretches().iter().flat_map(|it| &it.ids).any(|ids| ids.is_damaged())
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

/// The first copy that can be read. Failing that the first fault, or else what the last place says.
fn first_sound<T>(reads: impl Iterator<Item = Result<Option<T>>>) -> Result<Option<T>> {
    let mut outcome = Ok(None);
    for read in reads {
        match (read, &outcome) {
            (Ok(Some(found)), _) => return Ok(Some(found)),
            (read, Ok(_) | Err(Error::Pruned)) => outcome = read,
            _ => {}
        }
    }
    outcome
}

/// The peer will ask another. Only the operator needs to know why.
fn for_a_peer<T>(read: Result<Option<T>>) -> Option<T> {
    read.unwrap_or_else(|error| {
        if !matches!(error, Error::Pruned | Error::Damaged { .. }) {
            tracing::error!("cannot give a peer history: {error}");
        }
        None
    })
}
