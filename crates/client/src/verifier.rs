//! Checks answers against the genesis and the epochs that follow from it, and remembers the
//! certificates that it has checked.

use std::{collections::HashMap, sync::Arc};

use parking_lot::{Mutex, RwLock};
use tallyrun_protocol::{
    AccountId, Aggregate, CertifiedAccount, CertifiedBlock, CertifiedNotice, CertifiedResult,
    Committee, Digest, EpochChange, Epochs, ExpiryStatement, Genesis, GenesisError, Height,
    PartyId, ProofError, StateCertificate, Timestamp,
};
use tokio::sync::OnceCell;

const REMEMBERED_CERTIFICATES: usize = 4096;

/// A certificate takes a millisecond to check and serves every answer at its height, so clients in
/// one process should share a verifier.
pub struct Verifier {
    epochs: RwLock<Arc<Epochs>>,
    /// By checkpoint. A block's answers arrive together: one task checks their certificate, and the
    /// rest are released at once. Handing a lock from each to the next would cap a busy process at
    /// one answer for each trip through its run queue.
    verified: Mutex<HashMap<Digest, Arc<OnceCell<Aggregate>>>>,
}

impl Verifier {
    pub fn new(genesis: &Genesis) -> Result<Arc<Self>, GenesisError> {
        genesis.check()?;
        Ok(Arc::new(Self {
            epochs: RwLock::new(Epochs::new(Committee::new(genesis)?.into()).into()),
            verified: Mutex::default(),
        }))
    }

    /// That of the latest epoch which is known here.
    pub fn committee(&self) -> Arc<Committee> {
        self.epochs().latest().clone()
    }

    /// Save their changes, and [`follow`](Self::follow) them at the next start. A verifier that has
    /// forgotten a change would believe the validators whom it retired.
    pub fn epochs(&self) -> Arc<Epochs> {
        self.epochs.read().clone()
    }

    /// Verifies changes of epoch, in order. A client fetches them by itself when an answer needs them.
    pub fn follow(
        &self,
        changes: impl IntoIterator<Item = Arc<EpochChange>>,
    ) -> Result<(), ProofError> {
        for change in changes {
            Arc::make_mut(&mut self.epochs.write()).extend(change)?;
        }
        Ok(())
    }

    pub(crate) async fn result(
        &self,
        certified: &mut CertifiedResult,
        envelope: Digest,
        expiry: Option<Timestamp>,
    ) -> Result<(), ProofError> {
        about(certified.result.envelope == envelope)?;
        let epoch = certified.proof.certificate.checkpoint.epoch;
        expiry.map_or(Ok(()), |expiry| self.epochs().could_have_ordered(epoch, expiry))?;
        certified.verify_inclusion()?;
        self.certificate(&mut certified.proof.certificate).await
    }

    pub(crate) async fn account(
        &self,
        certified: &mut CertifiedAccount,
        id: AccountId,
        min_height: Height,
    ) -> Result<(), ProofError> {
        about(certified.state.id == id && certified.height() >= min_height)?;
        certified.verify_inclusion()?;
        self.certificate(&mut certified.proof.certificate).await
    }

    pub(crate) async fn ending(
        &self,
        certified: &mut CertifiedNotice,
        instruction: Digest,
        since: Height,
    ) -> Result<(), ProofError> {
        about(certified.height() >= since)?;
        about(certified.notice.endings.iter().any(|it| it.instruction.id() == instruction))?;
        certified.verify_inclusion()?;
        self.certificate(&mut certified.proof.certificate).await
    }

    /// They must be the member's from the number `first` on, without a gap.
    pub(crate) async fn notices(
        &self,
        notices: &mut [CertifiedNotice],
        member: PartyId,
        first: u64,
    ) -> Result<(), ProofError> {
        for (later, certified) in (0..).zip(notices) {
            let number = first.checked_add(later);
            about((certified.notice.member, Some(certified.notice.number)) == (member, number))?;
            certified.verify_inclusion()?;
            self.certificate(&mut certified.proof.certificate).await?;
        }
        Ok(())
    }

    /// The blocks must hold everything from `height` and `index` on, without a gap.
    pub(crate) async fn blocks(
        &self,
        blocks: &mut [CertifiedBlock],
        mut height: Height,
        mut index: u32,
    ) -> Result<(), ProofError> {
        for block in blocks {
            about(block.height() == height)?;
            block.verify_inclusion(index)?;
            self.certificate(&mut block.proof.certificate).await?;
            (height, index) = (height + 1, 0);
        }
        Ok(())
    }

    pub(crate) fn expiry(
        &self,
        statement: &ExpiryStatement,
        envelope: Digest,
        expiry: Option<Timestamp>,
    ) -> Result<(), ProofError> {
        about(statement.envelope == envelope && Some(statement.expiry) == expiry)?;
        self.epochs().verify_expiry(statement).map(drop)
    }

    /// Afterwards the certificate has signatures that were checked, in place of any that were not,
    /// so that the answer will convince a third party too.
    async fn certificate(&self, certificate: &mut StateCertificate) -> Result<(), ProofError> {
        let epochs = self.epochs();
        let committee = epochs.responsible_for(&certificate.checkpoint)?;
        let check = || async { certificate.verify(committee).map(|()| certificate.quorum.clone()) };
        let known = self.slot(certificate.checkpoint.id());
        certificate.quorum = known.get_or_try_init(check).await?.clone();
        Ok(())
    }

    fn slot(&self, checkpoint: Digest) -> Arc<OnceCell<Aggregate>> {
        let mut verified = self.verified.lock();
        if verified.len() == REMEMBERED_CERTIFICATES {
            verified.clear();
        }
        verified.entry(checkpoint).or_default().clone()
    }
}

fn about(what_was_asked: bool) -> Result<(), ProofError> {
    what_was_asked.then_some(()).ok_or(ProofError::WrongSubject)
}
