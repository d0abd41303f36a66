//! From a proposal to a vote. Early and ordinary proposals take the same path.

use tallyrun_protocol::{Block, BlockBody, Signature, StateCertificate, Statement, ValidatorId};

use super::Consensus;
use crate::{
    Certificates, Evidence, Message, Proposal, Record, Tc, Vote,
    safety::{
        block_tree,
        rules::Rules,
        verifier::{Misbehaviour, Verified},
    },
};

/// An honest leader proposes early, and once more if that block's parent fails.
const BLOCKS_PER_TURN: usize = 2;
/// An early proposal can come before the QC that starts its parent's view.
const VIEWS_AHEAD: u64 = 2;
const LATE_TURN: u32 = 1;

pub struct Candidate {
    pub block: Block,
    pub signature: Signature,
    /// The leader's TC, if ours would not justify the block.
    pub tc: Option<Verified<Tc>>,
}

impl Consensus {
    pub(super) fn on_proposal(
        &mut self,
        from: ValidatorId,
        proposal: Proposal,
    ) -> Result<(), Misbehaviour> {
        if proposal.block.author != from || proposal.block.cut.len() != self.committee.size() {
            return Err(Misbehaviour);
        }
        self.on_certificates(from, &proposal.certificates)?;
        // The one that this displaces may be its parent.
        self.admit_proposals();
        self.parked.insert(from, proposal);
        Ok(())
    }

    /// Takes the block if that costs no pairing.
    pub(super) fn on_shunned_proposal(
        &mut self,
        from: ValidatorId,
        proposal: Proposal,
    ) -> Result<(), Misbehaviour> {
        let known = |claimed: &StateCertificate| {
            self.certifier.recent().any(|known| known.checkpoint == claimed.checkpoint)
        };
        if !proposal.block.certificate.iter().all(known) {
            return Ok(());
        }
        self.on_proposal(from, Proposal { certificates: Certificates::default(), ..proposal })
    }

    pub(super) fn admit_proposals(&mut self) {
        let root = self.chain.root().view;
        self.parked.retain(|_, proposal| proposal.block.view > root);
        while let Some(proposal) = self.next_admissible() {
            let author = proposal.block.author;
            if let Err(Misbehaviour) = self.admit(proposal) {
                self.shun(author);
            }
        }
    }

    fn next_admissible(&mut self) -> Option<Proposal> {
        let (chain, last_view) = (&self.chain, self.rules.view() + VIEWS_AHEAD);
        let ready = |block: &Block| block.view <= last_view && chain.get(block.parent).is_some();
        self.parked.extract_if(.., |_, parked| ready(&parked.block)).next().map(|(_, ready)| ready)
    }

    fn admit(
        &mut self,
        Proposal { block, signature, certificates }: Proposal,
    ) -> Result<(), Misbehaviour> {
        let turn = (block.view, block.author);
        let of_turn = |node: &&block_tree::Node| (node.block.view, node.block.author) == turn;
        if self.candidates.get(&turn).is_some_and(|known| known.block.id() == block.id())
            || self.chain.nodes().filter(of_turn).count() >= BLOCKS_PER_TURN
        {
            return Ok(());
        }
        let parent = self.chain.get(block.parent).ok_or(Misbehaviour)?.block.clone();
        let signed = self.committee.digest(Statement::Proposal(block.id()));
        let key = self.committee.identity_key(block.author).ok_or(Misbehaviour)?;
        if !block_tree::is_valid_child(&self.committee, &self.parameters, &parent, &block)
            || !key.verifies(&signed, &signature)
        {
            return Err(Misbehaviour);
        }
        let block = self.with_verified_state(block, &parent)?;
        self.consider_qc(&certificates.qc)?;
        let ours_serves = self.rules.tc().is_some_and(|tc| tc.high_qc() <= parent.view);
        let needed = certificates.tc.filter(|_| block.view == self.rules.view() && !ours_serves);
        let tc = needed.map(|tc| self.verifier.tc(&tc)).transpose()?;

        if self.chain.insert(block.clone(), self.now.ms) {
            self.outbox.append(Record::Block(block.clone()));
            self.pacemaker.saw_proposal();
            self.chain_grew();
        }
        let earlier =
            self.candidates.insert(turn, Candidate { block: block.clone(), signature, tc });
        if let Some(earlier) = earlier.filter(|earlier| earlier.block.parent == block.parent) {
            let blocks = Box::new([(earlier.block, earlier.signature), (block, signature)]);
            self.outbox
                .append(Record::Evidence(Evidence::DoubleProposal { culprit: turn.1, blocks }));
            return Err(Misbehaviour);
        }
        Ok(())
    }

    /// A block's id does not cover who signed its state certificate, so one that we have verified
    /// for the same checkpoint can take its place and save a pairing.
    pub(super) fn with_verified_state(
        &mut self,
        block: Block,
        parent: &Block,
    ) -> Result<Block, Misbehaviour> {
        let Some(claimed) = &block.certificate else { return Ok(block) };
        let mut known = self.certifier.recent().chain(&parent.certificate);
        if let Some(known) = known.find(|known| known.checkpoint == claimed.checkpoint) {
            return Ok(Block::new(BlockBody {
                certificate: Some(known.clone()),
                ..BlockBody::clone(&block)
            }));
        }
        drop(known);
        self.observe_state(&self.verifier.state(claimed)?);
        Ok(block)
    }

    pub(super) fn vote(&mut self) {
        let view = self.rules.view();
        if !self.rules.is_open() || !self.may_take_part(view) {
            return;
        }
        let own_tc = self.rules.tc();
        let turns = (view, ValidatorId(0))..=(view, ValidatorId(u16::MAX));
        let votable = self.candidates.range(turns).find_map(|(_, Candidate { block, tc, .. })| {
            let tc = tc.as_ref().or(own_tc.as_ref());
            let parent = self.chain.get(block.parent)?.certified()?;
            (Rules::is_justified(block, parent, tc) && self.is_leader_standing_by(block))
                .then(|| (block.clone(), tc.cloned()))
        });
        let Some((block, tc)) = votable else { return };

        let early_ms = block.time.since(self.now.wall + self.parameters.max_skew_ms);
        if !self.is_due(self.now.ms.saturating_add(early_ms)) {
            return;
        }
        if self.pacemaker.proposal_ms.is_none() {
            self.pacemaker.proposal_ms = Some(self.now.ms);
            self.judge_timing(&block);
        }
        if self.chain.is_whole(block.id())
            && let Some(parent) = self.chain.get(block.parent).and_then(block_tree::Node::certified)
            && let Some(permit) = self.rules.vote(&block, parent, tc.as_ref())
        {
            self.outbox.hold_signed(permit, &self.verifier, |signature| {
                Message::Vote(Vote { view, block: block.id(), signature })
            });
            self.pacemaker.voted_ms = Some(self.now.ms);
            self.voted = Some(block);
            self.find_leaders();
        }
    }

    /// If we timed out in the view before, a TC may have made the leader replace its early block,
    /// so we wait until it shows the parent's QC.
    fn is_leader_standing_by(&self, block: &Block) -> bool {
        !self.is_early_block_in_doubt()
            || block.author == self.me
            || self.peers[block.author].announced == Some(block.parent)
    }

    /// A leader has no reason to wait while its parent has work to commit.
    fn judge_timing(&mut self, block: &Block) {
        let Some(node) = self.chain.get(block.id()) else { return };
        let mut ancestors =
            std::iter::successors(Some(node), |node| self.chain.get(node.block.parent));
        let (Some(parent), Some(grandparent)) = (ancestors.nth(1), ancestors.next()) else {
            return;
        };
        if self.pacemaker.entered_by_qc && parent.block.work > grandparent.block.work {
            let waited_ms = node.seen_ms.saturating_sub(self.pacemaker.entered_ms);
            let grudge = &mut self.peers[block.author].as_leader;
            if waited_ms > self.pacemaker.patience_ms() / 2 {
                grudge.add(LATE_TURN, self.now.ms);
            } else {
                grudge.ease();
            }
        }
    }
}
