//! All that a reader remembers of a network: the ends of epochs, and the highest height.
//!
//! A reader that forgot an end would believe the keys which it retired. So whatever is learnt, from a
//! validator, a file or another thread, is added under the same rules:
//!
//! - **An end is never forgotten or replaced.** Another end of the same epoch is an error. Only
//!   [`Client::trust`](crate::Client::trust) overrules a memory.
//! - **A height lasts as long as its epoch.** It rests on that epoch's signatures, so the height of
//!   the closing checkpoint takes its place, even if that is lower.

use std::sync::Arc;

use tallyrun_protocol::{
    Committee, EpochChange, Epochs, Genesis, GenesisError, Height, ProofError, Proven,
    StateCertificate, codec,
};

/// Copies share the epochs.
#[derive(Clone, Debug)]
pub struct Memory {
    epochs: Arc<Epochs>,
    height: Height,
}

#[derive(Debug, thiserror::Error)]
pub enum RecallError {
    #[error("it is not a saved memory: {0}")]
    Damaged(#[from] codec::DecodeError),
    #[error(transparent)]
    Unproven(#[from] ProofError),
}

impl Memory {
    /// That of a reader which has only the genesis.
    pub fn new(genesis: &Genesis) -> Result<Self, GenesisError> {
        genesis.check()?;
        Ok(Self::of(Epochs::new(Committee::new(genesis)?.into())))
    }

    pub(crate) fn of(epochs: Epochs) -> Self {
        let height = epochs.ends().last().map_or(Height(0), |end| end.height);
        Self { epochs: epochs.into(), height }
    }

    pub fn epochs(&self) -> &Arc<Epochs> {
        &self.epochs
    }

    /// The highest that has been verified, be it only as the end of an epoch.
    pub fn height(&self) -> Height {
        self.height
    }

    /// Whether this is a copy of the other, to which nothing has been added.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.epochs, &other.epochs) && self.height == other.height
    }

    /// For [`recall`](Self::recall) at the next start.
    pub fn to_bytes(&self) -> Vec<u8> {
        codec::encode(&(self.epochs.changes(), self.epochs.closing(), self.height))
    }

    /// Adds a saved memory to this one. Its ends are verified again, unless they are known here.
    pub fn recall(&mut self, saved: &[u8]) -> Result<(), RecallError> {
        let (changes, closing, height): (Vec<_>, Option<_>, Height) = codec::decode(saved)?;
        let ended = changes.len();
        self.follow(changes)?;
        if let Some(certificate) = closing {
            self.close(&certificate)?;
        }
        if self.epochs.ends().count() == ended {
            self.height = self.height.max(height);
        }
        Ok(())
    }

    /// Verifies changes of epoch, in order. Those before a false one are kept.
    pub fn follow(
        &mut self,
        changes: impl IntoIterator<Item = Arc<EpochChange>>,
    ) -> Result<(), ProofError> {
        let mut epochs = Epochs::clone(&self.epochs);
        let followed = changes.into_iter().try_for_each(|change| {
            epochs.check_end(&change.certificate.checkpoint)?;
            epochs.extend(change).map(drop)
        });
        self.merge(Self::of(epochs))?;
        followed
    }

    /// Verifies an end that has come without the proof of the next epoch.
    pub(crate) fn close(&mut self, certificate: &StateCertificate) -> Result<(), ProofError> {
        let mut epochs = Epochs::clone(&self.epochs);
        epochs.close(certificate)?;
        self.merge(Self::of(epochs))
    }

    /// `proven` must have been proven with these epochs.
    pub(crate) fn saw(&mut self, proven: Proven) {
        self.height = self.height.max(proven.height);
    }

    /// Keeps whichever of the two knows more. It checks no signature, so it can be done under a lock.
    pub(crate) fn merge(&mut self, other: Self) -> Result<(), ProofError> {
        other.epochs.ends().try_for_each(|end| self.epochs.check_end(end))?;
        let progress = |epochs: &Epochs| (epochs.latest().epoch(), epochs.closing().is_some());
        let (ours, theirs) = (progress(&self.epochs), progress(&other.epochs));
        if theirs > ours {
            *self = other;
        } else if theirs == ours {
            self.height = self.height.max(other.height);
        }
        Ok(())
    }
}
