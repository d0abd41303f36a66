//! Checks answers against the genesis, and remembers the certificates that it has checked.

use std::{collections::HashMap, sync::Arc};

use parking_lot::RwLock;
use tallyrun_protocol::{
    AccountId, CertifiedAccount, CertifiedBlock, CertifiedResult, Committee, Digest,
    ExpiryStatement, Genesis, GenesisError, Height, Parameters, ProofError, StateCertificate,
    Timestamp,
};

const REMEMBERED_CERTIFICATES: usize = 4096;

/// A certificate takes a millisecond to check and serves every answer at its height, so clients in
/// one process should share a verifier.
pub struct Verifier {
    committee: Committee,
    parameters: Parameters,
    verified: RwLock<HashMap<Height, StateCertificate>>,
    /// A block's answers arrive together. One task checks their certificate while the rest wait.
    turn: tokio::sync::Mutex<()>,
}

impl Verifier {
    pub fn new(genesis: &Genesis) -> Result<Arc<Self>, GenesisError> {
        genesis.check()?;
        Ok(Arc::new(Self {
            committee: Committee::new(genesis)?,
            parameters: genesis.parameters,
            verified: RwLock::default(),
            turn: tokio::sync::Mutex::default(),
        }))
    }

    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    pub(crate) async fn result(
        &self,
        certified: &mut CertifiedResult,
        envelope: Digest,
    ) -> Result<(), ProofError> {
        about(certified.result.envelope == envelope)?;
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
        statement.is_authentic(&self.committee).then_some(()).ok_or(ProofError::BadSignature)
    }

    async fn certificate(&self, certificate: &mut StateCertificate) -> Result<(), ProofError> {
        if self.recall(certificate) {
            return Ok(());
        }
        let _turn = self.turn.lock().await;
        if !self.recall(certificate) {
            certificate.verify(&self.committee)?;
            let mut verified = self.verified.write();
            if verified.len() == REMEMBERED_CERTIFICATES {
                verified.clear();
            }
            verified.insert(certificate.checkpoint.height, certificate.clone());
        }
        Ok(())
    }

    /// Whether the checkpoint is known to be certified. If so, the signatures that were checked
    /// replace those that were not, so that the answer will convince a third party too.
    fn recall(&self, certificate: &mut StateCertificate) -> bool {
        let verified = self.verified.read();
        let known = verified.get(&certificate.checkpoint.height);
        let known = known.filter(|known| known.checkpoint == certificate.checkpoint);
        known.map(|known| certificate.quorum.clone_from(&known.quorum)).is_some()
    }
}

fn about(what_was_asked: bool) -> Result<(), ProofError> {
    what_was_asked.then_some(()).ok_or(ProofError::WrongSubject)
}
