//! BLAKE3 of many short inputs at once, one to each SIMD lane.
//!
//! `blake3` does this for the chunks of one long input, in a module that is public but not
//! documented. An input of one chunk differs only in its flags. The test below pins the equivalence.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};
use tallyrun_protocol::{Digest, merkle};

use crate::memory::prefetch;

/// Four records.
pub(crate) type Leaf = [u8; 256];
/// Four digests.
pub(crate) type Children = [u8; 128];

pub(crate) const LANES: usize = 16;

// From the BLAKE3 specification.
const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

pub(crate) fn leaves(inputs: &[&Leaf]) -> Vec<[u8; 32]> {
    hash_each(inputs, leaves_into)
}

pub(crate) fn nodes(inputs: &[&Children]) -> Vec<[u8; 32]> {
    hash_each(inputs, nodes_into)
}

/// For inputs that are in the cache, or on their way.
#[inline]
pub(crate) fn leaves_into(inputs: &[&Leaf], digests: &mut [[u8; 32]]) {
    hash_into(inputs, &IV, 0, digests);
}

#[inline]
pub(crate) fn nodes_into(inputs: &[&Children], digests: &mut [[u8; 32]]) {
    hash_into(inputs, &words_from_le_bytes_32(merkle::NODE_KEY), KEYED_HASH, digests);
}

/// The next level up in a [`merkle::Tree`].
pub(crate) fn parents(level: &[Digest]) -> Vec<Digest> {
    let mut padded: Vec<_> = level.iter().map(|digest| digest.0).collect();
    padded.resize(level.len().next_multiple_of(merkle::ARITY), Digest::ZERO.0);
    let inputs: Vec<_> = padded.as_flattened().as_chunks().0.iter().collect();
    nodes(&inputs).into_iter().map(Digest).collect()
}

fn hash_each<const N: usize>(
    inputs: &[&[u8; N]],
    hash: impl Fn(&[&[u8; N]], &mut [[u8; 32]]),
) -> Vec<[u8; 32]> {
    let mut digests = vec![[0; 32]; inputs.len()];
    let mut ahead = inputs.iter();
    ahead.by_ref().take(LANES).for_each(|input| prefetch(*input));
    for (batch, out) in inputs.chunks(LANES).zip(digests.chunks_mut(LANES)) {
        ahead.by_ref().take(LANES).for_each(|input| prefetch(*input));
        hash(batch, out);
    }
    digests
}

#[inline]
fn hash_into<const N: usize>(
    inputs: &[&[u8; N]],
    key: &[u32; 8],
    mode: u8,
    digests: &mut [[u8; 32]],
) {
    let platform = Platform::detect();
    let out = digests[..inputs.len()].as_flattened_mut();
    platform.hash_many(
        inputs,
        key,
        0,
        IncrementCounter::No,
        mode,
        CHUNK_START,
        CHUNK_END | ROOT,
        out,
    );
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::record;

    use super::*;

    #[test]
    fn batches_of_every_size_hash_as_single_inputs_do() {
        for count in 0..70 {
            let inputs: Vec<Leaf> =
                (0..count).map(|n| std::array::from_fn(|at| n ^ at as u8)).collect();
            let singly: Vec<_> = inputs.iter().map(|leaf| record::hash(leaf)).collect();
            let batched = leaves(&inputs.iter().collect::<Vec<_>>());
            assert_eq!(batched.into_iter().map(Digest).collect::<Vec<_>>(), singly);
            assert_eq!(parents(&singly), singly.chunks(4).map(merkle::node).collect::<Vec<_>>());
        }
    }
}
