//! Noticing that a quorum has committed another chain than ours, which takes more than f faults.

use tallyrun_protocol::{Block, Qc};

use super::Consensus;
use crate::{Misbehaviour, Notice, Record};

impl Consensus {
    /// Each of `blocks` is the parent of the next. A QC alone would prove nothing, since its block can be abandoned.
    pub(super) fn look_for_rival_chain(
        &mut self,
        blocks: &[Block],
        qc: Option<&Qc>,
    ) -> Result<(), Misbehaviour> {
        let (height, block) = (self.chain.committed().height, self.chain.committed().id());
        let parts = |it: &Block| it.height == height + 1 && it.parent != block;
        // Rule 9: the keys of an epoch that has ended may be anybody's.
        let Some(first) = blocks.iter().position(parts).filter(|_| self.ended.is_none()) else {
            return Ok(());
        };
        let (rivals, last) = (&blocks[first..], &blocks[blocks.len() - 1]);
        let is_rival = |id| rivals.iter().any(|it| it.id() == id);
        let has_pair = rivals.windows(2).any(|pair| pair[1].view.since(pair[0].view) == 1);
        if let Some(state) = last.certificate.as_ref().filter(|it| is_rival(it.checkpoint.block)) {
            self.verifier.state(state)?;
        } else if let Some(qc) = qc.filter(|qc| has_pair && qc.block == last.id()) {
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
