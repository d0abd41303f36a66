//! The signatures that add up, behind a seam so that a simulator need not pay for pairings.

use std::sync::Arc;

use tallyrun_protocol::{Aggregate, Committee, Digest, bls};

pub trait SignatureScheme: Send {
    fn sign(&self, digest: &Digest) -> bls::Signature;

    /// `None` if one of them is not even a signature.
    fn sum(&self, signatures: &[bls::Signature]) -> Option<bls::Signature>;

    /// Whether the signers all exist and all signed `digest`.
    fn verifies(&self, digest: &Digest, aggregate: &Aggregate) -> bool;

    /// The same for two, which may take less time together.
    fn both_verify(&self, sums: [(&Digest, &Aggregate); 2]) -> bool {
        sums.into_iter().all(|(digest, aggregate)| self.verifies(digest, aggregate))
    }
}

pub struct Bls {
    pub committee: Arc<Committee>,
    pub key: bls::SecretKey,
}

impl SignatureScheme for Bls {
    fn sign(&self, digest: &Digest) -> bls::Signature {
        self.key.sign(digest)
    }

    fn sum(&self, signatures: &[bls::Signature]) -> Option<bls::Signature> {
        bls::Signature::sum(signatures)
    }

    fn verifies(&self, digest: &Digest, aggregate: &Aggregate) -> bool {
        self.committee.verifies_at_once((digest, aggregate), None)
    }

    fn both_verify(&self, [first, second]: [(&Digest, &Aggregate); 2]) -> bool {
        self.committee.verifies_at_once(first, Some(second))
    }
}
