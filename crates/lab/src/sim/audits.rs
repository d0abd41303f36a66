//! One [`Audit`] for each epoch, since views and certificates begin anew in each.

use tallyrun_consensus::Message;
use tallyrun_protocol::{
    Block, Committee, Epoch, EpochChange, ValidatorId, validity::opening_block,
};

use super::{
    audit::{Audit, Signer},
    succession::Succession,
    violation::{Checked, require},
};

pub(super) struct Audits {
    succession: Succession,
    faulty: Vec<ValidatorId>,
    /// Of the epochs whose proof somebody has held.
    by_epoch: Vec<Audit>,
}

impl Audits {
    pub(super) fn new(genesis: Block, succession: Succession, faulty: Vec<ValidatorId>) -> Self {
        let first = Audit::new(genesis, enough(succession.committee(Epoch(0)), &faulty));
        Self { succession, faulty, by_epoch: vec![first] }
    }

    pub(super) fn open(&mut self, EpochChange { certificate, next }: &EpochChange) -> Checked {
        if next.epoch.0 as usize == self.by_epoch.len() {
            let closing =
                self.by_epoch.last().and_then(|it| it.block(certificate.checkpoint.block));
            require!(closing.is_some(), Rules, "epoch {} follows no known block", next.epoch);
            let closing = closing.expect("just checked");
            let [old, new] = [closing.epoch, next.epoch].map(|it| self.succession.committee(it));
            let root = opening_block(closing, certificate, old, new);
            self.by_epoch.push(Audit::new(root, enough(new, &self.faulty)));
        }
        Ok(())
    }

    pub(super) fn learn(&mut self, block: &Block) {
        self.by_epoch.get_mut(block.epoch.0 as usize).into_iter().for_each(|it| it.learn(block));
    }

    pub(super) fn excuse(&mut self, validator: ValidatorId) {
        self.by_epoch.iter_mut().for_each(|audit| audit.excuse(validator));
    }

    pub(super) fn sent(&mut self, signer: Signer, message: &Message) -> Checked {
        let Signer { id, epoch, .. } = signer;
        let signs = matches!(
            message,
            Message::Vote(_) | Message::Timeout(_) | Message::Endorsement(_) | Message::Batch(_)
        );
        let may_sign = self.succession.committee(epoch).is_validator(id);
        require!(
            may_sign || !signs,
            Rules,
            "{id} signs in epoch {epoch}, where it is no validator"
        );
        if self.is_unseen(epoch) {
            return Ok(());
        }
        self.by_epoch[epoch.0 as usize].sent(signer, message)
    }

    /// A lone founder sends its votes to nobody, so the audit cannot tell how its certificates came about.
    fn is_unseen(&self, epoch: Epoch) -> bool {
        self.succession.committee(epoch).seats() == 1
    }

    pub(super) fn committed(&self, validator: ValidatorId, block: &Block) -> Checked {
        if self.is_unseen(block.epoch) {
            return Ok(());
        }
        self.by_epoch[block.epoch.0 as usize].committed(validator, block)
    }
}

/// How many honest signatures make a quorum together with the liars'.
fn enough(committee: &Committee, faulty: &[ValidatorId]) -> usize {
    committee
        .quorum()
        .saturating_sub(faulty.iter().filter(|&&id| committee.is_validator(id)).count())
}
