//! The ZIP-215 equations written directly on curve25519-dalek, whose newer releases
//! `ed25519-zebra` does not allow.

#[path = "../../harness.rs"]
mod harness;

use std::collections::BTreeMap;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use harness::Signed;
use sha2::{Digest, Sha512};

fn hash(parts: &[&[u8]]) -> Scalar {
    Scalar::from_hash(parts.iter().fold(Sha512::new(), Sha512::chain_update))
}

/// R, s and the challenge.
fn parse(it: &Signed) -> Option<(EdwardsPoint, Scalar, Scalar)> {
    let ([r, s], _) = it.signature.as_chunks() else { return None };
    let s = Scalar::from_canonical_bytes(*s).into_option()?;
    Some((CompressedEdwardsY(*r).decompress()?, s, hash(&[r, &it.key, &it.message])))
}

fn check_one(it: &Signed) -> Option<bool> {
    let ((r, s, k), a) = (parse(it)?, CompressedEdwardsY(it.key).decompress()?);
    let expected = EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &-a, &s);
    Some((r - expected).mul_by_cofactor().is_identity())
}

fn check_batch(all: &[Signed]) -> Option<bool> {
    let (mut scalars, mut points) = (vec![Scalar::ZERO], vec![ED25519_BASEPOINT_POINT]);
    let mut keys = BTreeMap::new();
    for it in all {
        let ((r, s, k), z) = (parse(it)?, Scalar::from(rand::random::<u128>()));
        scalars[0] -= z * s;
        *keys.entry(it.key).or_insert(Scalar::ZERO) += z * k;
        scalars.push(z);
        points.push(r);
    }
    for (key, scalar) in keys {
        scalars.push(scalar);
        points.push(CompressedEdwardsY(key).decompress()?);
    }
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points).mul_by_cofactor().is_identity())
}

fn main() {
    harness::run(
        |seed| {
            let secret = hash(&[&seed]);
            let public = EdwardsPoint::mul_base(&secret).compress().0;
            ((secret, public), public)
        },
        |(secret, public), message| {
            let nonce = hash(&[secret.as_bytes(), message]);
            let r = EdwardsPoint::mul_base(&nonce).compress().0;
            let s = nonce + hash(&[&r, public, message]) * secret;
            [r, s.to_bytes()].as_flattened().try_into().unwrap()
        },
        |it| check_one(it) == Some(true),
        |all| check_batch(all) == Some(true),
    );
}
