//! The multi-version memory (the paper's Algorithm 2).

use std::collections::BTreeMap;
use std::hash::Hash;

use dashmap::DashMap;
use foldhash::quality::RandomState;
use parking_lot::Mutex;
use tallyrun_executor::Team;

use crate::scheduler::Version;

/// Each key that was read, and whose write was seen there, if anybody's.
pub type Reads<K> = Vec<(K, Option<Version>)>;

pub enum Found {
    Nothing,
    Value(Version, u64),
    /// This aborted transaction will probably write here again.
    Estimate(usize),
}

#[derive(Clone, Copy)]
enum Entry {
    Written { incarnation: u32, value: u64 },
    Estimate,
}

struct Incarnation<K> {
    reads: Reads<K>,
    writes: Vec<(K, u64)>,
}

pub struct Memory<K> {
    data: DashMap<K, BTreeMap<usize, Entry>, RandomState>,
    last: Vec<Mutex<Option<Incarnation<K>>>>,
}

impl<K: Copy + Eq + Hash + Send + Sync> Memory<K> {
    pub fn new(transactions: usize) -> Self {
        let data = DashMap::with_capacity_and_hasher(4 * transactions, RandomState::default());
        Self { data, last: (0..transactions).map(|_| Mutex::new(None)).collect() }
    }

    pub fn read(&self, key: K, reader: usize) -> Found {
        let Some(versions) = self.data.get(&key) else { return Found::Nothing };
        match versions.range(..reader).next_back() {
            None => Found::Nothing,
            Some((&writer, Entry::Estimate)) => Found::Estimate(writer),
            Some((&transaction, &Entry::Written { incarnation, value })) => {
                Found::Value(Version { transaction, incarnation }, value)
            }
        }
    }

    /// Returns whether a key was written that the last incarnation did not write, and whether there
    /// was a last incarnation.
    pub fn record(&self, version: Version, reads: Reads<K>, writes: Vec<(K, u64)>) -> (bool, bool) {
        let Version { transaction, incarnation } = version;
        let mut wrote_new_key = false;
        for &(key, value) in &writes {
            let entry = Entry::Written { incarnation, value };
            wrote_new_key |= self.data.entry(key).or_default().insert(transaction, entry).is_none();
        }
        let mut last = self.last[transaction].lock();
        for (key, _) in last.iter().flat_map(|last| &last.writes) {
            if !writes.iter().any(|(written, _)| written == key) {
                self.data.get_mut(key).expect("it was written").remove(&transaction);
            }
        }
        (wrote_new_key, last.replace(Incarnation { reads, writes }).is_some())
    }

    pub fn reads_still_hold(&self, reader: usize) -> bool {
        let last = self.last[reader].lock();
        last.iter().flat_map(|last| &last.reads).all(|&(key, seen)| match self.read(key, reader) {
            Found::Nothing => seen.is_none(),
            Found::Value(version, _) => seen == Some(version),
            Found::Estimate(_) => false,
        })
    }

    pub fn known_blocker(&self, reader: usize) -> Option<usize> {
        self.last[reader].lock().as_ref()?.reads.iter().find_map(|&(key, _)| {
            match self.read(key, reader) {
                Found::Estimate(blocker) => Some(blocker),
                _ => None,
            }
        })
    }

    pub fn turn_into_estimates(&self, writer: usize) {
        for (key, _) in self.last[writer].lock().iter().flat_map(|last| &last.writes) {
            self.data.get_mut(key).expect("it was written").insert(writer, Entry::Estimate);
        }
    }

    /// Takes out each key's last value, and frees the rest, on all threads.
    pub fn into_last_values(self, team: Team<'_>) -> Vec<(K, u64)> {
        let pieces = team.map(self.last.chunks(256).enumerate(), |(piece, transactions)| {
            let mut values = Vec::new();
            for (writer, last) in (256 * piece..).zip(transactions) {
                for (key, value) in last.lock().take().into_iter().flat_map(|last| last.writes) {
                    let is_last = |_: &K, versions: &BTreeMap<_, _>| {
                        versions.keys().next_back() == Some(&writer)
                    };
                    values.extend(self.data.remove_if(&key, is_last).map(|_| (key, value)));
                }
            }
            values
        });
        pieces.concat()
    }
}
