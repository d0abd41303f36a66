//! Which slots of a list of pages are free.

use crate::page_tree::{LINES, Slot, slot_at};

const WORDS_PER_PAGE: usize = LINES / 64;

#[derive(Default)]
pub(crate) struct FreeSlots {
    /// A bit for each slot, which is set if that is in use. All slots beyond are free.
    used: Vec<u64>,
    /// How many of the first words are full.
    full: usize,
}

impl FreeSlots {
    /// The lowest first, without end.
    #[inline]
    pub(crate) fn iter(&self) -> impl Iterator<Item = Slot> {
        (self.full..).flat_map(|at| {
            let word = self.used.get(at).copied().unwrap_or(0);
            bits_of(!word).map(move |bit| slot_at(0, 64 * at + bit))
        })
    }

    #[inline]
    pub(crate) fn lowest(&self) -> Slot {
        let word = self.used.get(self.full).copied().unwrap_or(0);
        slot_at(0, 64 * self.full + word.trailing_ones() as usize)
    }

    #[inline]
    pub(crate) fn occupy(&mut self, slot: Slot) {
        let at = slot as usize / 64;
        if at >= self.used.len() {
            self.used.resize(at + 1, 0);
        }
        self.used[at] |= 1 << (slot % 64);
        while self.used.get(self.full) == Some(&u64::MAX) {
            self.full += 1;
        }
    }

    #[inline]
    pub(crate) fn release(&mut self, slot: Slot) {
        let at = slot as usize / 64;
        self.used[at] &= !(1 << (slot % 64));
        self.full = self.full.min(at);
        while self.used.pop_if(|last| *last == 0).is_some() {}
    }

    /// Up to the last one that is not empty.
    pub(crate) fn pages_in_use(&self) -> usize {
        self.used.len().div_ceil(WORDS_PER_PAGE)
    }
}

/// The positions of the bits that are set, the lowest first.
#[inline]
pub(crate) fn bits_of(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (word != 0).then_some(word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(lowest)
    })
}
