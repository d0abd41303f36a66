//! Signatures that add up like BLS for the price of a multiplication.
//!
//! Anybody could forge them. The simulated liars do not: each signs with its own scheme alone.
//! Only the thief of an ended epoch's keys signs with others'.

use tallyrun_consensus::SignatureScheme;
use tallyrun_protocol::{Aggregate, Digest, ValidatorId, bls};

pub struct ToyNotary {
    me: ValidatorId,
    keys: Vec<u128>,
}

impl ToyNotary {
    pub fn new(me: ValidatorId, validators: usize) -> Self {
        let keys = (0..validators).map(|index| scalar(&Digest::of("toy-key", &index))).collect();
        Self { me, keys }
    }
}

impl SignatureScheme for ToyNotary {
    fn sign(&self, digest: &Digest) -> bls::Signature {
        signature(self.keys[self.me.index()].wrapping_mul(scalar(digest)))
    }

    fn sum(&self, signatures: &[bls::Signature]) -> Option<bls::Signature> {
        let add = |sum: u128, term| Some(sum.wrapping_add(number(term)?));
        signatures.first().and(signatures.iter().try_fold(0, add)).map(signature)
    }

    fn verifies(&self, digest: &Digest, aggregate: &Aggregate) -> bool {
        let (count, key) = ((0..).map(ValidatorId).zip(&self.keys))
            .filter(|&(validator, _)| aggregate.signers.contains(validator))
            .fold((0, 0_u128), |(count, sum), (_, &key)| (count + 1, sum.wrapping_add(key)));
        count > 0
            && count == aggregate.signers.count()
            && number(&aggregate.signature) == Some(key.wrapping_mul(scalar(digest)))
    }
}

/// Odd, so that multiplying by it loses nothing.
fn scalar(digest: &Digest) -> u128 {
    u128::from_le_bytes(std::array::from_fn(|at| digest.0[at])) | 1
}

fn signature(number: u128) -> bls::Signature {
    let mut bytes = [0; 96];
    bytes[..16].copy_from_slice(&number.to_le_bytes());
    bls::Signature(bytes)
}

/// As on the curve, most strings of bytes are no signature at all.
fn number(signature: &bls::Signature) -> Option<u128> {
    let (number, rest) = signature.0.split_first_chunk()?;
    (rest == [0; 80]).then(|| u128::from_le_bytes(*number))
}
