//! Serving those who lack our blocks or batches.

use tallyrun_protocol::{Digest, Height, Urgency, ValidatorId, timing::RECENT_BLOCKS};

use super::Consensus;
use crate::{
    Action, BatchRange, Misbehaviour, Query,
    query::{LAST_BLOCK_ONLY, Subject},
    safety::block_tree::Node,
};

impl Consensus {
    fn serve(&mut self, from: ValidatorId, urgency: Urgency, subject: Subject) {
        self.outbox.push(Action::Query(Query { from, epoch: self.epoch(), urgency, subject }));
    }

    pub(super) fn on_fetch_blocks(&mut self, from: ValidatorId, after: Height, toward: Digest) {
        // Our own proposal must not leave before it is synced, and its voters can pass it on anyway.
        let proposed = self
            .candidates
            .values()
            .find(|it| it.block.id() == toward && it.block.author != self.me);
        let has_qc = self.chain.ancestry(toward).next().and_then(Node::qc_certified).is_some();
        if let Some(proposed) = proposed.filter(|it| it.block.view > self.rules.high_qc()) {
            let subject = Subject::Proposal(Box::new(self.to_proposal(proposed)));
            self.serve(from, Urgency::Urgent, subject);
        }
        let best = self.high_block().unwrap_or(self.chain.committed()).id();
        // Going as far as we can brings the asker level with the proposals that it has parked.
        let beyond = self.chain.ancestry(best).any(|node| node.block.id() == toward);
        let tip = if beyond || !has_qc { best } else { toward };
        let after = match self.chain.get(tip) {
            Some(last) if after == LAST_BLOCK_ONLY => Height(last.block.height.0.saturating_sub(1)),
            _ => after,
        };
        let tail = self.chain.ancestry(tip).take_while(|node| node.block.height > after);
        let mut tail: Vec<_> = tail.map(|node| (node.block.clone(), node.qc().cloned())).collect();
        tail.reverse();
        let committed = self.chain.root().height;
        let is_behind = after + RECENT_BLOCKS < committed;
        self.peers[from].catching_up = is_behind && self.committee.is_validator(from);
        let urgency = if is_behind { Urgency::Bulk } else { Urgency::Prompt };
        let subject = Subject::Blocks { after, toward, committed, tail };
        self.serve(from, urgency, subject);
    }

    pub(super) fn on_fetch_batches(
        &mut self,
        from: ValidatorId,
        mut ranges: Vec<BatchRange>,
    ) -> Result<(), Misbehaviour> {
        let lanes = self.committee.seats();
        if ranges.len() > lanes || ranges.iter().any(|range| range.lane.index() >= lanes) {
            // One that fetches ahead may name the lanes of a later epoch, in which we were before we lost a disk.
            let may_be_behind = self.ended.is_some() || self.startup.answer_from().is_none();
            return if may_be_behind { Ok(()) } else { Err(Misbehaviour::Malformed) };
        }
        self.await_vote(from, self.now);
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
        self.serve(from, urgency, subject);
        Ok(())
    }
}
