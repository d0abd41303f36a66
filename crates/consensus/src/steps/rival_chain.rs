//! Noticing that a quorum has gone on with another chain than ours, which takes more than f faults.

use tallyrun_protocol::{Block, Qc};

use super::Consensus;
use crate::{Misbehaviour, Notice, Record};

impl Consensus {
    /// Each of `blocks` is the parent of the next. A block with a QC can be abandoned, but every one of a later view
    /// than a committed block descends from that.
    pub(super) fn look_for_rival_chain(
        &mut self,
        blocks: &[Block],
        qc: Option<&Qc>,
    ) -> Result<(), Misbehaviour> {
        let (height, block) = (self.chain.committed().height, self.chain.committed().id());
        let parts = |it: &Block| it.height == height + 1 && it.parent != block;
        // Rule 9: the keys of an epoch that has ended may be anybody's.
        let Some(last) = blocks.last().filter(|_| self.ended.is_none()) else { return Ok(()) };
        let rivals = &blocks[blocks.iter().position(parts).unwrap_or(blocks.len())..];
        let is_rival = |id| rivals.iter().any(|it| it.id() == id);
        let has_pair = rivals.windows(2).any(|pair| pair[1].view.since(pair[0].view) == 1);
        let lacks_ours = last.height <= height || !rivals.is_empty();
        let is_proof = has_pair || lacks_ours && last.view > self.chain.committed().view;
        if let Some(state) = last.certificate.as_ref().filter(|it| is_rival(it.checkpoint.block)) {
            self.verifier.state(state)?;
        } else if let Some(qc) = qc.filter(|qc| is_proof && qc.block == last.id()) {
            self.verifier.qc(qc)?;
        } else {
            return Ok(());
        }
        self.notify(Notice::RivalChain { epoch: self.epoch(), height, block });
        self.disown_rival_chain();
        Ok(())
    }

    /// The operators may choose our chain, and then no disk must name a block of the other. This core signs
    /// nothing more, so only a later start goes by the record.
    pub(super) fn disown_rival_chain(&mut self) {
        let is_news = !std::mem::replace(&mut self.has_rival, true) && self.ended.is_none();
        // A lost disk has stored no certificate, and must not pass for a sound one.
        if is_news && self.startup.may_answer_probes() {
            self.outbox.append(Record::Safety(self.rules.safety_within(&self.chain)));
            self.outbox.sync();
        }
    }
}
