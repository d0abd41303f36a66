//! Getting committed blocks by their ids, from whoever holds them, with or without their results.
//!
//! A block names its parent, so the blocks are found from the top down. Each one's batches are then
//! verified against its own cut and its parent's.

use tallyrun_protocol::{Batch, Block, CommittedBlock, Digest, Epochs, Height, Qc, codec};
use tallyrun_store::Reader;

use super::{
    fetcher::Fetcher,
    links::Links,
    page::{Batches, Page, Signatures},
};
use crate::{frames::backfill::Wanted, sync::replies::Stopped};

pub(super) struct ById<'a> {
    links: Links<'a>,
    history: &'a Reader,
    epochs: &'a Epochs,
    /// Those of the own files that were read last.
    stranded: Vec<CommittedBlock>,
}

/// A block whose batches are yet to be found.
pub(super) struct Header {
    block: Block,
    qc: Option<Qc>,
    /// The block at height 1 has none.
    parent: Option<Block>,
}

impl<'a> ById<'a> {
    pub(super) fn new(links: Links<'a>, history: &'a Reader, epochs: &'a Epochs) -> Self {
        Self { links, history, epochs, stranded: Vec::new() }
    }

    /// The chain from `first` up to the block at `top` that has this id. Nothing unless all of it is found.
    /// `sealed` is a snapshot's block, which may be the first one's parent and held nowhere else.
    pub(super) fn headers(
        &mut self,
        (first, top): (Height, Height),
        id: Digest,
        sealed: Option<&Block>,
    ) -> Result<Option<Vec<Header>>, Stopped> {
        let (mut headers, mut next) = (Vec::new(), self.block(top, id)?);
        for below in (first.0 - 1..top.0).rev().map(Height) {
            let Some((block, qc)) = next.take() else { return Ok(None) };
            if let Some(parent) = sealed.filter(|it| it.id() == block.parent) {
                next = Some((parent.clone(), None));
            } else if below > Height(0) {
                let Some(parent) = self.block(below, block.parent)? else { return Ok(None) };
                next = Some(parent);
            }
            headers.push(Header { block, qc, parent: next.as_ref().map(|it| it.0.clone()) });
        }
        headers.reverse();
        Ok(Some(headers))
    }

    pub(super) fn whole(&mut self, header: Header) -> Result<Option<CommittedBlock>, Stopped> {
        let batches = self.batches(&header)?;
        Ok(batches.map(|batches| CommittedBlock { block: header.block, qc: header.qc, batches }))
    }

    fn block(
        &mut self,
        height: Height,
        id: Digest,
    ) -> Result<Option<(Block, Option<Qc>)>, Stopped> {
        let own = self.history.block(height).ok().flatten().filter(|(block, _)| block.id() == id);
        if let Some(own) = own.or_else(|| self.stranded(height, id).map(|it| (it.block, it.qc))) {
            return Ok(Some(own));
        }
        self.links.ask_until(&self.links.peers, (height, height), Wanted::Block(id), |_, answer| {
            let (block, qc): (Block, Option<Qc>) = codec::decode(&answer).ok()?;
            let is_true =
                block.id() == id && Signatures::new(self.epochs).check(&block, qc.as_ref()).is_ok();
            is_true.then_some((block, qc))
        })
    }

    fn batches(
        &mut self,
        Header { block, parent, .. }: &Header,
    ) -> Result<Option<Vec<Batch>>, Stopped> {
        let (height, id) = (block.height, block.id());
        let wanted = || Batches::new(block, parent.as_ref());
        if wanted().is_complete() {
            return Ok(Some(Vec::new()));
        }
        let own = self.history.committed(height).ok().flatten().filter(|it| it.block.id() == id);
        if let Some(own) = own.or_else(|| self.stranded(height, id)) {
            return Ok(Some(own.batches));
        }
        let Links { ask, replies, ref peers } = self.links;
        let mut fetcher =
            Fetcher::new(ask, replies, peers.iter().copied(), height).wanting(Wanted::Batches(id));
        while fetcher.has_sources() {
            let mut page = Page::of(wanted());
            fetcher.fetch(height, &mut page)?;
            if let Some((batches, _)) = page.heights.pop() {
                return Ok(Some(batches));
            }
        }
        Ok(None)
    }

    fn stranded(&mut self, height: Height, id: Digest) -> Option<CommittedBlock> {
        let find = |among: &[CommittedBlock]| among.iter().find(|it| it.block.id() == id).cloned();
        find(&self.stranded).or_else(|| {
            let read = self.history.stranded_around(height);
            self.stranded = read
                .inspect_err(|error| tracing::warn!("cannot read stranded blocks: {error}"))
                .ok()?;
            find(&self.stranded)
        })
    }
}
