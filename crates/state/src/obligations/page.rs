//! A fixed run of slots for obligations, and how it is hashed. It is also a chunk of a snapshot.
//!
//! Each slot has a digest of its own, and a node over four of those is a leaf of the page's tree.

use std::sync::Arc;

use tallyrun_ledger::{Owed, OwingSide};
use tallyrun_protocol::{Digest, codec};

use crate::hashing::{self, Children, Leaf};
use crate::page_tree::{LINES, PageTree};

/// So many lines are written out and hashed together, which keeps them in the nearest cache.
pub(super) const BATCH: usize = 64;

/// What is in each slot.
pub(crate) type Lines = Arc<[Option<Owed>]>;

/// Those of a page's slots.
pub(super) struct LineDigests(pub Vec<[u8; 32]>);

impl LineDigests {
    #[inline]
    pub(super) fn leaves(&self) -> &[Children] {
        self.0.as_flattened().as_chunks().0
    }
}

pub(crate) struct HashedPage {
    pub(super) lines: Lines,
    pub(super) digests: LineDigests,
    pub tree: PageTree,
}

impl HashedPage {
    pub(super) fn empty() -> Self {
        Self::new(vec![None; LINES])
    }

    fn new(lines: Vec<Option<Owed>>) -> Self {
        let digests =
            LineDigests(lines.chunks(BATCH).flat_map(|batch| hash_lines(batch.iter())).collect());
        let tree = PageTree::over(hashing::nodes(&Vec::from_iter(digests.leaves())));
        Self { lines: lines.into(), digests, tree }
    }

    /// From the canonical bytes of its lines. Only a page that has a certified root should be used.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        // An empty slot takes one byte here and many in memory, so the count comes first.
        postcard::from_bytes(bytes).ok().filter(|&count: &usize| count == LINES)?;
        codec::decode(bytes).ok().map(Self::new)
    }
}

pub(super) fn hash_lines<'a>(lines: impl Iterator<Item = &'a Option<Owed>>) -> Vec<[u8; 32]> {
    let written = Vec::from_iter(lines.map(|line| line.as_ref().map_or([0; _], write)));
    hashing::leaves(&Vec::from_iter(&written))
}

/// Every field at its full width, but a trade's own terms by their hash. It is never all zeros.
#[inline]
fn write(owed: &Owed) -> Leaf {
    let Owed { id, place, sides, assets, settle_at, remaining, trades, due_since, own, renewals } =
        owed;
    let mut written = [0; _];
    let mut length = 0;
    let mut put = |bytes: &[u8]| {
        written[length..length + bytes.len()].copy_from_slice(bytes);
        length += bytes.len();
    };
    put(&id.0);
    put(&own.as_ref().map_or(Digest::ZERO, |own| Digest::of("own-terms", own)).0);
    put(&remaining.quantity.to_le_bytes());
    put(&remaining.cash.to_le_bytes());
    let numbers =
        [place.time.0, place.height.0, settle_at.0, due_since.unwrap_or_default().0, *trades];
    put(numbers.map(u64::to_le_bytes).as_flattened());
    put([place.index, assets[0], assets[1]].map(u32::to_le_bytes).as_flattened());
    for &OwingSide { account, member, sponsor, mark, withheld } in sides {
        put([account, member, sponsor, mark.byte_with(withheld).into()]
            .map(u32::to_le_bytes)
            .as_flattened());
    }
    put(&[1 + u8::from(due_since.is_some())]);
    put(&renewals.to_le_bytes());
    written
}
