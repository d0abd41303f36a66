//! Reading both sides of a store, from any thread.
//!
//! Everywhere `None` means "not yet", and [`Error::Pruned`] means "not here any more".

use std::{ops::RangeInclusive, path::Path, sync::Arc};

use tallyrun_consensus::{Archive, Evidence};
use tallyrun_protocol::{
    Batch, Block, Checkpoint, CheckpointProof, CommittedBlock, Digest, EnvelopeResult, Height, Qc,
    StateCertificate, Timestamp, ValidatorId,
};

use crate::{
    Error, Lookup, Result,
    chain::{Chain, History},
    folder, layout,
    results::Executed,
};

/// Any call may wait for the disk, though recent heights are usually in the system's cache.
#[derive(Clone, Debug)]
pub struct Reader {
    pub(crate) history: Arc<History>,
    pub(crate) executed: Arc<Executed>,
}

impl Reader {
    /// Opens a data folder as it is now, without changing or locking it, so its validator may be
    /// running. It leaves the index of envelopes aside: every [`find`](Self::find) is unknown.
    pub fn inspect(dir: &Path, network: Digest) -> Result<Self> {
        folder::inspect(dir, network)?;
        let executed = Arc::new(Executed::inspect(&dir.join(layout::RESULTS))?);
        Ok(Self { history: Chain::inspect(&dir.join(layout::CHAIN))?, executed })
    }

    /// The heights, up to the last committed, that are all held with their batches. It is empty,
    /// but still ends at the last, at the genesis and straight after a restore.
    pub fn committed_heights(&self) -> RangeInclusive<Height> {
        let (first, last) = self.history.span();
        first..=last
    }

    /// The heights, up to the last executed, whose results are all held.
    pub fn executed_heights(&self) -> RangeInclusive<Height> {
        let (first, last) = self.executed.span();
        first..=last
    }

    /// A committed or restored block, with its QC if that is known.
    pub fn block(&self, height: Height) -> Result<Option<(Block, Option<Qc>)>> {
        self.history.block(height)
    }

    pub fn batch(&self, lane: ValidatorId, sequence: u64) -> Result<Option<Batch>> {
        self.history.batch(lane, sequence)
    }

    pub fn committed(&self, height: Height) -> Result<Option<CommittedBlock>> {
        self.history.committed(height)
    }

    pub fn checkpoint(&self, height: Height) -> Result<Option<Checkpoint>> {
        self.executed.checkpoint(height)
    }

    pub fn results(&self, height: Height) -> Result<Option<(Checkpoint, Vec<EnvelopeResult>)>> {
        self.executed.results(height)
    }

    /// A certificate for `height`, or for a height as little above it as can be found.
    pub fn certificate(&self, height: Height) -> Result<Option<StateCertificate>> {
        self.history.certificate(height)
    }

    /// Proves the checkpoint at `height`, once that and all up to a certified one are executed.
    pub fn proof(&self, height: Height) -> Result<Option<CheckpointProof>> {
        let Some(certificate) = self.certificate(height)? else { return Ok(None) };
        let between = height.0..certificate.checkpoint.height.0;
        let links: Result<Option<_>> = between.map(|link| self.checkpoint(Height(link))).collect();
        Ok(links?.map(|links| CheckpointProof { links, certificate }))
    }

    /// Looks for an envelope in all executed blocks whose time is at or after `since`, and perhaps
    /// in earlier ones. The later `since` is, the less there is to read. Damage is an error, never
    /// an absence.
    pub fn find(&self, envelope: &Digest, since: Timestamp) -> Result<Lookup> {
        self.executed.find(envelope, since)
    }

    /// The heights at which [`find`](Self::find) would look, for a caller that has their results at
    /// hand. Nearly always that is the envelope's own height, or none.
    pub fn candidates(&self, envelope: &Digest, since: Timestamp) -> Result<Vec<Height>> {
        self.executed.candidates(envelope, since)
    }

    /// Proofs of equivocation: the first few against each culprit.
    pub fn evidence(&self) -> Vec<Evidence> {
        self.history.evidence.lock().clone()
    }
}

impl Archive for Reader {
    fn block(&self, height: Height) -> Option<(Block, Option<Qc>)> {
        for_a_peer(self.history.block(height))
    }

    fn batch(&self, lane: ValidatorId, sequence: u64) -> Option<Batch> {
        for_a_peer(self.history.batch(lane, sequence))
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
