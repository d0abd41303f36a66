//! A leader with two blocks for each turn. The second is sometimes valid and sometimes not.

use rand::RngExt;
use tallyrun_consensus::{Message, Proposal};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Block, BlockBody, Digest, Tip, ValidatorId, leader_election};

use super::{Lie, Rogue};

#[derive(Default)]
pub(crate) struct Equivocator {
    split: Option<Split>,
}

struct Split {
    meant: Digest,
    rival: Proposal,
    /// Who is shown the rival, and whether they are shown the other block after it.
    camp: Vec<ValidatorId>,
    both: bool,
}

impl Lie for Equivocator {
    /// Backs each of an accomplice's blocks before those who voted for it.
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        if let Message::Proposal(Proposal { block, .. }) = message
            && rogue.accomplices.contains(&from)
        {
            rogue.tell_some(rogue.vote(block.view, block.id()));
        }
    }

    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        match &honest.message {
            Message::Proposal(proposal) => {
                self.split.take_if(|split| split.meant != proposal.block.id());
                let split = self.split.get_or_insert_with(|| Split::draw(rogue, proposal));
                let rival = split.rival.clone();
                let audience = [&split.camp[..], &rogue.accomplices].concat();
                rogue.tell(&audience, rogue.vote(rival.block.view, rival.block.id()));
                rogue.tell(&audience, Message::Proposal(rival));
                honest.to.retain(|to| split.both || !split.camp.contains(to));
            }
            Message::Vote(vote) => {
                if let Some(split) = self.split.as_ref().filter(|split| split.meant == vote.block) {
                    honest.to.retain(|to| !split.camp.contains(to));
                }
            }
            // Only some are let into its view.
            Message::Certificates(_) => {
                let [some, _] = rogue.divide();
                honest.to.retain(|to| some.contains(to));
            }
            _ => {}
        }
        rogue.pass(honest);
    }
}

impl Split {
    fn draw(rogue: &mut Rogue, proposal: &Proposal) -> Self {
        let (block, certificates) = (&proposal.block, proposal.certificates.clone());
        let mut rival = BlockBody { time: block.time + 1, ..(**block).clone() };
        let mut camp = rogue.divide()[0].clone();
        if let Some(fork) = fork(rogue, block).filter(|_| rogue.dice.random_ratio(1, 3)) {
            rival = fork;
            camp.clone_from(&rogue.honest);
        } else if let Some(parent) = rogue.block(block.parent) {
            if rogue.dice.random() {
                (rival.cut, rival.work) = (parent.cut.clone(), parent.work);
            }
            // A broken block is shown to all, so that it gets a QC if anybody is careless.
            if rogue.dice.random_ratio(1, 3) {
                break_a_rule(rogue, &mut rival, &parent);
                camp.clone_from(&rogue.honest);
            }
        }
        let rival = rogue.proposal(rival, certificates);
        Self { meant: block.id(), rival, camp, both: rogue.dice.random_ratio(1, 3) }
    }
}

/// A block for the same turn that would undo the latest ones. Only rule 2 stands in its way.
fn fork(rogue: &Rogue, meant: &Block) -> Option<BlockBody> {
    let (committee, view) = (&rogue.committee, meant.view);
    let older =
        rogue.recent_blocks().filter(|old| old.height + 1 < meant.height && old.view < view);
    let parent =
        older.take(3).find(|old| leader_election::leader(committee, old, view) == rogue.me)?;
    Some(BlockBody {
        height: parent.height + 1,
        parent: parent.id(),
        cut: parent.cut.clone(),
        work: parent.work,
        schedule: leader_election::after(committee, parent, view),
        ..(**meant).clone()
    })
}

fn break_a_rule(rogue: &mut Rogue, block: &mut BlockBody, parent: &Block) {
    let lane = rogue.dice.random_range(0..block.cut.len());
    match rogue.dice.random_range(0..13) {
        0 => block.time = parent.time,
        1 => block.time = block.time + 30_000,
        2 => block.height = block.height + 1,
        3 => block.work += 1,
        4 => block.work = u64::MAX,
        5 => block.cut[lane] = Tip::START,
        6 => block.cut[lane].batch = rogue.any_digest(),
        7 => block.cut[lane].sequence = u64::MAX,
        8 => block.cut.truncate(lane),
        9 => block.schedule.next = [rogue.me; 2],
        10 => block.schedule.absences.push(0),
        // Its own lane goes on by one, but from a batch that was never ordered.
        _ => {
            let own = rogue.me.index();
            let elsewhere = Tip { batch: rogue.any_digest(), ..parent.cut[own] };
            let batch = rogue.batch(elsewhere, vec![]);
            (block.cut, block.work) = (parent.cut.clone(), parent.work + batch.work());
            block.cut[own] = batch.tip();
            rogue.tell_honest(Message::Batch(batch));
        }
    }
}
