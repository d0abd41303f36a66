//! Ed25519 under the ZIP-215 rules, by which single and batched checks always agree.
//!
//! Parties sign envelopes with it, and validators whatever need not be aggregated.

use ed25519_zebra::{SigningKey, VerificationKey, batch};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use crate::{Digest, Envelope, codec::byte_array};

byte_array!(PublicKey, 32);
byte_array!(Signature, 64);

#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.into()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(VerificationKey::from(&self.0).into())
    }

    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.0.sign(&digest.0).into())
    }
}

impl PublicKey {
    pub fn verifies(&self, digest: &Digest, signature: &Signature) -> bool {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .is_ok()
    }
}

/// Whether each envelope is well signed, for far less than checking one at a time.
///
/// `entropy` must be fresh and secret, or bad signatures can be made to cancel out.
pub fn check_envelopes(envelopes: &[&Envelope], entropy: [u8; 32]) -> Vec<bool> {
    let mut verifier = batch::Verifier::new();
    for envelope in envelopes {
        for (key, signature) in envelope.signed_by() {
            verifier.queue((key.0.into(), signature.0.into(), &envelope.id().0));
        }
    }
    let all_good = verifier.verify(ChaCha20Rng::from_seed(entropy)).is_ok();
    envelopes.iter().map(|envelope| all_good || envelope.is_well_signed()).collect()
}
