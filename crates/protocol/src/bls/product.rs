//! Checks one or two signatures with a single product of pairings, which shares all their squarings and
//! the final exponentiation.
//!
//! Signature `s` on the hash `h` by the key `k` is good if `e(s, g) = e(h, k)`. Two that were simply added
//! could hide errors that cancel out. So the second equation is raised to a power `r` first:
//!
//! ```text
//! e(s₁ + r·s₂, -g) · e(h₁, k₁) · e(r·h₂, k₂) = 1
//! ```
//!
//! Each signature is checked to lie in the group of prime order, as all keys and hashes do. So the errors
//! `E₁` and `E₂` of the two equations lie in a group of that order too, and unless both are 1, at most one `r`
//! gives `E₁·E₂ʳ = 1`. And `r` is 128 bits of a hash of both digests, keys and signatures, so a forger's
//! chance is 2⁻¹²⁸ for each pair that it tries.
#![expect(
    unsafe_code,
    reason = "blst's safe calls take a Miller loop more, and scale both equations"
)]

use std::ptr::null;

use blst::{
    BLS12_381_NEG_G2, blst_fp12, blst_hash_to_g1, blst_p1, blst_p1_add_or_double, blst_p1_affine,
    blst_p1_from_affine, blst_p1_mult, blst_p1_to_affine, blst_p2_affine, min_sig,
};

use super::{Point, SIGNATURE_DOMAIN, Signature};
use crate::Digest;

/// That a key has signed a digest. Neither of its points is zero or outside its group.
pub(crate) struct Claim {
    digest: Digest,
    key: min_sig::PublicKey,
    signature: min_sig::Signature,
}

impl Claim {
    /// For the sum of these keys. There is none if it is false on its face.
    pub(crate) fn new<'a>(
        keys: impl Iterator<Item = &'a Point>,
        digest: Digest,
        signature: &Signature,
    ) -> Option<Self> {
        let keys = Vec::from_iter(keys.map(|key| &key.0));
        let key = min_sig::AggregatePublicKey::aggregate(&keys, false).ok()?.to_public_key();
        let signature = signature.point().filter(|point| point.validate(true).is_ok())?;
        (blst_p2_affine::from(key) != blst_p2_affine::default()).then_some(Self {
            digest,
            key,
            signature,
        })
    }

    pub(crate) fn holds(&self) -> bool {
        balances(self.signature(), &[(self.hash(), self.key)])
    }

    /// Whether both hold.
    pub(crate) fn holds_with(&self, other: &Self) -> bool {
        let Digest(hash) = Digest::of_bytes("two-claims", &[self.bytes(), other.bytes()].concat());
        let power = hash.first_chunk().expect("a digest has 32 bytes");
        let signature = add(&self.signature(), &scale(&other.signature(), power));
        let (own_hash, other_hash) = (self.hash(), scale(&other.hash(), power));
        if self.key == other.key {
            return balances(signature, &[(add(&own_hash, &other_hash), self.key)]);
        }
        balances(signature, &[(own_hash, self.key), (other_hash, other.key)])
    }

    /// They have one length for all claims.
    fn bytes(&self) -> Vec<u8> {
        [&self.digest.0[..], &self.key.serialize(), &self.signature.serialize()].concat()
    }

    fn signature(&self) -> blst_p1 {
        let mut point = blst_p1::default();
        // SAFETY: both pointers come from references.
        unsafe { blst_p1_from_affine(&mut point, &blst_p1_affine::from(self.signature)) };
        point
    }

    fn hash(&self) -> blst_p1 {
        let (message, domain) = (&self.digest.0, SIGNATURE_DOMAIN);
        let mut point = blst_p1::default();
        // SAFETY: each length is that of the slice before it, and nothing is read of the null one.
        unsafe {
            blst_hash_to_g1(
                &mut point,
                message.as_ptr(),
                message.len(),
                domain.as_ptr(),
                domain.len(),
                null(),
                0,
            );
        }
        point
    }
}

/// Whether the signature's pairing with the generator is the product of each hash's with its key.
fn balances(signature: blst_p1, signed: &[(blst_p1, min_sig::PublicKey)]) -> bool {
    // SAFETY: it is a constant of the library's.
    let minus_generator = unsafe { BLS12_381_NEG_G2 };
    let pairs = signed.iter().map(|&(hash, key)| (affine(&hash), blst_p2_affine::from(key)));
    let (left, right): (Vec<_>, Vec<_>) =
        pairs.chain([(affine(&signature), minus_generator)]).unzip();
    // The loop takes no zero. A hash or a weighted sum is one only by a forger's chance.
    !left.contains(&blst_p1_affine::default())
        && blst_fp12::miller_loop_n(&right, &left).final_exp() == blst_fp12::default()
}

fn affine(point: &blst_p1) -> blst_p1_affine {
    let mut affine = blst_p1_affine::default();
    // SAFETY: both pointers come from references.
    unsafe { blst_p1_to_affine(&mut affine, point) };
    affine
}

fn add(one: &blst_p1, other: &blst_p1) -> blst_p1 {
    let mut sum = blst_p1::default();
    // SAFETY: all pointers come from references.
    unsafe { blst_p1_add_or_double(&mut sum, one, other) };
    sum
}

fn scale(point: &blst_p1, factor: &[u8; 16]) -> blst_p1 {
    let mut multiple = blst_p1::default();
    // SAFETY: all pointers come from references, and the factor has as many bits as stated.
    unsafe { blst_p1_mult(&mut multiple, point, factor.as_ptr(), 8 * factor.len()) };
    multiple
}

#[cfg(test)]
mod tests {
    use super::{super::SecretKey, *};

    fn signed(signers: &[u8], digest: u8) -> (Vec<Point>, Digest, Signature) {
        let keys = Vec::from_iter(signers.iter().map(|&seed| SecretKey::from_seed([seed; 32])));
        let digest = Digest([digest; 32]);
        let signature = Signature::sum(&Vec::from_iter(keys.iter().map(|key| key.sign(&digest))));
        (
            keys.iter().map(|key| key.public().decompress().unwrap()).collect(),
            digest,
            signature.unwrap(),
        )
    }

    fn claim((keys, digest, signature): &(Vec<Point>, Digest, Signature)) -> Option<Claim> {
        Claim::new(keys.iter(), *digest, signature)
    }

    /// The third bit of a compressed point is its sign.
    fn negated<const N: usize>(mut compressed: [u8; N]) -> [u8; N] {
        compressed[0] ^= 0x20;
        compressed
    }

    fn minus(signature: &Signature) -> Signature {
        let bytes = negated(signature.point().unwrap().compress());
        Signature(min_sig::Signature::uncompress(&bytes).unwrap().serialize())
    }

    /// A point of the curve whose order divides the cofactor, so that no pairing notices it.
    fn torsion() -> Signature {
        let order = hex::decode("01000000fffffffffe5bfeff02a4bd5305d8a10908d83933487d9d2953a7ed73")
            .unwrap();
        let with_x =
            |x| min_sig::Signature::uncompress(&[&[0x80][..], &[0; 46], &[x]].concat()).ok();
        let signature = (1..=255).find_map(with_x).unwrap();
        let point = Claim { signature, ..claim(&signed(&[1], 1)).unwrap() }.signature();
        let mut multiple = blst_p1::default();
        // SAFETY: the order has 32 bytes.
        unsafe { blst::blst_p1_unchecked_mult(&mut multiple, &point, order.as_ptr(), 255) };
        Signature(min_sig::Signature::from(affine(&multiple)).serialize())
    }

    #[test]
    fn every_pair_of_good_and_bad_signatures_gets_the_verdict_of_the_library_s_two_checks() {
        let error = signed(&[9], 9).2;
        let mut cases = Vec::new();
        for (signers, digest) in [([1, 2], 1), ([1, 2], 2), ([2, 3], 2)] {
            let (keys, digest, good) = signed(&signers, digest);
            // Errors that cancel out in a plain sum, one that makes it zero, and one outside the group.
            let bad = [error, minus(&error), minus(&good), torsion()];
            let bad = bad.map(|error| Signature::sum([&good, &error]).unwrap());
            cases.extend(
                bad.into_iter().chain([good]).map(|signature| (keys.clone(), digest, signature)),
            );
        }
        let verdicts =
            Vec::from_iter(cases.iter().map(|(keys, digest, sum)| sum.is_by(keys.iter(), digest)));
        assert_eq!(verdicts, [false, false, false, false, true].repeat(3));
        for (one, &is_good) in cases.iter().zip(&verdicts) {
            assert_eq!(claim(one).is_some_and(|claim| claim.holds()), is_good);
            for (other, &is_good_too) in cases.iter().zip(&verdicts) {
                let both =
                    claim(one).zip(claim(other)).is_some_and(|(one, other)| one.holds_with(&other));
                assert_eq!(both, is_good && is_good_too);
            }
        }
    }

    #[test]
    fn keys_that_add_up_to_zero_make_no_claim() {
        let (mut keys, digest, signature) = signed(&[1], 1);
        keys.push(Point(min_sig::PublicKey::uncompress(&negated(keys[0].0.compress())).unwrap()));
        assert!(claim(&(keys, digest, signature)).is_none());
    }
}
