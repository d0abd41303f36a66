//! ZIP-215's batch equation on `curve25519-dalek`, which adds points with AVX2.

use std::collections::BTreeMap;

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_COMPRESSED,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use rand_chacha::{ChaCha20Rng, rand_core::Rng};
use sha2::{Digest, Sha512};

use super::{Claim, array};

/// Whether `8 Σ z (R + k A - s B)` is zero, with a random `z` of 128 bits for each signature.
pub fn all_hold(claims: &[Claim], namespace: &[u8], rng: &mut ChaCha20Rng) -> bool {
    let mut terms = Vec::with_capacity(2 * claims.len() + 1);
    let (mut of_base, mut of_keys) = (Scalar::ZERO, BTreeMap::new());
    for Claim { key, message, signature } in claims {
        let (r, s) = signature.0.split_at(32);
        let Some(s) = Scalar::from_canonical_bytes(array(s)).into_option() else { return false };
        let hashed = [r, &key.0, &[namespace.len() as u8], namespace, message];
        let k = Scalar::from_hash(hashed.iter().fold(Sha512::new(), Sha512::chain_update));
        let z = Scalar::from(u128::from(rng.next_u64()) << 64 | u128::from(rng.next_u64()));
        terms.push((z, array(r)));
        *of_keys.entry(key.0).or_insert(Scalar::ZERO) += z * k;
        of_base -= z * s;
    }
    terms.extend(of_keys.into_iter().map(|(key, scalar)| (scalar, key)));
    terms.push((of_base, ED25519_BASEPOINT_COMPRESSED.0));

    let points = terms.iter().map(|(_, point)| CompressedEdwardsY(*point).decompress());
    EdwardsPoint::optional_multiscalar_mul(terms.iter().map(|(scalar, _)| scalar), points)
        .is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}
