//! The forgeries. Each is wrong in one respect only, so that each check of a client is needed.

use rand::RngExt;
use tallyrun_protocol::{
    AccountId, AssetId, CertifiedAccount, CertifiedBlock, CertifiedNotice, CertifiedResult,
    Checkpoint, CheckpointProof, Digest, End, EnvelopeResult, ExpiryStatement, Height, Holding,
    Outcome, StateCertificate, Timestamp, ValidatorId,
    api::{Fate, Receipt},
    results_tree,
};

use crate::liars::Rogue;

const READS_KEPT: usize = 256;

pub(crate) struct Forger {
    pub rogue: Rogue,
    /// True answers to earlier questions, to be passed off as answers to later ones.
    result: Option<Box<CertifiedResult>>,
    reads: Vec<CertifiedAccount>,
    block: Option<CertifiedBlock>,
    notice: Option<CertifiedNotice>,
}

impl Forger {
    pub(crate) fn new(rogue: Rogue) -> Self {
        Self { rogue, result: None, reads: Vec::new(), block: None, notice: None }
    }

    pub(crate) fn fate(&mut self, truth: Fate, (envelope, expiry): (Digest, Timestamp)) -> Fate {
        let Rogue { committee, identity, me, dice, .. } = &mut self.rogue;
        let expired = |validator| {
            Fate::Expired(ExpiryStatement::sign(committee, identity, validator, envelope, expiry))
        };
        let (own, other) = (*me, ValidatorId(dice.random_range(0..committee.size() as u16)));
        match (dice.random_range(0..14), truth) {
            (0 | 1, _) => expired(own),
            (2, _) => expired(other),
            (3, _) => Fate::Unknown,
            (4, _) => Fate::Pending,
            (_, Fate::Certified(result)) if dice.random_ratio(8, 9) => {
                Fate::Certified(self.result(result))
            }
            _ => Fate::Committed(Receipt { height: Height(u64::MAX / 2), first_index: 7 }),
        }
    }

    fn result(&mut self, mut forged: Box<CertifiedResult>) -> Box<CertifiedResult> {
        let earlier = self.result.replace(forged.clone());
        let earlier = earlier.filter(|earlier| earlier.result.envelope != forged.result.envelope);
        match (self.rogue.dice.random_range(0..8), earlier) {
            (0, Some(earlier)) => return earlier,
            (1, _) => forged.result.first_index += 1,
            (2, _) => drop(forged.result.outcomes.pop()),
            (3, _) => self.certify(&mut forged.proof, |it| it.height = it.height + 1_000_000),
            (4, _) => flip(&mut forged.result),
            _ => {
                flip(&mut forged.result);
                let root = forged.path.root(forged.result.leaf()).unwrap_or(Digest::ZERO);
                self.certify(&mut forged.proof, |it| it.results_root = root);
            }
        }
        forged
    }

    pub(crate) fn read(&mut self, mut forged: CertifiedAccount) -> CertifiedAccount {
        let id = forged.state.id;
        let stale = self.reads.iter().find(|read| read.state.id == id).cloned();
        let unrelated = self.reads.iter().find(|read| read.state.id != id).cloned();
        if stale.is_none() && self.reads.len() < READS_KEPT {
            self.reads.push(forged.clone());
        }
        match (self.rogue.dice.random_range(0..8), stale, unrelated) {
            (0 | 1, Some(stale), _) if stale.height() < forged.height() => return stale,
            (2, _, Some(unrelated)) => return unrelated,
            (3, ..) => forged.state.id = AccountId(id.0 ^ 1),
            (4, ..) => self.certify(&mut forged.proof, |it| it.height = it.height + 1_000_000),
            (5, ..) if forged.state.account.is_some() => forged.state.account = None,
            (choice, ..) => {
                let riches = vec![Holding { asset: AssetId::CASH, amount: 999_999_999_999 }];
                forged.state.account.iter_mut().for_each(|it| it.holdings.clone_from(&riches));
                if let Some(root) = forged.state.state_root().filter(|_| choice != 6) {
                    self.certify(&mut forged.proof, |it| it.state_root = root);
                }
            }
        }
        forged
    }

    pub(crate) fn page(&mut self, mut page: Vec<CertifiedBlock>) -> Vec<CertifiedBlock> {
        let busy = page.iter().position(|block| !block.envelopes.is_empty()).unwrap_or(0);
        let Some(forged) = page.get_mut(busy) else { return page };
        let earlier = self.block.replace(forged.clone());
        match (self.rogue.dice.random_range(0..8), earlier) {
            (0, Some(earlier)) if earlier.height() != forged.height() => *forged = earlier,
            (1, _) => drop(page.remove(busy)),
            (2, _) if !forged.envelopes.is_empty() => drop(forged.envelopes.remove(0)),
            (3, _) if forged.envelopes.len() > 1 => forged.envelopes.rotate_left(1),
            (4, _) if !forged.results.is_empty() => {
                (forged.results, forged.envelopes) = (vec![], vec![])
            }
            (5, _) if !forged.results.is_empty() => forged.results.iter_mut().for_each(flip),
            _ => {
                forged.results.iter_mut().for_each(flip);
                let (root, state) = (
                    results_tree(&forged.results, &forged.notices).root(),
                    self.rogue.any_digest(),
                );
                self.certify(&mut forged.proof, |it| {
                    (it.results_root, it.state_root) = (root, state)
                });
            }
        }
        page
    }

    pub(crate) fn notices(&mut self, mut page: Vec<CertifiedNotice>) -> Vec<CertifiedNotice> {
        // With nothing to tell, it tells of an earlier one: perhaps another member's.
        let Some(forged) = page.first_mut() else { return Vec::from_iter(self.notice.clone()) };
        let earlier = self.notice.replace(forged.clone());
        match (self.rogue.dice.random_range(0..8), earlier) {
            (0, Some(earlier)) if earlier.notice != forged.notice => *forged = earlier,
            (1, _) => drop(page.remove(0)),
            (2, _) => page.clear(),
            (3, _) => drop((forged.notice.endings.pop(), forged.notice.events.pop())),
            (choice, _) => {
                for ending in &mut forged.notice.endings {
                    let is_settled = matches!(ending.end, End::Settled { .. });
                    let settled = End::Settled { index: 0, other_account: AccountId(0) };
                    ending.end = if is_settled { End::Expired } else { settled };
                }
                for event in &mut forged.notice.events {
                    event.index = Some(event.index.map_or(0, |index| index + 1));
                }
                if let Some(root) = forged.path.root(forged.notice.leaf()).filter(|_| choice != 4) {
                    self.certify(&mut forged.proof, |it| it.results_root = root);
                }
            }
        }
        page
    }

    /// Changes the proven checkpoint, and vouches for it as well as one validator can: by a link
    /// to the true certificate, by the true signatures, or by its own.
    fn certify(&mut self, proof: &mut CheckpointProof, change: impl FnOnce(&mut Checkpoint)) {
        let mut checkpoint = *proof.checkpoint();
        change(&mut checkpoint);
        proof.links.clear();
        match self.rogue.dice.random_range(0..4) {
            0 => proof.links.push(checkpoint),
            1 => proof.certificate.checkpoint = checkpoint,
            _ => {
                let quorum = self.rogue.false_quorum(checkpoint.statement());
                proof.certificate = StateCertificate { checkpoint, quorum };
            }
        }
    }
}

fn flip(result: &mut EnvelopeResult) {
    for outcome in &mut result.outcomes {
        let settled = *outcome == Outcome::Settled;
        *outcome = if settled { Outcome::InsufficientCash } else { Outcome::Settled };
    }
}
