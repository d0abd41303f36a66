//! Asking for the blocks that we lack, and serving those who lack ours.

use tallyrun_protocol::{Block, Digest, Height, Qc, Urgency, ValidatorId};

use super::Consensus;
use crate::{
    Action, BatchRange, Message, Query, Record, Vote,
    query::Subject,
    safety::{
        block_tree::Node,
        verifier::{Misbehaviour, Verified},
    },
};

/// Blocks are fetched no further ahead of their batches than this.
const BLOCKS_AHEAD: u64 = 128;
/// Blocks are small and a vote may be waiting, so more than one peer is asked.
const BLOCK_SOURCES: usize = 2;
/// A peer that wants nothing older than this many blocks is about to vote, not catching up.
const RECENT_BLOCKS: u64 = 4;

impl Consensus {
    pub(super) fn lacks_high_block(&self) -> bool {
        self.high_block().is_none() && self.rules.high_qc() > self.chain.root().view
    }

    pub(super) fn fetch_blocks(&mut self) {
        let after = self.chain.decided().height;
        if !self.lacks_high_block() {
            self.fetch_blocks_ms = 0;
        } else if after <= self.chain.root().height + BLOCKS_AHEAD
            && self.is_due(self.fetch_blocks_ms)
            && let Some(qc) = &self.rules.certificates().qc
        {
            let since_ms = self.active_since_ms();
            let sources = (0..BLOCK_SOURCES).filter_map(|_| {
                self.peers.source(|peers, id| {
                    qc.quorum.signers.contains(id) && peers.is_active(id, since_ms)
                })
            });
            self.outbox.send(
                sources,
                Urgency::Urgent,
                Message::FetchBlocks { after, toward: qc.block },
            );
            self.fetch_blocks_ms = self.now.ms + self.pacemaker.patience_ms();
        }
    }

    /// A QC on the last block vouches for them all, so none needs checking as a proposal would.
    pub(super) fn on_blocks(
        &mut self,
        from: ValidatorId,
        mut blocks: Vec<Block>,
        qc: Option<Qc>,
    ) -> Result<(), Misbehaviour> {
        if !blocks.is_sorted_by(|parent, child| child.parent == parent.id()) {
            return Err(Misbehaviour);
        }
        let root = self.chain.root().height;
        // A block that we hold may still need the QC, as a restart keeps only the highest.
        let is_certified =
            |block: &Block| self.chain.get(block.id()).and_then(Node::certified).is_some();
        blocks.retain(|block| block.height > root && !is_certified(block));
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(()) };
        let Some(mut parent) = self.chain.get(first.parent).map(|node| node.block.clone()) else {
            return Ok(());
        };
        if self.chain.decided().height > root + BLOCKS_AHEAD {
            return Ok(());
        }
        let ours = self.rules.certificates().qc.clone().filter(|qc| qc.block == last.id());
        let qc = match (ours, qc) {
            (Some(ours), _) => Verified::earlier(ours),
            (None, Some(qc)) if qc.block == last.id() => self.verifier.qc(&qc)?,
            (None, Some(_)) => return Err(Misbehaviour),
            (None, None) => return Ok(()),
        };
        for block in blocks {
            parent = self.with_verified_state(block, &parent)?;
            if self.chain.insert(parent.clone(), self.now.ms) {
                self.outbox.append(Record::Block(parent.clone()));
            }
        }
        self.peers[from].unanswered = 0;
        self.observe_qc(&qc);
        self.chain_grew();
        self.fetch_blocks_ms = 0;
        Ok(())
    }

    /// A voter holds the block's ancestors and their batches, and is not sent them again. A block that
    /// we lack has our root among them too, if it comes after the view that committed the root.
    pub(super) fn note_holder(&mut self, voter: ValidatorId, vote: &Vote) {
        if self.chain.get(vote.block).is_some() || vote.view > self.chain.root().view + 1 {
            self.peers[voter].holds = Some((self.chain.root().clone(), self.now.ms));
        }
    }

    /// Once its votes stop it may have lost its disk. A probe shows nothing, as a liar can send one.
    fn held_by(&self, peer: ValidatorId) -> Option<&Block> {
        let (block, shown_ms) = self.peers[peer].holds.as_ref()?;
        (*shown_ms >= self.active_since_ms()).then_some(block)
    }

    pub(super) fn on_fetch_blocks(
        &mut self,
        from: ValidatorId,
        after: Height,
        toward: Digest,
    ) -> Result<(), Misbehaviour> {
        // It may not know that what it holds is committed, so it still gets the rest.
        let after = self.held_by(from).map_or(after, |held| held.height.max(after));
        let best = self.high_block().unwrap_or(self.chain.decided()).id();
        // Going as far as we can brings the asker level with the proposals that it has parked.
        let beyond = self.chain.ancestry(best).any(|node| node.block.id() == toward);
        let tip =
            if beyond || self.chain.ancestry(toward).next().is_none() { best } else { toward };
        let tail = self.chain.ancestry(tip).take_while(|node| node.block.height > after);
        let mut tail: Vec<_> = tail.map(|node| (node.block.clone(), node.qc().cloned())).collect();
        tail.reverse();
        let committed = self.chain.root().height;
        let urgency =
            if after + RECENT_BLOCKS >= committed { Urgency::Prompt } else { Urgency::Bulk };
        let subject = Subject::Blocks { after, committed, tail };
        self.outbox.push(Action::Query(Query { from, urgency, subject }));
        Ok(())
    }

    pub(super) fn on_fetch_batches(
        &mut self,
        from: ValidatorId,
        mut ranges: Vec<BatchRange>,
    ) -> Result<(), Misbehaviour> {
        let lanes = self.committee.size();
        if ranges.len() > lanes || ranges.iter().any(|range| range.lane.index() >= lanes) {
            return Err(Misbehaviour);
        }
        let is_needless =
            |held: &Block| ranges.iter().any(|it| it.after < held.cut[it.lane.index()].sequence);
        if self.held_by(from).is_some_and(is_needless) {
            return Ok(());
        }
        let (mut held, mut room) = (Vec::new(), self.parameters.max_block_work);
        for range in &mut ranges {
            let lane = range.lane;
            for batch in range.walk(|tip| self.lanes.get(lane, tip).cloned()) {
                let Some(left) = room.checked_sub(batch.work()) else { break };
                room = left;
                range.tip = batch.parent;
                held.push(batch);
            }
        }
        ranges.retain(|range| range.tip.sequence > range.after);
        let urgency = if held.is_empty() { Urgency::Bulk } else { Urgency::Prompt };
        let subject = Subject::Batches { held, ranges, room };
        self.outbox.push(Action::Query(Query { from, urgency, subject }));
        Ok(())
    }
}
