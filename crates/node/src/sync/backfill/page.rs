//! Verifying a page of history as it arrives. It does no I/O.
//!
//! Everything hangs from one digest that the validator already trusts: that of the checkpoint at the
//! top of the gap. A checkpoint names its block, the root of its results, and the checkpoint before
//! it. A block names its parent and the last batch of each lane, and a batch the one before it. Only
//! the signatures in a block's QC and certificate are covered by no digest, so those are verified.
//! Retired keys may have made them, so each must be on a statement that the digests show to be true.

use serde::de::DeserializeOwned;
use tallyrun_protocol::{
    Batch, Block, BlockResults, CertifiedBlock, Checkpoint, CommittedBlock, Digest, Epochs, Qc,
    StateCertificate, Tip, ValidatorId,
};
use tallyrun_store::WholeHeight;

use crate::frames::backfill::{Heading, PAGE_BYTES, PAGE_HEIGHTS, Part};

/// What a peer sent cannot be the history that was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Falsehood {
    Undecodable,
    OutOfOrder,
    Checkpoint,
    Block,
    Signatures,
    Batches,
    Results,
}

pub(crate) struct Page<C: Content> {
    content: C,
    /// How many it has taken.
    pub parts: u64,
    /// Of the height that has not ended yet.
    partial_bytes: u64,
    /// Verified, the highest first, each with the number of bytes in which it came.
    pub heights: Vec<(C::Height, u64)>,
}

/// What a page holds of each height, and how that is verified.
pub(crate) trait Content {
    type Part: DeserializeOwned;
    type Height;

    /// Returns the height that this part completes.
    fn take(&mut self, part: Self::Part, bytes: u64) -> Result<Option<Self::Height>, Falsehood>;
}

/// Heights that come as one part each, which this function verifies. It passes over one with false.
pub(crate) struct Plain<'a, T>(pub Box<Verify<'a, T>>);
type Verify<'a, T> = dyn FnMut(&T) -> Result<bool, Falsehood> + 'a;

impl<T: DeserializeOwned> Content for Plain<'_, T> {
    type Part = T;
    type Height = T;

    fn take(&mut self, part: T, _: u64) -> Result<Option<T>, Falsehood> {
        Ok((self.0)(&part)?.then_some(part))
    }
}

impl<'a, T> Plain<'a, T> {
    /// A page of one part at most.
    pub(crate) fn single(verify: impl FnOnce(&T) -> Result<bool, Falsehood> + 'a) -> Self {
        let mut verify = Some(verify);
        Self(Box::new(move |part| verify.take().ok_or(Falsehood::OutOfOrder)?(part)))
    }
}

impl<C: Content> Page<C> {
    pub(crate) fn of(content: C) -> Self {
        Self { content, parts: 0, partial_bytes: 0, heights: Vec::new() }
    }

    /// Whether it holds as much as an honest peer would send.
    pub(crate) fn is_full(&self) -> bool {
        self.heights.len() >= PAGE_HEIGHTS || self.bytes() >= PAGE_BYTES as u64
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.heights.iter().map(|(_, bytes)| bytes).sum()
    }

    /// Takes the next parts. The heights that were complete before a falsehood are still true.
    pub(crate) fn receive(&mut self, mut parts: &[u8]) -> Result<(), Falsehood> {
        while !parts.is_empty() {
            let (part, rest) =
                postcard::take_from_bytes(parts).map_err(|_| Falsehood::Undecodable)?;
            let bytes = (parts.len() - rest.len()) as u64;
            self.partial_bytes += bytes;
            if let Some(height) = self.content.take(part, bytes)? {
                self.heights.push((height, std::mem::take(&mut self.partial_bytes)));
            }
            parts = rest;
            self.parts += 1;
        }
        Ok(())
    }
}

/// All that a validator keeps of a height.
pub(crate) struct Whole<'a> {
    signatures: Signatures<'a>,
    /// The id of the checkpoint that is to come next.
    expected: Digest,
    partial: Option<(Heading, Batches, Outcomes)>,
}

impl Content for Whole<'_> {
    type Part = Part;
    type Height = WholeHeight;

    fn take(&mut self, part: Part, bytes: u64) -> Result<Option<WholeHeight>, Falsehood> {
        match (part, &mut self.partial) {
            (Part::Heading(heading), None) => self.begin(*heading)?,
            (Part::End, partial) => {
                let (heading, batches, outcomes) = partial.take().ok_or(Falsehood::OutOfOrder)?;
                let Heading { checkpoint, block, qc, .. } = heading;
                let committed = CommittedBlock { block, qc, batches: batches.finish()? };
                let results = outcomes.finish(&checkpoint)?;
                self.expected = checkpoint.previous;
                return Ok(Some(WholeHeight { committed, checkpoint, results }));
            }
            (Part::Batch(batch), Some((_, batches, _))) => batches.add(batch)?,
            (part, Some((.., outcomes))) => outcomes.add(part, bytes)?,
            (_, None) => return Err(Falsehood::OutOfOrder),
        }
        Ok(None)
    }
}

impl<'a> Whole<'a> {
    /// `top` is the id of the first checkpoint.
    pub(crate) fn new(epochs: &'a Epochs, top: Digest) -> Self {
        Self { signatures: Signatures::new(epochs), expected: top, partial: None }
    }

    fn begin(&mut self, heading: Heading) -> Result<(), Falsehood> {
        let Heading { checkpoint, block, qc, parent } = &heading;
        if checkpoint.id() != self.expected {
            return Err(Falsehood::Checkpoint);
        }
        let has_its_parent =
            parent.as_ref().map_or(block.height.0 == 1, |it| it.id() == block.parent);
        if block.id() != checkpoint.block || !has_its_parent {
            return Err(Falsehood::Block);
        }
        self.signatures.check(block, qc.as_ref())?;
        let work = block.work.saturating_sub(parent.as_ref().map_or(0, |parent| parent.work));
        let batches = Batches::new(block, parent.as_ref());
        self.partial = Some((heading, batches, Outcomes::new(work)));
        Ok(())
    }
}

/// A height's checkpoint and results.
pub(crate) struct Results {
    /// The id of the checkpoint that is to come next.
    expected: Digest,
    partial: Option<(Checkpoint, Outcomes)>,
}

impl Results {
    pub(crate) fn new(top: Digest) -> Self {
        Self { expected: top, partial: None }
    }
}

impl Content for Results {
    type Part = Part;
    type Height = (Checkpoint, BlockResults);

    fn take(&mut self, part: Part, bytes: u64) -> Result<Option<Self::Height>, Falsehood> {
        match (part, &mut self.partial) {
            (Part::Checkpoints(both), None) => {
                let (checkpoint, previous) = *both;
                let is_linked =
                    previous.map_or(checkpoint.height.0 == 1, |it| it.id() == checkpoint.previous);
                if checkpoint.id() != self.expected || !is_linked {
                    return Err(Falsehood::Checkpoint);
                }
                let work = checkpoint.work.saturating_sub(previous.map_or(0, |it| it.work));
                self.partial = Some((checkpoint, Outcomes::new(work)));
            }
            (Part::End, partial) => {
                let (checkpoint, outcomes) = partial.take().ok_or(Falsehood::OutOfOrder)?;
                let results = outcomes.finish(&checkpoint)?;
                self.expected = checkpoint.previous;
                return Ok(Some((checkpoint, results)));
            }
            (part, Some((_, outcomes))) => outcomes.add(part, bytes)?,
            (_, None) => return Err(Falsehood::OutOfOrder),
        }
        Ok(None)
    }
}

/// The batches of one block that is trusted, as is its parent.
pub(crate) struct Batches {
    block: Block,
    /// For each lane, the batch that is to come next, and the parent's tip, at which they end.
    lanes: Vec<(Tip, Tip)>,
    /// For each lane, the latest first.
    batches: Vec<Vec<Batch>>,
}

impl Batches {
    pub(crate) fn new(block: &Block, parent: Option<&Block>) -> Self {
        let ends = (0..).map(|lane| parent.map_or(Tip::START, |it| it.tip(ValidatorId(lane))));
        Self {
            block: block.clone(),
            lanes: block.cut.iter().copied().zip(ends).collect(),
            batches: vec![Vec::new(); block.cut.len()],
        }
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.lanes.iter().all(|(next, end)| next == end)
    }

    fn add(&mut self, batch: Batch) -> Result<(), Falsehood> {
        match self.lanes.get_mut(batch.lane.index()) {
            Some((next, end)) if next != end && *next == batch.tip() => *next = batch.parent,
            _ => return Err(Falsehood::Batches),
        }
        self.batches[batch.lane.index()].push(batch);
        Ok(())
    }

    fn finish(&self) -> Result<Vec<Batch>, Falsehood> {
        if !self.is_complete() {
            return Err(Falsehood::Batches);
        }
        let lanes = self.block.lane_order().map(|lane| &self.batches[lane.index()]);
        Ok(lanes.flat_map(|lane| lane.iter().rev().cloned()).collect())
    }
}

impl Content for Batches {
    type Part = Part;
    type Height = Vec<Batch>;

    fn take(&mut self, part: Part, _: u64) -> Result<Option<Vec<Batch>>, Falsehood> {
        match part {
            Part::Batch(batch) => self.add(batch).map(|()| None),
            Part::End => self.finish().map(Some),
            _ => Err(Falsehood::OutOfOrder),
        }
    }
}

/// Results and notices cannot be checked until their height ends. The block's work bounds both, and so
/// what a source can make us hold meanwhile.
struct Outcomes {
    results: BlockResults,
    result_bytes_left: u64,
    endings_left: u64,
}

impl Outcomes {
    fn new(work: u64) -> Self {
        let endings_left = CertifiedBlock::max_notice_items(work);
        Self { results: BlockResults::default(), result_bytes_left: work, endings_left }
    }

    fn add(&mut self, part: Part, bytes: u64) -> Result<(), Falsehood> {
        match part {
            Part::Result(result) => {
                self.result_bytes_left =
                    self.result_bytes_left.checked_sub(bytes).ok_or(Falsehood::Results)?;
                self.results.envelopes.push(result);
            }
            Part::Notice(notice) => {
                let endings = notice.items().max(1) as u64;
                self.endings_left =
                    self.endings_left.checked_sub(endings).ok_or(Falsehood::Results)?;
                self.results.notices.push(notice);
            }
            _ => return Err(Falsehood::OutOfOrder),
        }
        Ok(())
    }

    fn finish(self, checkpoint: &Checkpoint) -> Result<BlockResults, Falsehood> {
        let is_true = self.results.tree().root() == checkpoint.results_root;
        is_true.then_some(self.results).ok_or(Falsehood::Results)
    }
}

/// Verifies what a block's id does not cover.
pub(crate) struct Signatures<'a> {
    epochs: &'a Epochs,
    /// Many blocks in a row can carry the same certificate.
    verified: Option<StateCertificate>,
}

impl<'a> Signatures<'a> {
    pub(crate) fn new(epochs: &'a Epochs) -> Self {
        Self { epochs, verified: None }
    }

    pub(crate) fn check(&mut self, block: &Block, qc: Option<&Qc>) -> Result<(), Falsehood> {
        let committee = self.epochs.at(block.height);
        if let Some(qc) = qc
            && ((qc.view, qc.block) != (block.view, block.id())
                || committee.verify_quorum(qc.statement(), &qc.quorum).is_err())
        {
            return Err(Falsehood::Signatures);
        }
        if let Some(certificate) = &block.certificate
            && self.verified.as_ref() != Some(certificate)
        {
            if !self.epochs.is_well_signed(certificate) {
                return Err(Falsehood::Signatures);
            }
            self.verified = Some(certificate.clone());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
