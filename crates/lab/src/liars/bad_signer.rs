//! Tries to get a bad signature into a sum, or a forged certificate believed.

use std::collections::BTreeMap;

use rand::RngExt;
use tallyrun_consensus::{Certificates, Message, Tc, Timeout, Vote};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{
    Aggregate, Batch, BatchBody, Block, BlockBody, Digest, Qc, Statement, ValidatorId, View, bls,
};

use super::{Lie, Rogue};

#[derive(Default)]
pub(crate) struct BadSigner {
    /// The latest true vote of each honest validator.
    votes: BTreeMap<ValidatorId, Vote>,
    /// A true QC, without which nobody would look at a TC that names one.
    qc: Option<Qc>,
}

impl Lie for BadSigner {
    /// A bad signature spoils a sum only if it is among the first.
    fn drags_feet(&self) -> bool {
        false
    }

    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        if !rogue.honest.contains(&from) {
            return;
        }
        let lie = match message {
            // A bad vote does most harm when it is among the first.
            Message::Proposal(proposal) if rogue.dice.random() => {
                let (view, block) = (proposal.block.view, proposal.block.id());
                let lie = Message::Vote(Vote { view, block, signature: bad(rogue) });
                return rogue.tell_some(lie);
            }
            Message::Vote(vote) => {
                self.votes.insert(from, *vote);
                let Some(qc) = self.one_short(rogue, vote) else { return };
                return rogue
                    .tell_some(Message::Certificates(Certificates { qc: Some(qc), tc: None }));
            }
            Message::Certificates(certificates) => return self.qc.clone_from(&certificates.qc),
            &Message::Probe { nonce } => {
                Message::ProbeReply { nonce, certificates: forge(rogue, &self.qc) }
            }
            &Message::FetchBlocks { after, .. } => {
                let latest = rogue.latest_block();
                let block = Block::new(BlockBody { height: after + 1, ..(*latest).clone() });
                Message::Blocks {
                    qc: Some(false_qc(rogue, block.view, block.id())),
                    blocks: vec![block],
                }
            }
            // Batches in another's name, under its own signature.
            Message::FetchBatches(ranges) => {
                let latest = rogue.latest_block();
                let forged = ranges.iter().take(4).filter_map(|range| {
                    let own = rogue.batch(*latest.cut.get(range.lane.index())?, vec![]);
                    Some(Batch::new(BatchBody { lane: range.lane, ..(*own).clone() }))
                });
                Message::Batches(forged.collect())
            }
            _ => return,
        };
        rogue.tell(&[from], lie);
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        let mut lie = honest.message.clone();
        match &mut lie {
            Message::Vote(_) if rogue.dice.random() => {
                let certificates = forge(rogue, &self.qc);
                lie = match rogue.dice.random() {
                    true => Message::Certificates(certificates),
                    false => rogue.timeout(rogue.latest_block().view + 5, certificates.qc),
                };
            }
            Message::Vote(Vote { signature, .. }) | Message::Timeout(Timeout { signature, .. }) => {
                *signature = bad(rogue);
            }
            Message::Endorsement(endorsement) => endorsement.signature = bad(rogue),
            Message::Proposal(proposal) if rogue.dice.random() => proposal.signature.0[0] ^= 1,
            Message::Proposal(proposal) => proposal.certificates = forge(rogue, &self.qc),
            // The QC is for the right block, but would be stored and served with a bad signature.
            Message::Blocks { qc: Some(qc), .. }
            | Message::Certificates(Certificates { qc: Some(qc), .. }) => {
                qc.quorum.signature = bad(rogue);
            }
            Message::Batch(batch) => {
                let mut body = (**batch).clone();
                body.signature.0[0] ^= 1;
                *batch = Batch::new(body);
            }
            _ => return rogue.pass(honest),
        }
        // Those who have not caught it yet stay worth lying to.
        let [fooled, _] = rogue.divide();
        let (fooled, rest): (Vec<_>, _) = honest.to.iter().partition(|to| fooled.contains(to));
        rogue.tell(&fooled, lie);
        rogue.pass(Outgoing { to: rest, ..honest });
    }
}

impl BadSigner {
    /// A QC of true signatures, one fewer than a quorum.
    fn one_short(&self, rogue: &Rogue, vote: &Vote) -> Option<Qc> {
        let alike = self.votes.iter().filter(|(_, other)| other.statement() == vote.statement());
        if alike.clone().count() + 2 != rogue.committee.quorum() {
            return None;
        }
        let own = (rogue.me, rogue.sign(vote.statement()));
        let (signers, signatures): (Vec<_>, Vec<_>) =
            alike.map(|(&signer, vote)| (signer, vote.signature)).chain([own]).unzip();
        let signers = signers.into_iter().collect();
        let quorum = Aggregate { signers, signature: rogue.scheme.sum(&signatures)? };
        Some(Qc { view: vote.view, block: vote.block, quorum })
    }
}

/// Mostly a true signature on something else, which spoils a sum without showing.
fn bad(rogue: &mut Rogue) -> bls::Signature {
    match rogue.dice.random_range(0..4) {
        0 => bls::Signature(rogue.dice.random()),
        _ => {
            let other = rogue.any_digest();
            rogue.sign(Statement::Checkpoint(other))
        }
    }
}

fn false_qc(rogue: &mut Rogue, view: View, block: Digest) -> Qc {
    Qc { view, block, quorum: rogue.false_quorum(Statement::Vote { view, block }) }
}

fn forge(rogue: &mut Rogue, true_qc: &Option<Qc>) -> Certificates {
    let latest = rogue.latest_block();
    let view = latest.view + [0, 1, 1_000, u64::MAX][rogue.dice.random_range(0..4)];
    let own = rogue.false_quorum(Statement::Timeout { view, high_qc: View(0) });
    let tc = |groups| Certificates { qc: true_qc.clone(), tc: Some(Tc { view, groups }) };
    match rogue.dice.random_range(0..5) {
        0 => Certificates { qc: Some(false_qc(rogue, View(0), latest.id())), tc: None },
        1 | 2 => Certificates { qc: Some(false_qc(rogue, view, latest.id())), tc: None },
        3 => tc(vec![(View(0), own)]),
        // Every signature is true, but they are all its own.
        _ => {
            let group = |high_qc| {
                let signature = rogue.sign(Statement::Timeout { view, high_qc });
                (high_qc, Aggregate { signers: [rogue.me].into_iter().collect(), signature })
            };
            tc((0..rogue.committee.quorum().min(7) as u64).map(View).map(group).collect())
        }
    }
}
