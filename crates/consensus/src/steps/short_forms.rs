//! The short forms of proposals and acknowledgements. The core sends whole ones, and its driver shortens them for
//! the peers that know how to read that.

use tallyrun_protocol::{Block, ValidatorId};

use super::Consensus;
use crate::{
    Message, Misbehaviour, Proposal, ShortAcks, ShortProposal,
    mempool::acks::{FEWEST_VALIDATORS, Heard},
    short_proposal,
};

impl Consensus {
    /// For a message that it has just sent. Nobody must be able to foresee the salt.
    pub fn shortened(&self, message: &Message, salt: impl FnOnce() -> [u8; 16]) -> Option<Message> {
        match message {
            Message::Proposal(proposal) => {
                let short = ShortProposal::of(proposal, self.parent_of(&proposal.block)?)?;
                Some(Message::ShortProposal(short.into()))
            }
            Message::LaneAcks(acks) if self.committee.size() >= FEWEST_VALIDATORS => {
                Some(Message::ShortAcks(acks.shortened(salt())))
            }
            _ => None,
        }
    }

    /// What a short proposal stands for, if its parent is here. It is for those who watch the messages.
    pub fn completed(&self, message: &Message) -> Option<Message> {
        let Message::ShortProposal(short) = message else { return None };
        let ShortProposal { rest, changes } = &**short;
        let block = short_proposal::completed(&rest.block, changes, self.parent_of(&rest.block)?);
        Some(Message::Proposal(Proposal { block, ..rest.clone() }))
    }

    /// An epoch's first block stands for the last one's closing block, and has its id, but maybe more lanes.
    fn parent_of(&self, block: &Block) -> Option<&Block> {
        self.chain.get(block.parent).map(|node| &node.block).filter(|it| it.epoch == block.epoch)
    }

    pub(super) fn on_short_proposal(
        &mut self,
        from: ValidatorId,
        ShortProposal { rest, changes }: ShortProposal,
    ) -> Result<(), Misbehaviour> {
        if !rest.block.cut.is_empty() || changes.len() > self.committee.seats() {
            return Err(Misbehaviour::Malformed);
        }
        self.park(from, rest, Some(changes))
    }

    /// Gives each short proposal whose parent has come its cut.
    pub(super) fn complete_proposals(&mut self) {
        for parked in self.parked.values_mut().filter(|parked| parked.changes.is_some()) {
            let block = &mut parked.proposal.block;
            if let Some(parent) = self.chain.get(block.parent)
                && let Some(changes) = parked.changes.take()
            {
                *block = short_proposal::completed(block, &changes, &parent.block);
            }
        }
    }

    pub(super) fn on_short_acks(
        &mut self,
        from: ValidatorId,
        acks: &ShortAcks,
    ) -> Result<(), Misbehaviour> {
        let heard = Heard::of_short(acks, self.committee.seats()).ok_or(Misbehaviour::Malformed)?;
        self.holdings.hear(from, heard, self.now.ms);
        Ok(())
    }
}
