//! Slots by the hash of a key, in arrays whose places can be asked for ahead.
//!
//! A search in a large table waits for memory, and `hashbrown` has no way to ask for that early.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use tallyrun_protocol::Digest;

use crate::free_slots::bits_of;
use crate::memory::prefetch;
use crate::page_tree::Slot;

/// An array grows all at once, so there are several. They fill equally fast, so each has [sizes](Array::buckets_at)
/// of its own, and no block has to wait for more than one of them.
const ARRAYS: usize = 16;
const PER_BUCKET: usize = 7;

/// A key can have several slots. Only part of its hash is kept, so the caller must look into each.
pub(crate) struct SlotTable {
    arrays: [Array; ARRAYS],
    /// Secret, because members choose the keys. It affects speed alone.
    hasher: RandomState,
}

/// An entry is in the first bucket from its hash's on that had room for it.
struct Array {
    buckets: Vec<Bucket>,
    len: usize,
    /// Its place among the arrays.
    number: usize,
    /// How often it has been doubled.
    level: u32,
}

/// One line of the cache, which is searched without a branch.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    /// Zero is a free place. The last is never used, and makes them a whole vector.
    hashes: [u32; PER_BUCKET + 1],
    slots: [Slot; PER_BUCKET],
    /// How many entries found it full, and went on.
    passed: u32,
}

impl Bucket {
    /// A bit for each place that has this hash.
    #[inline]
    fn places_of(&self, hash: u32) -> u64 {
        let mut bits = 0;
        for (place, &held) in self.hashes.iter().enumerate() {
            bits |= u32::from(held == hash) << place;
        }
        u64::from(bits) % (1 << PER_BUCKET)
    }
}

impl Default for SlotTable {
    fn default() -> Self {
        let array = |number| Array { buckets: vec![Bucket::default()], len: 0, number, level: 0 };
        Self { arrays: std::array::from_fn(array), hasher: RandomState::default() }
    }
}

impl SlotTable {
    /// The key's array, and its hash there.
    #[inline]
    fn address(&self, key: &Digest) -> (usize, u32) {
        let hash = self.hasher.hash_one(key.short());
        ((hash >> 32) as usize % ARRAYS, (hash as u32).max(1))
    }

    #[inline]
    pub(crate) fn prefetch(&self, key: &Digest) {
        let (array, hash) = self.address(key);
        let array = &self.arrays[array];
        let home = array.home_of(hash);
        // A search goes on to the next bucket too often to wait for that.
        prefetch(&array.buckets[home]);
        prefetch(&array.buckets[array.after(home)]);
    }

    /// All of the key's slots, and perhaps others.
    #[inline]
    pub(crate) fn slots(&self, key: &Digest) -> impl Iterator<Item = Slot> + use<'_> {
        let (array, hash) = self.address(key);
        let array = &self.arrays[array];
        let (mut at, mut steps) = (array.home_of(hash), 1);
        let mut bucket = &array.buckets[at];
        let mut places = bits_of(bucket.places_of(hash));
        std::iter::from_fn(move || {
            loop {
                if let Some(place) = places.next() {
                    return Some(bucket.slots[place]);
                }
                if bucket.passed == 0 || steps == array.buckets.len() {
                    return None;
                }
                at = array.after(at);
                bucket = &array.buckets[at];
                places = bits_of(bucket.places_of(hash));
                steps += 1;
            }
        })
    }

    #[inline]
    pub(crate) fn insert(&mut self, key: &Digest, slot: Slot) {
        let (array, hash) = self.address(key);
        let array = &mut self.arrays[array];
        array.len += 1;
        if 4 * array.len > 3 * PER_BUCKET * array.buckets.len() {
            array.resize(array.level + 1);
        }
        array.place(hash, slot);
    }

    /// It must be there.
    #[inline]
    pub(crate) fn remove(&mut self, key: &Digest, slot: Slot) {
        let (array, hash) = self.address(key);
        let array = &mut self.arrays[array];
        array.remove(hash, slot);
        array.len -= 1;
        if array.len + 1 < array.buckets.len() {
            array.resize(array.level - 1);
        }
    }
}

impl Array {
    /// The bucket that an entry with this hash tries first.
    #[inline]
    fn home_of(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.buckets.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.buckets.len() { 0 } else { bucket + 1 }
    }

    /// The arrays' sizes are spread evenly from one power of two to the next.
    fn buckets_at(&self, level: u32) -> usize {
        ((ARRAYS + self.number) << level) / ARRAYS
    }

    fn resize(&mut self, level: u32) {
        self.level = level;
        let buckets = vec![Bucket::default(); self.buckets_at(level)];
        for old in std::mem::replace(&mut self.buckets, buckets) {
            let entries = old.hashes.into_iter().zip(old.slots).filter(|&(hash, _)| hash != 0);
            entries.for_each(|(hash, slot)| self.place(hash, slot));
        }
    }

    /// An array is never full.
    #[inline]
    fn place(&mut self, hash: u32, slot: Slot) {
        let mut at = self.home_of(hash);
        loop {
            let bucket = &mut self.buckets[at];
            if let Some(free) = bits_of(bucket.places_of(0)).next() {
                (bucket.hashes[free], bucket.slots[free]) = (hash, slot);
                return;
            }
            bucket.passed += 1;
            at = self.after(at);
        }
    }

    #[inline]
    fn remove(&mut self, hash: u32, slot: Slot) {
        let mut at = self.home_of(hash);
        loop {
            let bucket = &mut self.buckets[at];
            if let Some(own) = bits_of(bucket.places_of(hash)).find(|&at| bucket.slots[at] == slot)
            {
                bucket.hashes[own] = 0;
                return;
            }
            bucket.passed = bucket.passed.checked_sub(1).expect("it was inserted");
            at = self.after(at);
        }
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
        assert!(table.arrays.iter().all(|array| array.buckets.len() <= 2 && array.len == 0));
    }

    #[test]
    fn a_table_grows_by_small_steps() {
        let mut table = SlotTable::default();
        let buckets = |table: &SlotTable| -> usize {
            table.arrays.iter().map(|array| array.buckets.len()).sum()
        };
        let mut slots = 0..;
        let mut insert = |table: &mut SlotTable, count| {
            (&mut slots).take(count).for_each(|it| table.insert(&Digest::of("key", &it), it));
        };
        insert(&mut table, 150_000);
        for _ in 0..20 {
            let before = buckets(&table);
            insert(&mut table, 10_000);
            assert!(4 * buckets(&table) < 5 * before, "{before} became {}", buckets(&table));
        }
    }
}
