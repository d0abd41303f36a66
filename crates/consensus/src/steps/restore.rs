//! Going on from a snapshot's block, without giving up any block that is held.
//!
//! A liar can keep a state certificate to itself, and offer its snapshot to the very validators that hold the
//! only honest copies of the blocks below it. So what hashes show to have committed is committed first. What
//! they leave open, or what follows a block whose batches are missing, is *stranded*, and stays on the disk.

use tallyrun_protocol::{Batch, Block, CommittedBlock, Height, validity};

use super::Consensus;
use crate::{
    Record, Vouched, Way,
    liveness::wait::Wait,
    mempool::assembly::Assembly,
    safety::block_tree::{Node, Payload},
};

impl Consensus {
    pub(super) fn restore(&mut self, block: Block) {
        if block.height <= self.chain.root().height {
            return;
        }
        // The snapshot vouches for the block's id, which leaves out this certificate's signers.
        if let Some(Ok(state)) = block.certificate.as_ref().map(|state| self.verifier.state(state))
        {
            self.observe_state(&state);
        }
        self.commit_up_to(&block);
        if block.height > self.chain.root().height {
            self.skip_to(&block).for_each(|record| self.outbox.append(record));
            self.fetch.walk.skip_below(block.height);
            self.fetch.end_round_after(Wait::default());
            self.chain.restore(block, self.now.ms);
            self.root_moved();
            self.chain_grew();
        }
    }

    /// Rule 9: the seal may have been verified before the epoch was known to have ended.
    pub(super) fn on_sealed(&mut self, block: &Block) {
        if self.ended.is_none() {
            self.commit_up_to(block);
        }
    }

    /// The only way to a [`Record::Restore`], after which the log lets go of all that is below `block`.
    fn skip_to(&self, block: &Block) -> impl Iterator<Item = Record> + use<> {
        let stranded = self.whole_blocks_up_to(block.height);
        let stranded = (!stranded.is_empty()).then_some(Record::Stranded(stranded));
        stranded.into_iter().chain([Record::Restore(block.clone())])
    }

    /// The same for a block of a later epoch. Whoever calls it gives the records to the driver.
    pub(crate) fn leave_for(&mut self, block: &Block) -> impl Iterator<Item = Record> + use<> {
        self.outbox.note_restore();
        self.skip_to(block)
    }

    fn whole_blocks_up_to(&self, height: Height) -> Vec<CommittedBlock> {
        let whole = |node: &Node| {
            let batches = self.held_batches(&node.block)?;
            Some(CommittedBlock { block: node.block.clone(), qc: node.qc().cloned(), batches })
        };
        let skipped = self.chain.nodes().filter(|node| node.block.height <= height);
        let mut blocks = Vec::from_iter(skipped.filter_map(whole));
        blocks.sort_by_key(|it| it.block.height);
        blocks
    }

    /// Commits a block that is proven to have committed, and its ancestors, as far as all their batches are here.
    fn commit_up_to(&mut self, sealed: &Block) {
        let Some(Node { block: parent, .. }) = self.chain.get(sealed.parent) else { return };
        if !validity::is_well_formed_child(&self.committee, &self.parameters, parent, sealed) {
            return;
        }
        let ancestors = self.chain.ancestry(sealed.parent).map(|node| node.block.clone());
        let mut chain = vec![(sealed.clone(), Vouched::by_seal(sealed))];
        for parent in ancestors {
            let (child, vouched) = &chain[chain.len() - 1];
            chain.push((parent, vouched.parent(child).expect("it is the child's")));
        }
        for (block, vouched) in chain.into_iter().rev() {
            let Some(batches) = self.held_batches(&block) else { break };
            let id = block.id();
            if self.chain.insert(block.clone(), Way::FromSeal, self.now.ms) {
                self.outbox.append(Record::Block(block));
            }
            self.chain.supply(id, batches);
            self.log_batches(id);
            self.chain.vouch_for(vouched, &self.rules);
        }
        self.commit();
        self.fetch.walk.skip_below(self.chain.root().height);
        self.chain_grew();
    }

    /// All that the block orders, if it is here. After a restart it is in the lanes alone.
    fn held_batches(&self, block: &Block) -> Option<Vec<Batch>> {
        let parent = &self.chain.get(block.parent)?.block;
        match self.chain.get(block.id()).map(|node| &node.payload) {
            Some(Payload::Whole(batches)) => Some(batches.clone()),
            _ => Assembly::new(parent.clone(), block.clone(), &self.lanes).batches(),
        }
    }
}
