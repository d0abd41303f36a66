//! Ed25519 under the ZIP-215 rules, by which single and batched checks always agree.
//!
//! Parties sign envelopes with it, and validators whatever need not be aggregated. The message is
//! always 41 bytes: the byte 8, `tallyrun`, and a digest. Any RFC 8032 library can sign that.

#[cfg(any(target_arch = "x86_64", test))]
mod avx2;

use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{self, SigningKey, VerifyingKey};
use commonware_parallel::Sequential;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use crate::{Digest, Envelope, codec::byte_array};

/// The library puts this, after its length, in front of every message.
const NAMESPACE: &[u8] = b"tallyrun";
/// Fewer signatures than this are cheaper to check one at a time.
const SMALLEST_BATCH: usize = 5;
/// A group that fails is searched in this many parts. Halves would find one bad envelope a little
/// sooner, but would check a group that is all bad ten times over.
const PARTS: usize = 8;

byte_array!(PublicKey, 32);
byte_array!(Signature, 64);

#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(decode(&seed))
    }

    pub fn seed(&self) -> [u8; 32] {
        array(&self.0.encode())
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(array(&self.0.verifying_key()))
    }

    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(array(&self.0.sign(NAMESPACE, &digest.0)))
    }
}

impl PublicKey {
    /// Whether signing for this key takes a secret. ZIP-215 accepts the points of small order as
    /// keys, and for those a signature of zeros fits every message.
    pub fn is_sound(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }

    pub fn verifies(&self, digest: &Digest, signature: &Signature) -> bool {
        Claim { key: self, message: &digest.0, signature }.holds(NAMESPACE)
    }
}

/// Whether each envelope is well signed, for far less than checking one at a time. A bad signature
/// costs the others in its group a second batched check, not a single check each.
///
/// `entropy` must be fresh and secret, or bad signatures can be made to cancel out.
pub fn check_envelopes(envelopes: &[&Envelope], entropy: [u8; 32]) -> Vec<bool> {
    let mut verdicts = Vec::with_capacity(envelopes.len());
    check_group(envelopes, &mut ChaCha20Rng::from_seed(entropy), &mut verdicts);
    verdicts
}

fn check_group(group: &[&Envelope], rng: &mut ChaCha20Rng, verdicts: &mut Vec<bool>) {
    let claims = Vec::from_iter(group.iter().copied().flat_map(Claim::of));
    if claims.len() < SMALLEST_BATCH {
        verdicts.extend(group.iter().map(|envelope| envelope.is_well_signed()));
    } else if all_hold(&claims, NAMESPACE, rng) {
        verdicts.extend(group.iter().map(|_| true));
    } else if group.len() == 1 {
        verdicts.push(false);
    } else {
        for part in group.chunks(group.len().div_ceil(PARTS)) {
            check_group(part, rng, verdicts);
        }
    }
}

/// That a key signed a message.
struct Claim<'a> {
    key: &'a PublicKey,
    message: &'a [u8],
    signature: &'a Signature,
}

impl Claim<'_> {
    fn of(envelope: &Envelope) -> impl Iterator<Item = Claim<'_>> {
        envelope.claims().map(|(key, digest, signature)| Claim {
            key,
            message: &digest.0,
            signature,
        })
    }

    fn decoded(&self) -> (VerifyingKey, signing::Signature) {
        (decode(&self.key.0), decode(&self.signature.0))
    }

    fn holds(&self, namespace: &[u8]) -> bool {
        let (key, signature) = self.decoded();
        key.verify(namespace, self.message, &signature)
    }
}

/// The same verdict either way. The library is three times as fast with AVX-512 IFMA, but makes no
/// use of AVX2.
fn all_hold(claims: &[Claim], namespace: &[u8], rng: &mut ChaCha20Rng) -> bool {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma") {
        return avx2::all_hold(claims, namespace, rng);
    }
    library_all_hold(claims, namespace, rng)
}

fn library_all_hold(claims: &[Claim], namespace: &[u8], rng: &mut ChaCha20Rng) -> bool {
    let decoded = Vec::from_iter(claims.iter().map(|claim| (claim.decoded(), claim.message)));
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

/// The library's type for these bytes. It looks inside them only when it checks a signature.
fn decode<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("any bytes of the right length decode")
}

fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.try_into().expect("keys and signatures have fixed lengths")
}

#[cfg(test)]
mod tests;
