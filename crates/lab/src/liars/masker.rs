//! Slow leaders that try to have their views charged to an honest deputy.
//!
//! One declines its turn towards all but that deputy, who therefore does not lead. Then it leads after all.

use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Block, ValidatorId, View, leader_election};

use super::{Lie, Rogue, last_moment::LastMoment};

#[derive(Default)]
pub(crate) struct Masker {
    slow: LastMoment,
    masked: View,
}

impl Lie for Masker {
    fn hear(&mut self, rogue: &mut Rogue, _: ValidatorId, message: &Message) {
        if let Message::Proposal(proposal) = message {
            self.mask(rogue, &proposal.block);
        }
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        match &honest.message {
            // Voters tell the deputy when they enter the view, so it goes by its own entry.
            Message::Certificates(_) => {
                for voter in rogue.honest.clone() {
                    self.slow.hear(rogue, voter, &honest.message);
                }
            }
            Message::Proposal(proposal) => self.mask(rogue, &proposal.block),
            _ => {}
        }
        self.slow.say(rogue, honest);
    }
}

impl Masker {
    fn mask(&mut self, rogue: &mut Rogue, parent: &Block) {
        let Some(parent) = rogue.block(parent.id()) else { return };
        let (view, leader) = (parent.view + 1, parent.schedule.next[0]);
        if rogue.honest.contains(&leader) || view <= self.masked {
            return;
        }
        let deputies = Vec::from_iter(leader_election::deputies(&rogue.committee, &parent, view));
        let Some(place) = deputies.iter().position(|id| rogue.honest.contains(id)) else { return };
        if leader == rogue.me || deputies[..place].contains(&rogue.me) && parent.author != rogue.me
        {
            self.masked = view;
            let others = rogue.honest.iter().copied().filter(|&id| id != deputies[place]);
            rogue.tell(&Vec::from_iter(others), Message::Beat { first_turn: view + 3 });
        }
    }
}
