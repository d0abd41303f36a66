//! The multi-version state of one shard.
//!
//! A version is a transaction's change to a counter, not the value it left. A counter's value at any
//! point in the block is its value before the block plus the earlier versions whose transactions
//! succeeded, so a transaction that fails invalidates nothing after it.

use std::hash::Hash;

use foldhash::{HashMap, HashMapExt};

use crate::speculation::{Chunk, Kind};
use crate::{STRIDE, Shard};

#[derive(Clone, Copy)]
pub(crate) struct Version {
    pub transaction: u32,
    pub delta: u64,
    /// The counter's version before this one, or [`NONE`].
    previous: u32,
}

const NONE: u32 = u32::MAX;

struct Counter<K> {
    key: K,
    latest: u32,
    was_read: bool,
    debits: u128,
    credits: u128,
}

impl<K> Counter<K> {
    /// Whether some transaction's result could depend on which others take effect.
    fn is_doubtful(&self, before_block: u64) -> bool {
        let may_wrap = u128::from(before_block) + self.credits > u128::from(u64::MAX);
        self.was_read || self.debits > u128::from(before_block) || may_wrap
    }
}

pub(crate) struct Versions<K> {
    positions: HashMap<K, u32>,
    counters: Vec<Counter<K>>,
    versions: Vec<Version>,
    /// The counters on which order matters, with their values before the block.
    pub doubtful: Vec<(K, u64)>,
    /// The transactions that touch those counters.
    pub suspects: Vec<u32>,
}

impl<K: Copy + Eq + Hash> Versions<K> {
    pub(crate) fn build<F: Copy>(
        shard: &impl Shard<K>,
        index: usize,
        chunks: &[Chunk<K, F>],
    ) -> Self {
        // Copied in one pass, so that the misses on what other threads wrote overlap.
        let accesses =
            chunks.iter().map(|chunk| chunk.of_shard(index)).collect::<Vec<_>>().concat();
        assert!(accesses.len() < NONE as usize);
        let mut positions = HashMap::with_capacity(accesses.len());
        let mut counters = Vec::with_capacity(accesses.len());
        let mut versions = Vec::with_capacity(accesses.len());
        for access in &accesses {
            let position = *positions.entry(access.key).or_insert_with(|| {
                counters.push(Counter {
                    key: access.key,
                    latest: NONE,
                    was_read: false,
                    debits: 0,
                    credits: 0,
                });
                counters.len() as u32 - 1
            });
            let counter = &mut counters[position as usize];
            match access.kind {
                Kind::Read => counter.was_read = true,
                Kind::Credit => counter.credits += u128::from(access.amount),
                Kind::Debit(_) => counter.debits += u128::from(access.amount),
            }
            versions.push(Version {
                transaction: access.transaction,
                delta: access.delta(),
                previous: counter.latest,
            });
            counter.latest = versions.len() as u32 - 1;
        }

        let (mut doubtful, mut suspects) = (Vec::new(), Vec::new());
        let needed: Vec<_> =
            counters.iter().filter(|counter| counter.was_read || counter.debits > 0).collect();
        for stride in needed.chunks(STRIDE) {
            shard.prefetch(stride.iter().map(|counter| counter.key));
            for counter in stride {
                let before = shard.get(counter.key);
                if counter.is_doubtful(before) {
                    doubtful.push((counter.key, before));
                    suspects.extend(
                        chain(&versions, counter.latest).map(|version| version.transaction),
                    );
                }
            }
        }
        Self { positions, counters, versions, doubtful, suspects }
    }

    /// The counter's versions, latest first.
    pub(crate) fn of(&self, key: K) -> impl Iterator<Item = Version> {
        chain(
            &self.versions,
            self.positions.get(&key).map_or(NONE, |&at| self.counters[at as usize].latest),
        )
    }

    /// Writes the block's effects. `tracked` has the last values of the counters that the frontier
    /// followed, which replace their versions.
    pub(crate) fn apply<F>(
        self,
        shard: &mut impl Shard<K>,
        results: &[Result<(), F>],
        tracked: &[(K, u64)],
    ) {
        let mut counters = self.counters;
        for &(key, value) in tracked {
            shard.update(key, |_| value);
            if let Some(&position) = self.positions.get(&key) {
                counters[position as usize].latest = NONE;
            }
        }
        for (position, counter) in counters.iter().enumerate() {
            if position.is_multiple_of(STRIDE) {
                shard.prefetch(counters[position..].iter().take(STRIDE).map(|counter| counter.key));
            }
            let net = chain(&self.versions, counter.latest)
                .filter(|version| results[version.transaction as usize].is_ok())
                .fold(0, |net: u64, version| net.wrapping_add(version.delta));
            if net != 0 {
                shard.update(counter.key, |value| value.wrapping_add(net));
            }
        }
    }
}

fn chain(versions: &[Version], latest: u32) -> impl Iterator<Item = Version> {
    let at = |position: u32| versions.get(position as usize).copied();
    std::iter::successors(at(latest), move |version| at(version.previous))
}
