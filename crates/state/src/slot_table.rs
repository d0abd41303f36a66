//! Slots by the hash of a key, in arrays whose places can be asked for ahead.
//!
//! A search in a large table waits for memory, and `hashbrown` has no way to ask for that early.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use tallyrun_protocol::Digest;

use crate::memory::prefetch;
use crate::page_tree::Slot;

/// An array grows all at once, so there are several, and none is large enough to hold up a block.
const ARRAYS: usize = 16;
const LEAST_PLACES: usize = 16;

/// A key can have several slots. Only part of its hash is kept, so the caller must look into each.
#[derive(Default)]
pub(crate) struct SlotTable {
    arrays: [Array; ARRAYS],
    /// Secret, because members choose the keys. It affects speed alone.
    hasher: RandomState,
}

/// Open addressing. An entry is 32 bits of the hash and then the slot plus one. Zero is a free place.
struct Array {
    entries: Vec<u64>,
    len: usize,
}

impl Default for Array {
    fn default() -> Self {
        Self { entries: vec![0; LEAST_PLACES], len: 0 }
    }
}

fn entry(hash: u32, slot: Slot) -> u64 {
    u64::from(hash) << 32 | (u64::from(slot) + 1)
}

fn hash_in(entry: u64) -> u32 {
    (entry >> 32) as u32
}

impl SlotTable {
    /// The key's array, and its hash there.
    #[inline]
    fn address(&self, key: &Digest) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % ARRAYS, hash as u32)
    }

    #[inline]
    pub(crate) fn prefetch(&self, key: &Digest) {
        let (array, hash) = self.address(key);
        let array = &self.arrays[array];
        prefetch(&array.entries[hash as usize & array.mask()]);
    }

    /// All of the key's slots, and perhaps others.
    #[inline]
    pub(crate) fn slots(&self, key: &Digest) -> impl Iterator<Item = Slot> + use<'_> {
        let (array, hash) = self.address(key);
        let array = &self.arrays[array];
        let used = array.run(hash).map(|at| array.entries[at]).take_while(|&entry| entry != 0);
        used.filter(move |&entry| hash_in(entry) == hash).map(|entry| entry as u32 - 1)
    }

    #[inline]
    pub(crate) fn insert(&mut self, key: &Digest, slot: Slot) {
        let (array, hash) = self.address(key);
        let array = &mut self.arrays[array];
        array.len += 1;
        if 3 * array.len > 2 * array.entries.len() {
            array.resize(2 * array.entries.len());
        }
        array.place(entry(hash, slot));
    }

    /// It must be there.
    #[inline]
    pub(crate) fn remove(&mut self, key: &Digest, slot: Slot) {
        let (array, hash) = self.address(key);
        let array = &mut self.arrays[array];
        array.remove(entry(hash, slot));
        array.len -= 1;
        if 8 * array.len + LEAST_PLACES < array.entries.len() {
            array.resize(array.entries.len() / 2);
        }
    }
}

impl Array {
    #[inline]
    fn mask(&self) -> usize {
        self.entries.len() - 1
    }

    /// The places in which an entry with this hash is looked for.
    #[inline]
    fn run(&self, hash: u32) -> impl Iterator<Item = usize> + use<> {
        let mask = self.mask();
        (0..mask + 1).map(move |step| (hash as usize + step) & mask)
    }

    fn resize(&mut self, places: usize) {
        let old = std::mem::replace(&mut self.entries, vec![0; places]);
        old.into_iter().filter(|&entry| entry != 0).for_each(|entry| self.place(entry));
    }

    #[inline]
    fn place(&mut self, entry: u64) {
        let free = self.run(hash_in(entry)).find(|&at| self.entries[at] == 0);
        self.entries[free.expect("an array is never full")] = entry;
    }

    /// Later entries of the run move up, so that no search ends at the hole.
    #[inline]
    fn remove(&mut self, entry: u64) {
        let mask = self.mask();
        let found = self.run(hash_in(entry)).find(|&at| self.entries[at] == entry);
        let mut hole = found.expect("it was inserted");
        let mut at = (hole + 1) & mask;
        while self.entries[at] != 0 {
            let home = hash_in(self.entries[at]) as usize;
            if at.wrapping_sub(home) & mask >= at.wrapping_sub(hole) & mask {
                self.entries[hole] = self.entries[at];
                hole = at;
            }
            at = (at + 1) & mask;
        }
        self.entries[hole] = 0;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_slot_is_found_while_the_table_grows_and_shrinks_again() {
        let (mut table, mut dice) = (SlotTable::default(), ChaCha8Rng::seed_from_u64(0));
        let keys = Vec::from_iter((0..6_000).map(|slot| Digest::of("key", &(slot / 2))));
        let mut is_in = vec![false; keys.len()];
        for percent in [90, 50, 95, 5, 0] {
            for (slot, key) in (0..).zip(&keys) {
                let wanted = dice.random_ratio(percent, 100);
                match (std::mem::replace(&mut is_in[slot as usize], wanted), wanted) {
                    (false, true) => table.insert(key, slot),
                    (true, false) => table.remove(key, slot),
                    _ => {}
                }
            }
            for (slot, key) in (0..).zip(&keys) {
                assert_eq!(table.slots(key).any(|found| found == slot), is_in[slot as usize]);
            }
        }
        assert!(table.arrays.iter().all(|array| array.entries.len() == LEAST_PLACES));
    }
}
