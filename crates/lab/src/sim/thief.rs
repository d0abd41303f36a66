//! Somebody who has all the keys of every epoch that its victim knows to have ended.
//!
//! It speaks in any seat's name, at the very moment when the victim knows, because a crash can take that
//! knowledge away again. All that it says is well formed and well signed, so only rule 9 keeps it out.

use std::sync::Arc;

use rand::{RngExt, seq::IndexedRandom};
use tallyrun_consensus::{
    Certificates, Endorsement, Event, Message, Proposal, SignatureScheme, Tc, Timeout, Vote,
};
use tallyrun_protocol::{
    Aggregate, Block, BlockBody, Checkpoint, Committee, Digest, Epoch, EpochChange, Height,
    Identify, Qc, StateCertificate, Statement, Tip, ValidatorId, bls, leader_election,
    validity::opening_block,
};

use super::{Dice, cast::Cast, chain::Chain, dice::up_to_one_of, machine::Process};

pub(super) struct Thief {
    /// Its own, so that a seed draws the same network with and without it.
    dice: Dice,
}

impl Thief {
    pub(super) fn new(dice: Dice) -> Self {
        Self { dice }
    }

    /// What the victim is told just now. Mostly that is nothing, unless its own epoch has ended.
    pub(super) fn tempt(&mut self, victim: &Process, cast: &Cast, chain: &Chain) -> Vec<Event> {
        let dice = &mut self.dice;
        let first_open = victim.core.epochs().latest().epoch().max(victim.first_open);
        if first_open == Epoch(0) || !dice.random_ratio(1, 4) {
            return Vec::new();
        }
        let ours = victim.core.status().epoch;
        let epoch =
            if dice.random_ratio(1, 32) { Epoch(dice.random_range(0..first_open.0)) } else { ours };
        if epoch >= first_open {
            return Vec::new();
        }
        let before = epoch.0.checked_sub(1).map(Epoch);
        let opening = before.and_then(|before| victim.core.epochs().end_of(before));
        let opened_by = opening.map_or(Digest::ZERO, |end| end.checkpoint.id());
        let keys = Keys { cast, committee: cast.succession.committee(epoch), opened_by };
        let Some(base) = keys.base(chain, victim.committed) else { return Vec::new() };
        let blocks = keys.forge_chain(base, dice);
        keys.present(blocks, dice)
    }
}

/// Those of one epoch.
struct Keys<'a> {
    cast: &'a Cast,
    committee: &'a Arc<Committee>,
    /// As in the epoch's true checkpoints, or a forgery would be turned down for that alone.
    opened_by: Digest,
}

impl Keys<'_> {
    /// The block of this epoch that the victim goes on from, or one as near to that as can be.
    fn base(&self, chain: &Chain, committed: Height) -> Option<Block> {
        let epoch = self.committee.epoch();
        let mut reached = chain.links[..=committed.0 as usize].iter().rev();
        if let Some(link) = reached.find(|link| link.block.epoch == epoch) {
            return Some(link.block.clone());
        }
        let closing = chain.links.iter().rfind(|link| link.block.epoch + 1 == epoch)?;
        let old = self.cast.succession.committee(closing.block.epoch);
        let end = Keys { committee: old, ..*self }.certificate(closing.checkpoint);
        Some(opening_block(&closing.block, &end, old, self.committee))
    }

    /// Lawful descendants of `base` in consecutive views, but for a last one that may be misshapen.
    fn forge_chain(&self, base: Block, dice: &mut Dice) -> Vec<Block> {
        let (mut blocks, mut parent) = (Vec::new(), base);
        for _ in 0..up_to_one_of(dice, &[3, 3, 8, 40]) {
            let view = parent.view + 1;
            let mut child = BlockBody {
                height: parent.height + 1,
                view,
                author: leader_election::leader(self.committee, &parent, view),
                parent: parent.id(),
                time: parent.time + 1,
                schedule: leader_election::after(self.committee, &parent, view),
                ..BlockBody::clone(&parent)
            };
            if !blocks.is_empty() && dice.random_ratio(1, 8) {
                child.certificate = Some(self.certificate(self.checkpoint(&parent)));
            }
            parent = Block::new(child);
            blocks.push(parent.clone());
        }
        if dice.random_ratio(1, 8) {
            let mut misshapen = BlockBody::clone(&parent);
            misshapen.cut.push(Tip::START);
            blocks.pop();
            blocks.push(Block::new(misshapen));
        }
        blocks
    }

    /// One of the ways in which signatures could vouch for the blocks, or end the epoch with them.
    fn present(&self, blocks: Vec<Block>, dice: &mut Dice) -> Vec<Event> {
        let (epoch, last) = (self.committee.epoch(), blocks.last().expect("there is one").clone());
        let validators = Vec::from_iter(self.committee.validators());
        let anybody = *validators.choose(dice).expect("a committee is never empty");
        let say = |from, message| Event::Message { from, epoch, message };
        let all_say = |statement, message: &dyn Fn(bls::Signature) -> Message| {
            validators.iter().map(|&id| say(id, message(self.sign(id, statement)))).collect()
        };
        let (qc, checkpoint) = (self.qc(&last), self.checkpoint(&last));
        let (view, block) = (last.view + dice.random_range(1..100), last.id());
        let timeout = Statement::Timeout { view, high_qc: last.view };
        match dice.random_range(0..8) {
            0 | 1 => vec![say(anybody, Message::Blocks { blocks, qc: Some(qc) })],
            2 => {
                let tc = Tc { view, groups: vec![(last.view, self.sum(timeout))] };
                let certificates = Certificates { qc: Some(qc), tc: Some(tc) };
                vec![say(anybody, Message::Certificates(certificates))]
            }
            3 => blocks.into_iter().map(|block| say(block.author, self.proposal(block))).collect(),
            4 => all_say(qc.statement(), &|signature| {
                Message::Vote(Vote { view: last.view, block, signature })
            }),
            5 => all_say(timeout, &|signature| {
                Message::Timeout(Timeout { view, high_qc: Some(qc.clone()), signature })
            }),
            6 => all_say(checkpoint.statement(), &|signature| {
                Message::Endorsement(Endorsement { checkpoint, signature })
            }),
            _ => {
                let mut next = self.committee.record().clone();
                next.epoch = epoch + 1;
                let closing = Checkpoint { next_epoch: Some(next.identify()), ..checkpoint };
                let change = EpochChange { certificate: self.certificate(closing), next };
                vec![Event::EpochChanges(vec![Arc::new(change)])]
            }
        }
    }

    fn proposal(&self, block: Block) -> Message {
        let keys = self.cast.succession.keys(block.author, block.epoch);
        let signature = keys.identity.sign(&self.committee.digest(Statement::Proposal(block.id())));
        let certificates = Certificates { qc: Some(self.qc(&block)), tc: None };
        Message::Proposal(Proposal { block, signature, certificates })
    }

    fn checkpoint(&self, block: &Block) -> Checkpoint {
        let parent = Checkpoint { opened_by: self.opened_by, ..Checkpoint::default() };
        self.cast.succession.checkpoint(block, &parent)
    }

    fn certificate(&self, checkpoint: Checkpoint) -> StateCertificate {
        StateCertificate { checkpoint, quorum: self.sum(checkpoint.statement()) }
    }

    fn qc(&self, block: &Block) -> Qc {
        let (view, block) = (block.view, block.id());
        Qc { view, block, quorum: self.sum(Statement::Vote { view, block }) }
    }

    fn sum(&self, statement: Statement) -> Aggregate {
        let signatures =
            Vec::from_iter(self.committee.validators().map(|id| self.sign(id, statement)));
        let signature = self.scheme(ValidatorId(0)).sum(&signatures).expect("they are signatures");
        Aggregate { signers: self.committee.validators().collect(), signature }
    }

    fn sign(&self, signer: ValidatorId, statement: Statement) -> bls::Signature {
        self.scheme(signer).sign(&self.committee.digest(statement))
    }

    fn scheme(&self, signer: ValidatorId) -> Box<dyn SignatureScheme> {
        self.cast.keyring(signer, self.committee.epoch())(self.committee).1
    }
}
