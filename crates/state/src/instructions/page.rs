//! A fixed run of slots for instructions with its Merkle tree. It is also a chunk of a snapshot.

use std::sync::Arc;

use tallyrun_ledger::Kept;
use tallyrun_protocol::merkle::ARITY;
use tallyrun_protocol::{Digest, codec};

use crate::hashing::{self, Leaf};

/// Levels of the tree above the leaves.
const HEIGHT: usize = 5;
const LEAVES: usize = ARITY.pow(HEIGHT as u32);
const LINE_BYTES: usize = 128;
const PER_LEAF: usize = size_of::<Leaf>() / LINE_BYTES;
pub(super) const LINES: usize = LEAVES * PER_LEAF;

/// What is in each slot.
pub(crate) type Lines = Arc<Vec<Option<Kept>>>;

pub(crate) struct Page {
    lines: Lines,
    in_use: usize,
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
        Self {
            in_use: lines.iter().flatten().count(),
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
        self.in_use == 0
    }

    pub(super) fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub(super) fn replace(&mut self, line: usize, new: Option<Kept>) -> Option<Kept> {
        let old = std::mem::replace(&mut Arc::make_mut(&mut self.lines)[line], new);
        self.in_use = self.in_use + usize::from(new.is_some()) - usize::from(old.is_some());
        self.changed.push(line / PER_LEAF);
        old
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

/// Every field at its full width. A trade id has a character and no zero, so no line is all zeros.
fn write_line(
    &Kept { instruction, height, index, is_pending }: &Kept,
    line: &mut [u8; LINE_BYTES],
) {
    let tallyrun_protocol::Instruction {
        member,
        side,
        account,
        counterparty,
        asset,
        quantity,
        cash,
        trade,
        valid_until,
        hold,
    } = instruction;
    let numbers =
        [member.0, account.0, counterparty.0, asset.0, quantity, cash, valid_until.0, height.0];
    line[..64].copy_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
    line[64..68].copy_from_slice(&index.to_le_bytes());
    line[68..71].copy_from_slice(&[side as u8, hold.into(), is_pending.into()]);
    line[71..][..trade.as_bytes().len()].copy_from_slice(trade.as_bytes());
}
