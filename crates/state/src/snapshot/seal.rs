//! What makes a snapshot believable without any other data.

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Block, Checkpoint, CheckpointProof, Epochs};

/// Shows that a quorum certified a snapshot's state, and says where ordering goes on from.
///
/// It is saved in the snapshot's own file. That file alone is therefore enough to restart from, and
/// to offer to a peer, whatever else a crash has taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub proof: CheckpointProof,
    /// The block after which the snapshot was taken.
    pub block: Block,
}

impl Seal {
    pub fn checkpoint(&self) -> &Checkpoint {
        self.proof.checkpoint()
    }

    pub fn is_genuine(&self, epochs: &Epochs) -> bool {
        // No hash covers the signatures, and whoever takes the seal passes them on.
        let mut certificates = self.block.certificate.iter().chain([&self.proof.certificate]);
        epochs.prove(&self.proof).is_ok_and(|checkpoint| checkpoint.block == self.block.id())
            && certificates.all(|certificate| epochs.is_well_signed(certificate))
    }
}
