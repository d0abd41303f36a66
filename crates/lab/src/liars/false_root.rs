//! Signs states that never were, the same ones as its accomplices, and tries to pass them on.

use rand::RngExt;
use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Block, BlockBody, Checkpoint, Digest, StateCertificate};

use super::{Lie, Rogue};

pub(crate) struct FalseRoot;

impl Lie for FalseRoot {
    /// A false endorsement should get there before the true ones.
    fn drags_feet(&self) -> bool {
        false
    }

    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        match &mut honest.message {
            Message::Endorsement(endorsement) => {
                let checkpoint = endorsement.checkpoint;
                // One that is ahead gets there before any true one.
                let ahead = Checkpoint { height: checkpoint.height + 2, ..checkpoint };
                rogue.tell_some(rogue.endorsement(falsify(ahead)));
                honest.message = rogue.endorsement(falsify(checkpoint));
            }
            Message::Proposal(proposal) if rogue.dice.random() => {
                let body = spoil(rogue, &proposal.block);
                *proposal = rogue.proposal(body, proposal.certificates.clone());
            }
            Message::Blocks { blocks, .. } => {
                blocks.iter_mut().for_each(|block| *block = Block::new(spoil(rogue, block)));
            }
            _ => {}
        }
        rogue.pass(honest);
    }
}

fn falsify(checkpoint: Checkpoint) -> Checkpoint {
    Checkpoint { state_root: Digest::of("false-root", &checkpoint.state_root), ..checkpoint }
}

/// Forges the block's state certificate. If only the signatures change, the id stays the same.
fn spoil(rogue: &mut Rogue, block: &Block) -> BlockBody {
    let certificate = block.certificate.as_ref().map(|&StateCertificate { checkpoint, .. }| {
        let checkpoint = if rogue.dice.random() { falsify(checkpoint) } else { checkpoint };
        StateCertificate { checkpoint, quorum: rogue.false_quorum(checkpoint.statement()) }
    });
    BlockBody { certificate, ..(**block).clone() }
}
