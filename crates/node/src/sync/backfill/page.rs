//! Verifying a page of history as it arrives. It does no I/O.
//!
//! Everything hangs from one digest that the validator already trusts: that of the checkpoint at the
//! top of the gap. A checkpoint names its block, the root of its results, and the checkpoint before
//! it. A block names its parent and the last batch of each lane, and a batch the one before it. Only
//! the signatures in a block's QC and certificate are covered by no digest, so those are verified.
//! Retired keys may have made them, so each must be on a statement that the digests show to be true.

use tallyrun_protocol::{
    Batch, BlockResults, CertifiedBlock, CommittedBlock, Digest, Epochs, StateCertificate, Tip,
    ValidatorId,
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

pub(crate) struct Page<'a> {
    epochs: &'a Epochs,
    /// The id of the checkpoint that is to come next.
    expected: Digest,
    /// Many blocks in a row can carry the same certificate.
    verified: Option<StateCertificate>,
    partial: Option<Partial>,
    /// How many it has taken.
    pub parts: u64,
    /// Verified, the highest first, each with the number of bytes in which it came.
    pub heights: Vec<(WholeHeight, u64)>,
}

struct Partial {
    heading: Heading,
    /// For each lane, the batch that is to come next, and the parent's tip, at which they end.
    lanes: Vec<(Tip, Tip)>,
    /// For each lane, the latest first.
    batches: Vec<Vec<Batch>>,
    results: BlockResults,
    /// Results and notices cannot be checked until the height ends. The block's work bounds both, and so
    /// what a source can make us hold meanwhile.
    result_bytes_left: u64,
    endings_left: u64,
    bytes: u64,
}

impl<'a> Page<'a> {
    pub(crate) fn new(epochs: &'a Epochs, top: Digest) -> Self {
        Self { epochs, parts: 0, expected: top, verified: None, partial: None, heights: Vec::new() }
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
            self.take(part, (parts.len() - rest.len()) as u64)?;
            parts = rest;
            self.parts += 1;
        }
        Ok(())
    }

    fn take(&mut self, part: Part, bytes: u64) -> Result<(), Falsehood> {
        match (part, &mut self.partial) {
            (Part::Heading(heading), None) => self.partial = Some(self.begin(*heading)?),
            (Part::Batch(batch), Some(partial)) => partial.add_batch(batch)?,
            (Part::Result(result), Some(partial)) => {
                partial.result_bytes_left =
                    partial.result_bytes_left.checked_sub(bytes).ok_or(Falsehood::Results)?;
                partial.results.envelopes.push(result);
            }
            (Part::Notice(notice), Some(partial)) => {
                let endings = notice.items().max(1) as u64;
                partial.endings_left =
                    partial.endings_left.checked_sub(endings).ok_or(Falsehood::Results)?;
                partial.results.notices.push(notice);
            }
            (Part::End, partial) => {
                let partial = partial.take().ok_or(Falsehood::OutOfOrder)?;
                let bytes = partial.bytes + bytes;
                let whole = partial.finish()?;
                self.expected = whole.checkpoint.previous;
                self.heights.push((whole, bytes));
            }
            _ => return Err(Falsehood::OutOfOrder),
        }
        if let Some(partial) = &mut self.partial {
            partial.bytes += bytes;
        }
        Ok(())
    }

    fn begin(&mut self, heading: Heading) -> Result<Partial, Falsehood> {
        let Heading { checkpoint, block, qc, parent } = &heading;
        if checkpoint.id() != self.expected {
            return Err(Falsehood::Checkpoint);
        }
        if block.id() != checkpoint.block {
            return Err(Falsehood::Block);
        }
        let ends = match parent {
            None if block.height.0 == 1 => vec![Tip::START; block.cut.len()],
            Some(parent) if parent.id() == block.parent => {
                (0..block.cut.len() as u16).map(|lane| parent.tip(ValidatorId(lane))).collect()
            }
            _ => return Err(Falsehood::Block),
        };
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
        let work = block.work.saturating_sub(parent.as_ref().map_or(0, |parent| parent.work));
        Ok(Partial {
            lanes: block.cut.iter().copied().zip(ends).collect(),
            batches: vec![Vec::new(); block.cut.len()],
            results: BlockResults::default(),
            result_bytes_left: work,
            endings_left: CertifiedBlock::max_notice_items(work),
            bytes: 0,
            heading,
        })
    }
}

impl Partial {
    fn add_batch(&mut self, batch: Batch) -> Result<(), Falsehood> {
        match self.lanes.get_mut(batch.lane.index()) {
            Some((next, end)) if next != end && *next == batch.tip() => *next = batch.parent,
            _ => return Err(Falsehood::Batches),
        }
        self.batches[batch.lane.index()].push(batch);
        Ok(())
    }

    fn finish(mut self) -> Result<WholeHeight, Falsehood> {
        let Heading { checkpoint, block, qc, .. } = self.heading;
        if self.lanes.iter().any(|(next, end)| next != end) {
            return Err(Falsehood::Batches);
        }
        if self.results.tree().root() != checkpoint.results_root {
            return Err(Falsehood::Results);
        }
        let lanes = block.lane_order().map(|lane| std::mem::take(&mut self.batches[lane.index()]));
        let batches = lanes.flat_map(|lane| lane.into_iter().rev()).collect();
        let committed = CommittedBlock { block, qc, batches };
        Ok(WholeHeight { committed, checkpoint, results: self.results })
    }
}

#[cfg(test)]
mod tests;
