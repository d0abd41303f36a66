//! A time bomb that goes off: its blocks are dated as far ahead as voters will wait for.
//!
//! They wait until their clocks allow the date, which is just before they would time out. The blocks
//! that follow cannot go back in time, and so misstate when they were made, by which standbys and
//! clients judge whether an envelope was left out.

use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Block, BlockBody, Digest};

use super::{Lie, Rogue};

#[derive(Default)]
pub(crate) struct PostDater {
    /// The block that its core proposed, and what went out in its place.
    swapped: Option<(Digest, BlockBody)>,
}

impl Lie for PostDater {
    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        match &mut honest.message {
            Message::Proposal(proposal) if proposal.block.author == rogue.me => {
                let block = &proposal.block;
                self.swapped.take_if(|(meant, _)| *meant != block.id());
                let time = block
                    .time
                    .max(rogue.now.wall + rogue.parameters.max_skew_ms + 2 * rogue.delta_ms);
                let swap = || (block.id(), BlockBody { time, ..BlockBody::clone(block) });
                let (_, body) = self.swapped.get_or_insert_with(swap);
                *proposal = rogue.proposal(body.clone(), proposal.certificates.clone());
            }
            Message::Vote(vote) => {
                if let Some((_, body)) = self.swapped.as_ref().filter(|it| it.0 == vote.block) {
                    let sent = Block::new(body.clone());
                    honest.message = rogue.vote(vote.view, sent.id());
                }
            }
            _ => {}
        }
        rogue.pass(honest);
    }
}
