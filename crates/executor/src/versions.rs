//! The multi-version state of one shard.
//!
//! A version is a transaction's change to a counter, not the value it left. A counter's value at any
//! point in the block is its value before the block plus the earlier versions whose transactions
//! succeeded, so a transaction that fails invalidates nothing after it.

use std::hash::Hash;

use crate::counters::{Counters, NONE};
use crate::speculation::Chunk;
use crate::{STRIDE, Shard};

#[derive(Clone, Copy)]
pub(crate) struct Version {
    pub transaction: u32,
    pub delta: u64,
    /// The counter's version before this one, or [`NONE`].
    previous: u32,
}

pub(crate) struct Versions<K> {
    counters: Counters<K>,
    versions: Vec<Version>,
    /// The position of each version's counter.
    owners: Vec<u32>,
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
        let mut counters = Counters::with_capacity(accesses.len());
        let mut versions = Vec::with_capacity(accesses.len());
        let mut owners = Vec::with_capacity(accesses.len());
        for access in &accesses {
            let position = counters.open(access.key);
            let counter = &mut counters.list[position as usize];
            counter.add(access);
            versions.push(Version {
                transaction: access.transaction,
                delta: access.delta(),
                previous: counter.latest,
            });
            owners.push(position);
            counter.latest = versions.len() as u32 - 1;
        }

        let (mut doubtful, mut suspects) = (Vec::new(), Vec::new());
        let mut needed = Vec::with_capacity(counters.list.len());
        for counter in &counters.list {
            // A filter would be mispredicted for every other one.
            let is_only_credited = !counter.is_ordered & (counter.debits == 0);
            needed.push(counter);
            needed.truncate(needed.len() - usize::from(is_only_credited));
        }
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
        Self { counters, versions, owners, doubtful, suspects }
    }

    /// The counter's versions, latest first.
    pub(crate) fn of(&self, key: K) -> impl Iterator<Item = Version> {
        chain(
            &self.versions,
            self.counters.position(key).map_or(NONE, |at| self.counters.list[at].latest),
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
        // The sums have every version in them, and most transactions succeed.
        for (version, &owner) in self.versions.iter().zip(&self.owners) {
            if results[version.transaction as usize].is_err() {
                let counter = &mut counters.list[owner as usize];
                counter.debits = counter.debits.wrapping_add(version.delta);
            }
        }
        for &(key, value) in tracked {
            shard.update(key, |_| value);
            if let Some(position) = counters.position(key) {
                let counter = &mut counters.list[position];
                counter.debits = counter.credits;
            }
        }
        for stride in counters.list.chunks(STRIDE) {
            shard.prefetch(stride.iter().map(|counter| counter.key));
            for counter in stride {
                let net = counter.credits.wrapping_sub(counter.debits);
                if net != 0 {
                    shard.update(counter.key, |value| value.wrapping_add(net));
                }
            }
        }
    }
}

fn chain(versions: &[Version], latest: u32) -> impl Iterator<Item = Version> {
    let at = |position: u32| versions.get(position as usize).copied();
    std::iter::successors(at(latest), move |version| at(version.previous))
}
