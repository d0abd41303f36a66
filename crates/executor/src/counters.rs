//! The counters of one shard that a block touches, with the sums of their changes.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::RandomState;

use crate::speculation::{Access, Kind};

/// No version, or no counter. It is above every position.
pub(crate) const NONE: u32 = u32::MAX;

pub(crate) struct Counter<K> {
    pub key: K,
    /// Its last version.
    pub latest: u32,
    /// It was read, or one of its sums has overflowed.
    pub is_ordered: bool,
    /// Modulo 2^64, as are the credits.
    pub debits: u64,
    pub credits: u64,
}

impl<K> Counter<K> {
    #[inline]
    pub(crate) fn add<F>(&mut self, access: &Access<K, F>) {
        let (debits, debits_wrap) = self.debits.overflowing_add(access.debit());
        let (credits, credits_wrap) = self.credits.overflowing_add(access.credit());
        self.debits = debits;
        self.credits = credits;
        self.is_ordered |= debits_wrap | credits_wrap | matches!(access.kind, Kind::Read);
    }

    /// Whether some transaction's result could depend on which others take effect.
    pub(crate) fn is_doubtful(&self, before_block: u64) -> bool {
        let may_wrap = before_block.checked_add(self.credits).is_none();
        self.is_ordered || self.debits > before_block || may_wrap
    }
}

/// Whether a key is new cannot be predicted, and a map would branch on it.
pub(crate) struct Counters<K> {
    /// In the order of their first accesses.
    pub list: Vec<Counter<K>>,
    /// Into `list`, by open addressing. At least half are [`NONE`].
    positions: Vec<u32>,
    /// Secret, because senders choose the keys. It affects speed alone.
    hasher: RandomState,
}

impl<K: Copy + Eq + Hash> Counters<K> {
    /// At `most` so many may be opened.
    pub(crate) fn with_capacity(most: usize) -> Self {
        let positions = vec![NONE; (2 * most).next_power_of_two()];
        Self { list: Vec::with_capacity(most), positions, hasher: RandomState::default() }
    }

    /// The position of the key's counter, which is added if there is none.
    #[inline]
    pub(crate) fn open(&mut self, key: K) -> u32 {
        // A free place leads to this new counter, which is taken back if the search ends at another.
        let new = self.list.len() as u32;
        self.list.push(Counter { key, latest: NONE, is_ordered: false, debits: 0, credits: 0 });
        let mask = self.positions.len() - 1;
        let mut place = self.hasher.hash_one(key) as usize & mask;
        loop {
            let position = self.positions[place].min(new);
            if self.list[position as usize].key == key {
                self.positions[place] = position;
                self.list.truncate(new as usize + usize::from(position == new));
                return position;
            }
            place = (place + 1) & mask;
        }
    }

    pub(crate) fn position(&self, key: K) -> Option<usize> {
        let mask = self.positions.len() - 1;
        let first = self.hasher.hash_one(key) as usize & mask;
        let run = (first..).map(|place| self.positions[place & mask]).take_while(|&at| at != NONE);
        run.map(|at| at as usize).find(|&at| self.list[at].key == key)
    }
}
