//! The same two checks by Commonware's library, which decodes and hashes eight signatures at once.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use rand_chacha::ChaCha20Rng;

use super::Claim;

/// This library checks fewer signatures than this faster one at a time.
const SMALLEST_BATCH: usize = 5;

/// The library is about three times as fast as the default with AVX-512 IFMA, and slower without.
pub(crate) fn is_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

pub(crate) fn holds(claim: &Claim, namespace: &[u8]) -> bool {
    let (key, signature) = decoded(claim);
    key.verify(namespace, claim.message, &signature)
}

pub(crate) fn all_hold(claims: &[Claim], namespace: &[u8], rng: &mut ChaCha20Rng) -> bool {
    if claims.len() < SMALLEST_BATCH {
        return claims.iter().all(|claim| holds(claim, namespace));
    }
    let decoded = Vec::from_iter(claims.iter().map(|claim| (decoded(claim), claim.message)));
    VerifyingKey::verify_batch(
        rng,
        &decoded,
        |_, ((public_key, signature), message)| BatchEntry {
            namespace,
            message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

/// The library's types for these bytes. It looks inside them only when it checks a signature.
fn decoded(claim: &Claim) -> (VerifyingKey, Signature) {
    fn decode<T: DecodeExt<()>>(bytes: &[u8]) -> T {
        T::decode(Copying(bytes)).expect("any bytes of the right length decode")
    }
    (decode(&claim.key.0), decode(&claim.signature.0))
}
