//! ZIP-215's two equations, on the arithmetic of `curve25519-dalek`.
//!
//! A signature `(R, s)` by the key `A` is good if `8 (R + k A - s B)` is zero, where `B` is the base
//! point and `k` is the hash of `R`, `A` and the message. The factor 8 removes any part of small
//! order, which is why a random sum of such terms is zero exactly when each of them is.
//!
//! `ed25519-dalek` leaves that factor out, so its single and batched checks can disagree.
//! `ed25519-zebra` has it, but does not allow the release of `curve25519-dalek` that we need.

use std::collections::BTreeMap;

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use rand_chacha::{ChaCha20Rng, rand_core::Rng};
use sha2::{Digest, Sha512};

use super::{Claim, array};

/// What both equations take from a signature, so that they refuse the same encodings.
struct Terms {
    r: EdwardsPoint,
    s: Scalar,
    k: Scalar,
}

impl Terms {
    fn of(Claim { key, message, signature }: &Claim, namespace: &[u8]) -> Option<Self> {
        let (r, s) = signature.split_at(32);
        let s = Scalar::from_canonical_bytes(array(s)).into_option()?;
        let hashed = [r, &key[..], &[namespace.len() as u8], namespace, message];
        let k = Scalar::from_hash(hashed.iter().fold(Sha512::new(), Sha512::chain_update));
        Some(Self { r: point(array(r))?, s, k })
    }
}

/// ZIP-215 accepts every encoding of a point, canonical or not.
fn point(bytes: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(bytes).decompress()
}

pub(crate) fn holds(claim: &Claim, namespace: &[u8]) -> bool {
    let (Some(Terms { r, s, k }), Some(key)) = (Terms::of(claim, namespace), point(*claim.key))
    else {
        return false;
    };
    let sum = r + EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &key, &-s);
    sum.mul_by_cofactor().is_identity()
}

/// Whether `8 Σ z (R + k A - s B)` is zero, with a random `z` of 128 bits for each signature. A key
/// that signs many times is decoded and multiplied once.
pub(crate) fn all_hold(claims: &[Claim], namespace: &[u8], rng: &mut ChaCha20Rng) -> bool {
    let mut products = Vec::with_capacity(2 * claims.len() + 1);
    let (mut of_base, mut of_keys) = (Scalar::ZERO, BTreeMap::new());
    for claim in claims {
        let Some(Terms { r, s, k }) = Terms::of(claim, namespace) else { return false };
        let z = Scalar::from(u128::from(rng.next_u64()) << 64 | u128::from(rng.next_u64()));
        products.push((z, r));
        *of_keys.entry(claim.key).or_insert(Scalar::ZERO) += z * k;
        of_base -= z * s;
    }
    for (key, scalar) in of_keys {
        let Some(key) = point(*key) else { return false };
        products.push((scalar, key));
    }
    products.push((of_base, ED25519_BASEPOINT_POINT));

    let (scalars, points) = (products.iter().map(|it| it.0), products.iter().map(|it| &it.1));
    EdwardsPoint::vartime_multiscalar_mul(scalars, points).mul_by_cofactor().is_identity()
}
