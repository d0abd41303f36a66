//! Makes the turn of each honest leader that follows one of the gang fail, and never misses its own.
//!
//! The gang's block goes to all but the next leader. The gang's votes go to one far validator, which
//! so enters the next view alone and times out before its leader can propose. The gang has timed out
//! already, which makes f+1. If the leader is blamed for that, the gang gets its turns, and in them
//! orders no honest lane.

use tallyrun_consensus::Message;
use tallyrun_net::{DelayProfile, Delays};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Block, ValidatorId, View};

use super::{Lie, Rogue, censor::Censor};

pub(crate) struct Usurper {
    censor: Censor,
    /// The last of the gang's views that was followed by an honest leader's.
    latest: View,
    ambush: Option<Ambush>,
}

#[derive(Clone, Copy)]
struct Ambush {
    /// The gang's view. The victim leads the next.
    view: View,
    victim: ValidatorId,
    /// Who gets the head start.
    runner: ValidatorId,
}

impl Default for Usurper {
    fn default() -> Self {
        Self { censor: Censor::ruthless(), latest: View(0), ambush: None }
    }
}

impl Lie for Usurper {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        self.censor.hear(rogue, from, message);
        if let Message::Proposal(proposal) = message {
            self.see(rogue, &proposal.block);
        }
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        let Some(mut lie) = self.censor.rewrite(rogue, honest) else { return };
        if let Message::Proposal(proposal) = &lie.message {
            self.see(rogue, &proposal.block);
        }
        if let Some(ambush) = self.ambush {
            let Outgoing { to, message, .. } = &mut lie;
            to.retain(|&to| ambush.lets_through(message, to, rogue.accomplices.contains(&to)));
        }
        rogue.pass(lie);
    }
}

impl Usurper {
    fn see(&mut self, rogue: &mut Rogue, block: &Block) {
        self.ambush.take_if(|ambush| block.view > ambush.view + 1);
        let (view, victim) = (block.view, block.schedule.next[0]);
        if rogue.honest.contains(&block.author)
            || !rogue.honest.contains(&victim)
            || !rogue.sees_load()
            || view <= self.latest
        {
            return;
        }
        let delays = Delays::from(DelayProfile::Continents);
        let others = rogue.honest.iter().copied().filter(|&other| other != victim);
        let Some(runner) = others.max_by_key(|&other| delays.one_way(other, victim)) else {
            return;
        };
        (self.latest, self.ambush) = (view, Some(Ambush { view, victim, runner }));
        rogue.tell_honest(rogue.timeout(view + 1, None));
    }
}

impl Ambush {
    fn lets_through(self, message: &Message, to: ValidatorId, in_gang: bool) -> bool {
        let Self { view, victim, runner } = self;
        match message {
            Message::Proposal(proposal) if proposal.block.view == view => to != victim,
            Message::Vote(vote) if vote.view == view => in_gang || to == runner,
            Message::Vote(vote) => vote.view != view + 1,
            // These would carry the QC, or the block, to the victim.
            Message::Timeout(timeout) if (view..=view + 1).contains(&timeout.view) => in_gang,
            Message::Certificates(shown) if shown.qc.iter().any(|qc| qc.view == view) => in_gang,
            Message::Blocks { .. } => in_gang,
            _ => true,
        }
    }
}
