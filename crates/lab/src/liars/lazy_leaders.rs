//! Leaders that look healthy as voters, and waste their own turns.

use std::collections::BTreeSet;

use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{ValidatorId, View};

use super::{Lie, Rogue};

pub struct Mute;

impl Lie for Mute {
    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        if !matches!(honest.message, Message::Proposal(_)) {
            rogue.pass(honest);
        }
    }
}

/// Feels for the others' patience: later after a turn that worked, earlier after one that failed.
pub struct LastMoment {
    delay_ms: u64,
    turn: Option<Turn>,
}

struct Turn {
    view: View,
    speaks_at: u64,
    voters: BTreeSet<ValidatorId>,
}

impl Default for LastMoment {
    fn default() -> Self {
        Self { delay_ms: 500, turn: None }
    }
}

impl Lie for LastMoment {
    fn hear(&mut self, _: &mut Rogue, from: ValidatorId, message: &Message) {
        if let (Message::Vote(vote), Some(turn)) = (message, &mut self.turn)
            && vote.view == turn.view
        {
            turn.voters.insert(from);
        }
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        let view = match &honest.message {
            Message::Proposal(proposal) => {
                self.begin_turn(rogue, proposal.block.view);
                proposal.block.view
            }
            Message::Vote(vote) => vote.view,
            _ => return rogue.pass(honest),
        };
        let turn = self.turn.as_ref().filter(|turn| turn.view == view);
        rogue
            .pass_after(turn.map_or(0, |turn| turn.speaks_at.saturating_sub(rogue.now.ms)), honest);
    }
}

impl LastMoment {
    fn begin_turn(&mut self, rogue: &Rogue, view: View) {
        match self.turn.take_if(|turn| turn.view < view) {
            Some(last) if last.voters.len() + 1 >= rogue.committee.quorum() => self.delay_ms += 60,
            Some(_) => self.delay_ms = self.delay_ms * 3 / 4,
            None => {}
        }
        let speaks_at = rogue.now.ms + self.delay_ms;
        self.turn.get_or_insert(Turn { view, speaks_at, voters: BTreeSet::new() });
    }
}
