//! Blocks that hashes link to a verified certificate. The block tree takes no bare id on trust.

use tallyrun_protocol::{Block, Digest, Height, StateCertificate};

use crate::safety::{rules::QcCertified, verifier::Verified};

/// The block that a certificate names, or one of its ancestors.
#[derive(Clone, Copy)]
pub struct Vouched {
    height: Height,
    id: Digest,
    pub(super) claim: Claim,
}

#[derive(Clone, Copy)]
pub(super) enum Claim {
    HasQc,
    IsCommitted,
}

impl Vouched {
    pub fn by_qc(block: QcCertified) -> Self {
        Self { height: block.height, id: block.id(), claim: Claim::HasQc }
    }

    pub fn by_state(certificate: &Verified<StateCertificate>) -> Self {
        let checkpoint = certificate.checkpoint;
        Self { height: checkpoint.height, id: checkpoint.block, claim: Claim::IsCommitted }
    }

    /// For the block of a snapshot, whose seal the driver has verified.
    pub(crate) fn by_seal(block: &Block) -> Self {
        Self { height: block.height, id: block.id(), claim: Claim::IsCommitted }
    }

    /// The same for its parent, if `block` is the one that is vouched for.
    pub fn parent(self, block: &Block) -> Option<Self> {
        let height = Height(block.height.0.checked_sub(1)?);
        (block.id() == self.id).then_some(Self { height, id: block.parent, ..self })
    }

    pub(crate) fn height(self) -> Height {
        self.height
    }

    pub(crate) fn id(self) -> Digest {
        self.id
    }
}
