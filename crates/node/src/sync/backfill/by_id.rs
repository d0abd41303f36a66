//! Getting committed blocks by their ids, from whoever holds them, with or without their results.
//!
//! A block names its parent, so the blocks are found from the top down. Each one's batches are then
//! verified against its own cut and its parent's. That can take many turns, so what has been found is kept.

use std::collections::BTreeMap;

use tallyrun_protocol::{Batch, Block, CommittedBlock, Digest, Epochs, Height, Qc};
use tallyrun_store::Reader;

use super::{
    fetcher::Fetcher,
    page::{Batches, Content, Falsehood, Plain, Signatures},
    schedule::{Gap, Obstacle, Outcome},
};
use crate::{frames::backfill::Wanted, sync::replies::Stopped};

/// The blocks wait in memory. What honest validators strand is far less.
const MAX_WORK: u64 = 1 << 30;

type Signed = (Block, Option<Qc>);

/// What the turns so far have found.
#[derive(Default)]
pub(super) struct Found {
    blocks: BTreeMap<Digest, Signed>,
    pub batches: BTreeMap<Digest, Vec<Batch>>,
}

pub(super) struct ById<'a, 'b> {
    pub fetcher: &'a mut Fetcher<'b>,
    pub found: &'a mut Found,
    history: &'a Reader,
    epochs: &'a Epochs,
    /// Those of the own files that were read last.
    stranded: Vec<CommittedBlock>,
    /// Of a turn that has not found all. If no peer was even asked, another turn would not help.
    pub outcome: Outcome,
}

impl<'a, 'b> ById<'a, 'b> {
    pub(super) fn new(
        (fetcher, found): (&'a mut Fetcher<'b>, &'a mut Found),
        history: &'a Reader,
        epochs: &'a Epochs,
    ) -> Self {
        Self {
            fetcher,
            found,
            history,
            epochs,
            stranded: Vec::new(),
            outcome: Err(Obstacle::NoSource),
        }
    }

    /// The blocks of `gap` that lead to the one with this id, from the bottom up as far as they are found, and
    /// fit in memory. `sealed` is a snapshot's block, which may be the first one's parent and held nowhere else.
    pub(super) fn chain(
        &mut self,
        gap: &Gap,
        mut id: Digest,
        sealed: Option<&Block>,
    ) -> Result<Vec<CommittedBlock>, Stopped> {
        let mut blocks = Vec::new();
        for height in (1.max(gap.start().0 - 1)..=gap.end().0).rev().map(Height) {
            let sealed = sealed.filter(|it| it.id() == id).map(|it| (it.clone(), None));
            let found = if sealed.is_some() { sealed } else { self.block(height, id)? };
            let Some(found) = found else { return Ok(Vec::new()) };
            id = found.0.parent;
            blocks.push(found);
        }
        let mut parent = blocks.pop_if(|(it, _)| !gap.contains(&it.height)).map(|(it, _)| it);
        let (most, mut chain) = (parent.as_ref().map_or(0, |it| it.work) + MAX_WORK, Vec::new());
        for (block, qc) in blocks.into_iter().rev().take_while(|(it, _)| it.work <= most) {
            let Some(batches) = self.batches(&block, parent.as_ref())? else { break };
            self.found.batches.insert(block.id(), batches.clone());
            parent = Some(block.clone());
            chain.push(CommittedBlock { block, qc, batches });
        }
        Ok(chain)
    }

    fn block(&mut self, height: Height, id: Digest) -> Result<Option<Signed>, Stopped> {
        let is_it = |(block, _): &Signed| block.id() == id;
        let mut held = (self.found.blocks.get(&id).cloned())
            .or_else(|| self.history.block(height).ok()?.filter(is_it))
            .or_else(|| self.stranded(height, id).map(|it| (it.block, it.qc)));
        if held.is_none() {
            let epochs = self.epochs;
            let verify = move |(block, qc): &Signed| match block.id() == id {
                true => Signatures::new(epochs).check(block, qc.as_ref()).map(|()| true),
                false => Err(Falsehood::Block),
            };
            held = self.fetch((Wanted::Block(id), height), || Plain::single(verify))?;
        }
        self.found.blocks.extend(held.clone().map(|block| (id, block)));
        Ok(held)
    }

    fn batches(
        &mut self,
        block: &Block,
        parent: Option<&Block>,
    ) -> Result<Option<Vec<Batch>>, Stopped> {
        let (height, id, wanted) = (block.height, block.id(), || Batches::new(block, parent));
        let held = (wanted().is_complete().then(Vec::new))
            .or_else(|| self.found.batches.get(&id).cloned())
            .or_else(|| {
                Some(self.history.committed(height).ok()?.filter(|it| it.block.id() == id)?.batches)
            })
            .or_else(|| Some(self.stranded(height, id)?.batches));
        if held.is_some() { Ok(held) } else { self.fetch((Wanted::Batches(id), height), wanted) }
    }

    fn fetch<C: Content>(
        &mut self,
        (wanted, height): (Wanted, Height),
        content: impl Fn() -> C,
    ) -> Result<Option<C::Height>, Stopped> {
        let page = self.fetcher.fetch((wanted, &(height..=height)), content)?;
        self.outcome = Ok(page.is_some() || self.outcome == Ok(true));
        Ok(page.and_then(|(_, mut page)| page.pop()).map(|(fetched, _)| fetched))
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
