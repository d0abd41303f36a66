//! A fixed run of slots for instructions with its Merkle tree. It is also a chunk of a snapshot.

use std::sync::Arc;

use tallyrun_ledger::Kept;
use tallyrun_protocol::merkle::ARITY;
use tallyrun_protocol::{Digest, codec};

use crate::hashing::{self, Leaf};

/// Levels of the tree above the leaves.
const HEIGHT: usize = 4;
const LEAVES: usize = ARITY.pow(HEIGHT as u32);
const LINE_BYTES: usize = 64;
const PER_LEAF: usize = size_of::<Leaf>() / LINE_BYTES;
pub(super) const LINES: usize = LEAVES * PER_LEAF;

/// What is in each slot.
pub(crate) type Lines = Arc<Vec<Option<Kept>>>;

pub(crate) struct Page {
    lines: Lines,
    /// A bit for each slot, which is set if that is free.
    free: [u64; LINES / 64],
    /// The digests of each level, from the leaves' to the root.
    levels: [Vec<[u8; 32]>; HEIGHT + 1],
    /// The leaves that must be hashed again, perhaps repeatedly.
    changed: Vec<usize>,
}

impl Page {
    pub(super) fn new() -> Self {
        Self::unhashed(vec![None; LINES])
    }

    fn unhashed(lines: Vec<Option<Kept>>) -> Self {
        let bits = |lines: &[Option<Kept>]| {
            lines.iter().rfold(0, |bits, line| bits << 1 | u64::from(line.is_none()))
        };
        Self {
            free: std::array::from_fn(|word| bits(&lines[64 * word..][..64])),
            lines: Arc::new(lines),
            levels: std::array::from_fn(|level| vec![[0; 32]; LEAVES / ARITY.pow(level as u32)]),
            changed: (0..LEAVES).collect(),
        }
    }

    /// From the canonical bytes of its lines. Only a page that has a certified root should be used.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        // An empty slot takes one byte here and many in memory, so the count comes first.
        postcard::from_bytes(bytes).ok().filter(|&count: &usize| count == LINES)?;
        let mut page = Self::unhashed(codec::decode(bytes).ok()?);
        page.rehash();
        Some(page)
    }

    #[inline]
    pub(super) fn lines(&self) -> &Lines {
        &self.lines
    }

    pub(super) fn is_empty(&self) -> bool {
        self.free.iter().all(|&word| word == u64::MAX)
    }

    pub(super) fn first_free(&self) -> Option<usize> {
        let word = self.free.iter().position(|&word| word != 0)?;
        Some(64 * word + self.free[word].trailing_zeros() as usize)
    }

    pub(super) fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub(super) fn replace(&mut self, line: usize, new: Option<Kept>) -> Option<Kept> {
        let word = &mut self.free[line / 64];
        *word = *word & !(1 << (line % 64)) | u64::from(new.is_none()) << (line % 64);
        if self.changed.last() != Some(&(line / PER_LEAF)) {
            self.changed.push(line / PER_LEAF);
        }
        std::mem::replace(&mut Arc::make_mut(&mut self.lines)[line], new)
    }

    pub(super) fn rehash(&mut self) {
        let mut stale = std::mem::take(&mut self.changed);
        stale.sort_unstable();
        for level in 0..=HEIGHT {
            stale.dedup();
            let digests = if level == 0 {
                let leaves = Vec::from_iter(stale.iter().map(|&index| self.leaf(index)));
                hashing::leaves(&Vec::from_iter(&leaves))
            } else {
                let children = self.levels[level - 1].as_flattened().as_chunks().0;
                hashing::nodes(&Vec::from_iter(stale.iter().map(|&index| &children[index])))
            };
            for (index, digest) in stale.iter_mut().zip(digests) {
                self.levels[level][*index] = digest;
                *index /= ARITY;
            }
        }
    }

    pub(crate) fn root(&self) -> Digest {
        Digest(self.levels[HEIGHT][0])
    }

    /// Each line in its canonical bytes would vary in length, and so could not be hashed in batches.
    fn leaf(&self, index: usize) -> Leaf {
        let mut leaf = [0; _];
        for (line, bytes) in self.lines[index * PER_LEAF..].iter().zip(leaf.as_chunks_mut().0) {
            line.iter().for_each(|kept| write_line(kept, bytes));
        }
        leaf
    }
}

/// Every field at its full width, but a pending instruction by its hash. No line is all zeros.
fn write_line(Kept { trade, member, due, pending }: &Kept, line: &mut [u8; LINE_BYTES]) {
    let digest = pending.as_ref().map_or(trade.0, |whole| Digest::of("pending", &(trade, whole)));
    line[..32].copy_from_slice(&digest.0);
    line[32..56]
        .copy_from_slice([member.0, due.time.0, due.height.0].map(u64::to_le_bytes).as_flattened());
    line[56..60].copy_from_slice(&due.index.to_le_bytes());
    line[60] = 1 + u8::from(pending.is_some());
}
