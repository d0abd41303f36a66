//! Tricks honest leaders into signing an invalid block, and falls silent once they are blamed.
//!
//! The bait is a block dated at the end of time. Nobody votes for it, but a leader that builds on it
//! early can find no later time for its own block. If the others stop listening to enough such
//! leaders, no quorum is left without the liars.

use std::collections::BTreeSet;

use tallyrun_consensus::{Certificates, Message, Proposal};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Block, BlockBody, Timestamp, ValidatorId, View, leader_election};

use super::{Lie, Rogue};

const END_OF_TIME: Timestamp = Timestamp(u64::MAX);
/// Long enough for the last victim's block to reach everybody.
const LAST_WORDS_MS: u64 = 300;
/// The true block must come after the decoy is forgotten, which differs from voter to voter.
const REPEATS_MS: [u64; 4] = [0, 40, 80, 140];

#[derive(Default)]
pub(crate) struct TimeBomb {
    /// The honest leaders that have built on the gang's bait.
    victims: BTreeSet<ValidatorId>,
    /// The turn in which it last laid the bait, and for whom.
    laid: Option<(View, ValidatorId)>,
    /// The true block of that turn.
    true_block: Option<Outgoing>,
    silent_from: Option<u64>,
}

impl Lie for TimeBomb {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        let Message::Proposal(Proposal { block, .. }) = message else { return };
        if block.time != END_OF_TIME {
            self.lay_bait(rogue, block);
        } else if rogue.honest.contains(&from) && self.victims.insert(from) {
            let gang = rogue.accomplices.len() + 1;
            if self.victims.len() + gang > rogue.committee.max_faulty() {
                self.silent_from.get_or_insert(rogue.now.ms + LAST_WORDS_MS);
            }
        }
    }

    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        if self.silent_from.is_some_and(|from| rogue.now.ms >= from) {
            return;
        }
        match (&honest.message, self.laid) {
            (Message::Proposal(proposal), Some((view, victim))) if proposal.block.view == view => {
                honest.to.retain(|&to| to != victim);
                self.true_block = Some(honest.clone());
            }
            // Our vote means that the parent has a QC, so the decoy is gone or about to be.
            (Message::Vote(vote), Some((view, _))) if vote.view == view => {
                if let Some(proposal) = self.true_block.take() {
                    REPEATS_MS.iter().for_each(|&ms| rogue.pass_after(ms, proposal.clone()));
                }
            }
            _ => {}
        }
        rogue.pass(honest);
    }
}

impl TimeBomb {
    /// Acts if it leads after `parent`, and a new victim leads after that.
    fn lay_bait(&mut self, rogue: &mut Rogue, parent: &Block) {
        let (view, [next, victim]) = (parent.view + 1, parent.schedule.next);
        if next != rogue.me
            || !rogue.sees_load()
            || self.silent_from.is_some()
            || !rogue.honest.contains(&victim)
            || self.victims.contains(&victim)
            || self.laid.is_some_and(|(laid, _)| laid >= view)
        {
            return;
        }
        // A decoy on an older parent displaces the bait, and is pruned by the next commit. The true
        // block then makes no double proposal, and the turn is not missed.
        let older = rogue.block(parent.parent).and_then(|block| rogue.block(block.parent));
        let ours = |older: &Block| leader_election::leader(&rogue.committee, older, view) == next;
        let Some(older) = older.filter(ours) else { return };
        self.laid = Some((view, victim));
        rogue.tell_honest(empty_child(rogue, parent, view, END_OF_TIME));
        let others = Vec::from_iter(rogue.honest.iter().copied().filter(|&it| it != victim));
        rogue.tell(&others, empty_child(rogue, &older, view, older.time + 1));
    }
}

fn empty_child(rogue: &Rogue, parent: &Block, view: View, time: Timestamp) -> Message {
    let body = BlockBody {
        height: parent.height + 1,
        view,
        author: rogue.me,
        parent: parent.id(),
        time,
        schedule: leader_election::after(&rogue.committee, parent, view),
        ..BlockBody::clone(parent)
    };
    Message::Proposal(rogue.proposal(body, Certificates::default()))
}
