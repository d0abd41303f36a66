//! Leads on time and by the rules, but leaves out its victims' lanes.

use std::collections::BTreeMap;

use tallyrun_consensus::{Message, Proposal};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Batch, BlockBody, Digest, Tip, ValidatorId};

use super::{Lie, Rogue};

#[derive(Default)]
pub struct Censor {
    /// The batches that it might order, to state a block's work truly.
    batches: BTreeMap<(ValidatorId, Tip), Batch>,
    /// The block that its core proposed, and the one that went out.
    swapped: Option<(Digest, Digest)>,
}

impl Lie for Censor {
    fn hear(&mut self, rogue: &mut Rogue, _: ValidatorId, message: &Message) {
        match message {
            Message::Batch(batch) if !is_victim(rogue, batch.lane) => {
                self.batches.insert((batch.lane, batch.tip()), batch.clone());
            }
            Message::Proposal(_) => {
                let cut = &rogue.latest_block().cut;
                let recent = |lane: ValidatorId, tip: Tip| {
                    cut.get(lane.index()).is_some_and(|at| at.sequence.abs_diff(tip.sequence) < 64)
                };
                self.batches.retain(|&(lane, tip), _| recent(lane, tip));
            }
            _ => {}
        }
    }

    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        match &mut honest.message {
            Message::Proposal(proposal) => {
                let Some(censored) = self.censor(rogue, proposal) else { return };
                self.swapped = Some((proposal.block.id(), censored.block.id()));
                *proposal = censored;
            }
            Message::Vote(vote) => {
                if let Some((_, sent)) = self.swapped.filter(|&(meant, _)| meant == vote.block) {
                    honest.message = rogue.vote(vote.view, sent);
                }
            }
            Message::LaneAcks(marks) => {
                marks.withheld = true;
                let lanes = rogue.committee.validators().zip(&mut marks.tips);
                lanes
                    .filter(|(lane, _)| is_victim(rogue, *lane))
                    .for_each(|(_, tip)| *tip = Tip::START);
            }
            Message::Batches(batches) => batches.retain(|batch| !is_victim(rogue, batch.lane)),
            Message::Batch(_) => self.hear(rogue, rogue.me, &honest.message),
            _ => {}
        }
        rogue.pass(honest);
    }
}

impl Censor {
    fn censor(&self, rogue: &Rogue, proposal: &Proposal) -> Option<Proposal> {
        let parent = rogue.block(proposal.block.parent)?;
        let mut body = BlockBody { work: parent.work, ..(*proposal.block).clone() };
        for (lane, (tip, &from)) in
            rogue.committee.validators().zip(body.cut.iter_mut().zip(&parent.cut))
        {
            match self.work_between(lane, from, *tip) {
                Some(work) => body.work += work,
                None => *tip = from,
            }
        }
        Some(rogue.proposal(body, proposal.certificates.clone()))
    }

    fn work_between(&self, lane: ValidatorId, from: Tip, mut to: Tip) -> Option<u64> {
        let mut work = 0;
        while to != from {
            let batch = self.batches.get(&(lane, to))?;
            (work, to) = (work + batch.work(), batch.parent);
        }
        Some(work)
    }
}

/// All honest validators but every fourth, so that its blocks do not look empty.
fn is_victim(rogue: &Rogue, lane: ValidatorId) -> bool {
    rogue.honest.binary_search(&lane).is_ok_and(|place| place % 4 != 1)
}
