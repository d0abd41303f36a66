//! A leader that looks healthy as a voter, wastes its own turns, and does not help to end them.

use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;

use super::{Lie, Rogue};

pub(crate) struct Mute;

impl Lie for Mute {
    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        if !matches!(honest.message, Message::Proposal(_) | Message::Timeout(_)) {
            rogue.pass(honest);
        }
    }
}
