//! From a proof to a proven checkpoint. Every reader comes this way, for every answer.
//!
//! Keys outlive their epoch, and can be stolen long after it. So **a reader that knows an epoch has ended
//! accepts no new signature for it.** It already has that epoch's closing checkpoint, and believes only
//! what hashes tie to that.

use std::ops::Deref;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Checkpoint, Epoch, Epochs, Height, ProofError, StateCertificate,
    skip_list::{MAX_LINKS, skip_height},
};

/// Proves a checkpoint by its own certificate, or by that of a later one in its epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CheckpointProof {
    /// The checkpoint to be proven, and then those that lead up to the certified one. Each is the
    /// `previous` or the `skip` of the next. While an epoch lasts there are usually none.
    pub links: Vec<Checkpoint>,
    /// Once the epoch has ended, that of its closing checkpoint.
    pub certificate: StateCertificate,
}

impl CheckpointProof {
    /// The checkpoint that this claims to prove.
    pub fn checkpoint(&self) -> &Checkpoint {
        self.links.first().unwrap_or(&self.certificate.checkpoint)
    }

    /// Whether its hashes hold. That says nothing of its certificate.
    pub fn is_linked(&self) -> bool {
        self.links.iter().chain([&self.certificate.checkpoint]).is_sorted_by(|a, b| names(b, a))
    }
}

fn names(above: &Checkpoint, link: &Checkpoint) -> bool {
    match link.height.0.checked_add(1) == Some(above.height.0) {
        true => above.previous == link.id(),
        false => above.skip == link.id() && link.height == skip_height(above.height),
    }
}

/// A checkpoint of the one true chain. Only this module can make one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proven {
    checkpoint: Checkpoint,
    /// Where its epoch begins. An earlier one has its own closing checkpoint, which no later keys overrule.
    lowest: Height,
}

impl Deref for Proven {
    type Target = Checkpoint;

    fn deref(&self) -> &Checkpoint {
        &self.checkpoint
    }
}

impl Epochs {
    pub fn prove(&self, proof: &CheckpointProof) -> Result<Proven, ProofError> {
        self.anchor(&proof.certificate)?.descend(proof)
    }

    /// The first half of [`Self::prove`], which takes a pairing and is the same for all answers at one
    /// height. A reader that remembers the result must forget it when it learns of another epoch.
    pub fn anchor(&self, certificate: &StateCertificate) -> Result<Proven, ProofError> {
        let checkpoint = certificate.checkpoint;
        let committee = self.responsible_for(&checkpoint)?;
        match self.end_of(checkpoint.epoch) {
            None => certificate.verify(committee)?,
            Some(end) if end.checkpoint == checkpoint => {}
            Some(_) => return Err(ProofError::EpochEnded(checkpoint.epoch)),
        }
        let before = checkpoint.epoch.0.checked_sub(1).and_then(|epoch| self.end_of(Epoch(epoch)));
        Ok(Proven { checkpoint, lowest: before.map_or(Height(0), |end| end.checkpoint.height + 1) })
    }

    /// The certificate up to which an honest proof must be led anew, because its epoch has ended since
    /// it was made. Whoever holds the checkpoints in between can do that.
    pub fn newer_basis(&self, proof: &CheckpointProof) -> Option<&StateCertificate> {
        let end = self.end_of(proof.checkpoint().epoch);
        end.filter(|end| end.checkpoint != proof.certificate.checkpoint)
    }
}

impl Proven {
    /// Follows the proof's links down from its certified checkpoint, which must be this one.
    fn descend(self, proof: &CheckpointProof) -> Result<Self, ProofError> {
        let CheckpointProof { links, certificate } = proof;
        if self.checkpoint != certificate.checkpoint || links.len() > MAX_LINKS {
            return Err(ProofError::BrokenChain);
        }
        links.iter().rev().try_fold(self, |above, &link| {
            if !names(&above, &link) {
                return Err(ProofError::BrokenChain);
            }
            if link.epoch != above.epoch || link.height < above.lowest {
                return Err(ProofError::WrongEpoch);
            }
            Ok(Self { checkpoint: link, ..above })
        })
    }
}

/// An answer that comes with the proof of a checkpoint, and hangs from that checkpoint by hashes.
pub trait Certified {
    fn proof(&self) -> &CheckpointProof;

    fn proof_mut(&mut self) -> &mut CheckpointProof;

    /// Whether the checkpoint's hashes cover the answer. On its own this proves nothing.
    fn is_in(&self, checkpoint: &Checkpoint) -> bool;

    /// Returns the checkpoint at which the answer is true.
    fn verify(&self, epochs: &Epochs) -> Result<Proven, ProofError> {
        self.verify_under(epochs.anchor(&self.proof().certificate)?)
    }

    /// The same for a reader that has the [anchor](Epochs::anchor) already.
    fn verify_under(&self, anchor: Proven) -> Result<Proven, ProofError> {
        let proven = anchor.descend(self.proof())?;
        self.is_in(&proven).then_some(proven).ok_or(ProofError::WrongRoot)
    }
}

/// As an answer by itself, it says only what its checkpoint does.
impl Certified for CheckpointProof {
    fn proof(&self) -> &CheckpointProof {
        self
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        self
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        self.checkpoint() == checkpoint
    }
}
