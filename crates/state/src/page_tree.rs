//! The Merkle tree over a page of slots, each of which is hashed as a line of 64 bytes.

use tallyrun_protocol::Digest;
use tallyrun_protocol::merkle::ARITY;

use crate::hashing::{self, Leaf};

/// A page's number times [`LINES`], plus the number of a line there.
pub(crate) type Slot = u32;

pub(crate) const LINE_BYTES: usize = 64;
pub(crate) const PER_LEAF: usize = size_of::<Leaf>() / LINE_BYTES;
pub(crate) const LINES: usize = LEAVES * PER_LEAF;
/// Levels of the tree above the leaves.
const HEIGHT: usize = 4;
const LEAVES: usize = ARITY.pow(HEIGHT as u32);

/// The number of the slot's page, and of its line there.
#[inline]
pub(crate) fn place_of(slot: Slot) -> (usize, usize) {
    (slot as usize / LINES, slot as usize % LINES)
}

#[inline]
pub(crate) fn slot_at(page: usize, line: usize) -> Slot {
    Slot::try_from(page * LINES + line).expect("2^32 slots fit no memory")
}

/// The digests of each level, from the leaves' to the root.
#[derive(Clone)]
pub(crate) struct PageTree([Vec<[u8; 32]>; HEIGHT + 1]);

impl PageTree {
    /// Over all of a page's leaves.
    pub(crate) fn new(leaves: &[Leaf]) -> Self {
        Self::over(hashing::leaves(&Vec::from_iter(leaves)))
    }

    /// The same, given their digests.
    pub(crate) fn over(leaves: Vec<[u8; 32]>) -> Self {
        assert_eq!(leaves.len(), LEAVES);
        let mut levels: [Vec<[u8; 32]>; HEIGHT + 1] = Default::default();
        levels[0] = leaves;
        for level in 1..=HEIGHT {
            let children = levels[level - 1].as_flattened().as_chunks().0;
            levels[level] = hashing::nodes(&Vec::from_iter(children));
        }
        Self(levels)
    }

    pub(crate) fn root(&self) -> Digest {
        Digest(self.0[HEIGHT][0])
    }

    /// The other children at each level, from this leaf up.
    pub(crate) fn siblings(&self, leaf: usize) -> impl Iterator<Item = [Digest; ARITY - 1]> {
        self.0[..HEIGHT].iter().zip(0..).map(move |(level, depth)| {
            let at = leaf / ARITY.pow(depth);
            let first = at - at % ARITY;
            std::array::from_fn(|nth| Digest(level[first + nth + usize::from(first + nth >= at)]))
        })
    }

    /// Brings the trees up to date with the slots that have changed, of which those beyond the last page
    /// are ignored. `hash` gives the digests of leaves, each named by its page and its number there. All
    /// pages share the batches of hashes.
    pub(crate) fn update(
        trees: &mut [Self],
        mut changed: Vec<Slot>,
        hash: impl FnOnce(&[(usize, usize)]) -> Vec<[u8; 32]>,
    ) {
        changed.sort_unstable();
        let places = changed.into_iter().map(place_of).filter(|&(page, _)| page < trees.len());
        let mut stale = Vec::from_iter(places.map(|(page, line)| (page, line / PER_LEAF)));
        stale.dedup();
        let mut digests = hash(&stale);
        for level in 0..=HEIGHT {
            for ((page, index), digest) in stale.iter_mut().zip(&digests) {
                trees[*page].0[level][*index] = *digest;
                *index /= ARITY;
            }
            if level < HEIGHT {
                stale.dedup();
                digests = hashing::nodes(&Vec::from_iter(stale.iter().map(|&(page, index)| {
                    &trees[page].0[level].as_flattened().as_chunks().0[index]
                })));
            }
        }
    }
}
