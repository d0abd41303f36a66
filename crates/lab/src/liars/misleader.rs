//! One liar of four that leads a victim to take two blocks by a walk, so that it may vote without their QC.
//!
//! The liar, the *witness* and the *victim* lead three views in a row, with the blocks P, B and C. While the honest
//! hear only the liar, the witness alone is shown C's QC, and commits B. The witness is then cut off, and the liar signs
//! whatever the other two do. If the victim's timeouts named a QC below B's, they would go on without B.

use std::collections::BTreeMap;

use tallyrun_consensus::{Certificates, Message, Proposal, Tc};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{
    Aggregate, Block, BlockBody, Digest, Qc, Statement, Urgency, ValidatorId, View, bls,
};

use super::{Lie, Rogue, Severance, severance::is_of_lanes};

/// A page of this many blocks without a QC makes its receiver want a block to walk down from.
const LONGEST_PAGE: usize = 384;
/// Between two messages whose order matters.
const GAP_MS: u64 = 40;
/// For all steps up to the witness's commit, and again for what follows.
const PATIENCE_MS: u64 = 3_000;
const REST_MS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct Misleader {
    attack: Option<Attack>,
    rests_until_ms: u64,
}

struct Attack {
    p: Block,
    witness: ValidatorId,
    victim: ValidatorId,
    fourth: ValidatorId,
    awaits: Awaited,
    until_ms: u64,
    has_shown_tc: bool,
    proposals: Vec<Proposal>,
    /// By the digest that they sign.
    signatures: BTreeMap<Digest, BTreeMap<ValidatorId, bls::Signature>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    QcOfP,
    QcOfB,
    BlockC,
    QcOfC,
    RivalChain,
}

impl Lie for Misleader {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        let Some(attack) = &mut self.attack else { return };
        attack.note(rogue, from, message);
        while let Some(next) = attack.advance(rogue) {
            attack.awaits = next;
        }
        if attack.awaits == Awaited::RivalChain && from != attack.witness {
            attack.second(rogue, message);
        }
        if rogue.now.ms >= attack.until_ms {
            rogue.tell_honest(Severance::cut(&[]));
            *self = Self { attack: None, rests_until_ms: rogue.now.ms + REST_MS };
        }
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        if let (None, Message::Proposal(proposal)) = (&self.attack, &honest.message)
            && proposal.block.author == rogue.me
            && rogue.now.ms >= self.rests_until_ms
            && rogue.sees_load_go_on()
        {
            self.attack = Attack::begin(rogue, proposal);
        }
        let is_harmless = |attack: &Attack| match &honest.message {
            Message::Vote(vote) => vote.view < attack.p.view,
            message => is_of_lanes(message),
        };
        if self.attack.as_ref().is_none_or(is_harmless) {
            rogue.pass(honest);
        }
    }

    fn serves_peers(&self) -> bool {
        self.attack.is_none()
    }

    fn drags_feet(&self) -> bool {
        false
    }
}

impl Attack {
    fn begin(rogue: &mut Rogue, p: &Proposal) -> Option<Self> {
        let [witness, victim] = p.block.schedule.next;
        let rest = rogue.honest.iter().copied().filter(|&it| it != witness && it != victim);
        let [fourth] = Vec::from_iter(rest)[..] else { return None };
        // The votes for P's parent must still get through.
        let honest = [witness, victim, fourth];
        send(rogue, 2, &honest, Severance::cut_sparing_lanes(&honest));
        send(rogue, 3, &[witness, fourth], Message::Proposal(p.clone()));
        Some(Self {
            p: p.block.clone(),
            witness,
            victim,
            fourth,
            awaits: Awaited::QcOfP,
            until_ms: rogue.now.ms + PATIENCE_MS,
            has_shown_tc: false,
            proposals: Vec::new(),
            signatures: BTreeMap::new(),
        })
    }

    fn note(&mut self, rogue: &Rogue, from: ValidatorId, message: &Message) {
        let (statement, signature) = match message {
            Message::Vote(it) => (it.statement(), it.signature),
            Message::Timeout(it) => {
                let high_qc = it.high_qc.as_ref().map_or(View(0), |qc| qc.view);
                (Statement::Timeout { view: it.view, high_qc }, it.signature)
            }
            Message::Proposal(it) => {
                let certificates = Certificates::default();
                return self.proposals.push(Proposal { certificates, ..it.clone() });
            }
            _ => return,
        };
        let digest = rogue.committee.digest(statement);
        self.signatures.entry(digest).or_default().insert(from, signature);
    }

    /// Takes a step if what it awaits has come, and returns what it awaits then.
    fn advance(&mut self, rogue: &mut Rogue) -> Option<Awaited> {
        let Self { witness, victim, fourth, .. } = *self;
        let b = self.child(&self.p)?;
        let show = |qc, tc| Message::Certificates(Certificates { qc: Some(qc), tc });
        match self.awaits {
            Awaited::QcOfP => {
                let qc = self.qc(rogue, &self.p)?;
                send(rogue, 0, &[fourth], Message::Proposal(b));
                send(rogue, 0, &[witness, victim, fourth], show(qc, None));
                send(rogue, 1, &[victim], bare_page(&self.p));
                Some(Awaited::QcOfB)
            }
            Awaited::QcOfB => {
                let qc = Some(self.qc(rogue, &b.block)?);
                let top = Message::Blocks { blocks: vec![b.block.clone()], qc };
                let page =
                    Message::Blocks { blocks: vec![self.p.clone(), b.block.clone()], qc: None };
                // The victim may want a top only in its next round of requests.
                for gaps in [4, 10, 16, 22] {
                    send(rogue, gaps, &[victim], top.clone());
                    send(rogue, gaps + 1, &[victim], page.clone());
                    send(rogue, gaps + 1, &[victim], Message::Proposal(b.clone()));
                }
                Some(Awaited::BlockC)
            }
            Awaited::BlockC => {
                let (c, qc) = (self.child(&b.block)?, self.qc(rogue, &b.block)?);
                // It has had P only in a page without a QC.
                eprintln!("the victim has built on blocks that it took by a walk");
                send(rogue, 0, &[witness], Message::Proposal(c));
                send(rogue, 0, &[witness], show(qc, None));
                Some(Awaited::QcOfC)
            }
            Awaited::QcOfC => {
                // By this a victim without B's QC would enter its own view.
                if !self.has_shown_tc
                    && let Some((tc, qc)) = self.tc(rogue).zip(self.qc(rogue, &self.p))
                {
                    self.has_shown_tc = true;
                    send(rogue, 0, &[victim, fourth], show(qc, Some(tc)));
                }
                let qc = self.qc(rogue, &self.child(&b.block)?.block)?;
                send(rogue, 0, &[witness], show(qc, None));
                send(rogue, 0, &[witness], Severance::cut(&[victim, fourth]));
                send(rogue, 0, &[victim, fourth], Severance::cut(&[witness]));
                self.until_ms = rogue.now.ms + PATIENCE_MS;
                Some(Awaited::RivalChain)
            }
            Awaited::RivalChain => None,
        }
    }

    /// Signs the same as the victim or the fourth has.
    fn second(&self, rogue: &mut Rogue, message: &Message) {
        let own = match message {
            Message::Vote(it) if it.view > self.p.view + 2 => rogue.vote(it.view, it.block),
            Message::Timeout(it) => rogue.timeout(it.view, it.high_qc.clone()),
            Message::Endorsement(it) => rogue.endorsement(it.checkpoint),
            _ => return,
        };
        rogue.tell(&[self.victim, self.fourth], own);
    }

    fn child(&self, parent: &Block) -> Option<Proposal> {
        let is_it = |it: &Block| (it.parent, it.view) == (parent.id(), parent.view + 1);
        self.proposals.iter().find(|it| is_it(&it.block)).cloned()
    }

    fn qc(&self, rogue: &Rogue, of: &Block) -> Option<Qc> {
        let (view, block) = (of.view, of.id());
        Some(Qc { view, block, quorum: self.quorum(rogue, Statement::Vote { view, block })? })
    }

    /// For B's view, of those who know no QC above P's.
    fn tc(&self, rogue: &Rogue) -> Option<Tc> {
        let (view, high_qc) = (self.p.view + 1, self.p.view);
        let quorum = self.quorum(rogue, Statement::Timeout { view, high_qc })?;
        Some(Tc { view, groups: vec![(high_qc, quorum)] })
    }

    fn quorum(&self, rogue: &Rogue, statement: Statement) -> Option<Aggregate> {
        let honest = self.signatures.get(&rogue.committee.digest(statement));
        let mut all = honest.filter(|it| it.len() + 1 >= rogue.committee.quorum())?.clone();
        all.insert(rogue.me, rogue.sign(statement));
        let signature = rogue.scheme.sum(&Vec::from_iter(all.values().copied()))?;
        Some(Aggregate { signers: all.into_keys().collect(), signature })
    }
}

fn send(rogue: &mut Rogue, gaps: u64, to: &[ValidatorId], message: Message) {
    rogue
        .pass_after(gaps * GAP_MS, Outgoing { to: to.to_vec(), urgency: Urgency::Urgent, message });
}

fn bare_page(like: &Block) -> Message {
    let first = Block::new(BlockBody { certificate: None, ..BlockBody::clone(like) });
    let child = |it: &Block| {
        Some(Block::new(BlockBody {
            parent: it.id(),
            height: it.height + 1,
            ..BlockBody::clone(it)
        }))
    };
    let blocks = std::iter::successors(Some(first), child).take(LONGEST_PAGE).collect();
    Message::Blocks { blocks, qc: None }
}
