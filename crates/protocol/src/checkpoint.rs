//! A checkpoint: what executing a block came to. A quorum's signatures certify it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Committee, Digest, Epoch, Height, ProofError, Statement, Timestamp, json::Count,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Checkpoint {
    pub height: Height,
    pub block: Digest,
    pub time: Timestamp,
    /// The block's running total of work.
    #[serde(with = "Count")]
    pub work: u64,
    pub results_root: Digest,
    pub state_root: Digest,
    /// The id of the checkpoint before, so that certifying a height certifies all below it.
    pub previous: Digest,
    /// The block's epoch, whose validators certify this.
    pub epoch: Epoch,
    /// Whether a change is due. The first block that carries such a checkpoint's certificate is the
    /// last of its epoch.
    pub ending: bool,
    /// In the last checkpoint of an epoch, the id of the next epoch's record.
    pub next_epoch: Option<Digest>,
}

impl Checkpoint {
    pub fn id(&self) -> Digest {
        Digest::of("checkpoint", self)
    }

    pub fn statement(&self) -> Statement {
        Statement::Checkpoint(self.id())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StateCertificate {
    pub checkpoint: Checkpoint,
    pub quorum: Aggregate,
}

impl StateCertificate {
    /// [`Epochs::verify`](crate::Epochs::verify) also finds the committee, and holds it to its term.
    pub fn verify(&self, committee: &Committee) -> Result<(), ProofError> {
        if self.checkpoint.epoch != committee.epoch() {
            return Err(ProofError::WrongEpoch);
        }
        committee.verify_quorum(self.checkpoint.statement(), &self.quorum)
    }
}

/// Proves a checkpoint by its own certificate or by a later one's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CheckpointProof {
    /// The checkpoints from the proven one up to, and without, the certified one. Usually none.
    pub links: Vec<Checkpoint>,
    pub certificate: StateCertificate,
}

impl CheckpointProof {
    /// The checkpoint that this claims to prove.
    pub fn checkpoint(&self) -> &Checkpoint {
        self.links.first().unwrap_or(&self.certificate.checkpoint)
    }

    /// Checks everything but the certificate, which is costly and worth remembering.
    pub fn verify_links(&self) -> Result<&Checkpoint, ProofError> {
        let successors = self.links.iter().chain([&self.certificate.checkpoint]).skip(1);
        let linked =
            self.links.iter().zip(successors).all(|(link, next)| next.previous == link.id());
        linked.then(|| self.checkpoint()).ok_or(ProofError::BrokenChain)
    }
}
