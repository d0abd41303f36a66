//! The entries that are still in memory.
//!
//! The execution thread adds up to a million a second, and far fewer are searched for. In a hash table each would
//! miss the cache. So they are appended to a thousand lists, whose ends stay in the cache, and a search reads one list.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use itertools::Itertools;
use tallyrun_executor::Team;
use tallyrun_protocol::Height;

use super::run::{Entry, rank};

const SHARDS: usize = 16;
const LISTS_PER_SHARD: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Table {
    /// By the first bits of their prefixes, so that several threads can add them. Each has its lists once it is used.
    shards: [Vec<Vec<Entry>>; SHARDS],
    /// Secret, because senders choose their ids.
    hasher: RandomState,
}

/// Prefixes, by their shard in a [`Table`].
pub(super) type Sharded = [Vec<u64>; SHARDS];

fn shard_of(prefix: u64) -> usize {
    (prefix >> (64 - SHARDS.ilog2())) as usize
}

pub(super) fn sharded(prefixes: impl IntoIterator<Item = u64>) -> Sharded {
    let mut shards = Sharded::default();
    prefixes.into_iter().for_each(|prefix| shards[shard_of(prefix)].push(prefix));
    shards
}

fn list_of(prefix: u64, hasher: &RandomState) -> usize {
    hasher.hash_one(prefix) as usize % LISTS_PER_SHARD
}

impl Table {
    pub(super) fn insert(&mut self, team: Team<'_>, height: Height, pieces: &[Sharded]) {
        team.map(self.shards.iter_mut().enumerate(), |(number, lists)| {
            lists.resize_with(LISTS_PER_SHARD, Vec::new);
            for &prefix in pieces.iter().flat_map(|piece| &piece[number]) {
                lists[list_of(prefix, &self.hasher)].push((prefix, height));
            }
        });
    }

    pub(super) fn heights(&self, prefix: u64) -> impl Iterator<Item = Height> {
        let list = self.shards[shard_of(prefix)].get(list_of(prefix, &self.hasher));
        let alike = list.into_iter().flatten().filter(move |entry| entry.0 == prefix);
        alike.map(|entry| entry.1).dedup()
    }

    /// An empty one with room for a little more, since growing it would be the execution thread's work.
    pub(super) fn successor(&self) -> Self {
        let shards = self.shards.each_ref().map(|lists| {
            let room = lists.iter().map(Vec::len).sum::<usize>() / LISTS_PER_SHARD * 5 / 4;
            lists.iter().map(|_| Vec::with_capacity(room)).collect()
        });
        Self { shards, ..Self::default() }
    }

    /// Without repeats.
    pub(super) fn sorted(&self) -> impl Iterator<Item = Entry> {
        self.shards.iter().flat_map(|lists| {
            let mut entries = lists.concat();
            entries.sort_unstable_by_key(|&entry| rank(entry));
            entries.dedup();
            entries
        })
    }
}
