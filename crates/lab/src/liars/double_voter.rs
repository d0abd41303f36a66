//! Signs whatever might complete somebody's certificate.

use std::collections::BTreeSet;

use rand::RngExt;
use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Digest, ValidatorId, View};

use super::{Lie, Rogue};

#[derive(Default)]
pub(crate) struct DoubleVoter {
    voted: BTreeSet<(View, Digest)>,
}

impl Lie for DoubleVoter {
    /// Its signatures are meant to complete certificates for some and not for others.
    fn drags_feet(&self) -> bool {
        false
    }

    /// Votes for every proposal on sight, and helps every timeout while denying all QCs.
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        let (view, block) = match message {
            Message::Proposal(proposal) => (proposal.block.view, proposal.block.id()),
            Message::Timeout(timeout) => (timeout.view, Digest::ZERO),
            _ => return,
        };
        if rogue.accomplices.contains(&from) || !self.voted.insert((view, block)) {
            return;
        }
        self.voted.retain(|&(voted, _)| voted + 16 > view);
        let lie =
            if block == Digest::ZERO { rogue.timeout(view, None) } else { rogue.vote(view, block) };
        rogue.tell_some(lie);
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        match honest.message {
            Message::Vote(vote) => {
                let ([one, other], rival) = (rogue.divide(), rogue.any_digest());
                let rival = rogue.vote(vote.view, rival);
                rogue.tell(&one, rival.clone());
                rogue.pass(honest);
                if rogue.dice.random_ratio(1, 8) {
                    rogue.tell(&other, rival);
                }
                let ahead = vote.view + rogue.dice.random_range(0..3);
                rogue.tell_honest(rogue.timeout(ahead, None));
            }
            Message::Timeout(timeout) => rogue.tell(&honest.to, rogue.timeout(timeout.view, None)),
            _ => rogue.pass(honest),
        }
    }
}
