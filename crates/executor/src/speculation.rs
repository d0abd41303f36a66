//! The first run of each transaction, against the state before the block.

use std::hint::select_unpredictable;
use std::ops::Range;

use crate::{Shard, Store, Transaction, View};

/// How many transactions ahead their accounts are asked for. A burst of requests would stall the core,
/// where one at a time is served while it computes.
const AHEAD: usize = 12;

/// One thing that a transaction did to one counter.
#[derive(Clone, Copy)]
pub(crate) struct Access<K, F> {
    pub key: K,
    pub amount: u64,
    pub transaction: u32,
    pub kind: Kind<F>,
}

#[derive(Clone, Copy)]
pub(crate) enum Kind<F> {
    /// The transaction saw `amount`, and must run again if that was wrong.
    Read,
    Credit,
    /// The transaction needs `amount`, and fails like this without it.
    Debit(F),
}

impl<K, F> Access<K, F> {
    /// What the access adds to its counter, modulo 2^64.
    pub(crate) fn delta(&self) -> u64 {
        self.credit().wrapping_sub(self.debit())
    }

    /// In a shard the kinds follow one another at random, so this must not branch.
    #[inline]
    pub(crate) fn credit(&self) -> u64 {
        select_unpredictable(matches!(self.kind, Kind::Credit), self.amount, 0)
    }

    #[inline]
    pub(crate) fn debit(&self) -> u64 {
        select_unpredictable(matches!(self.kind, Kind::Debit(_)), self.amount, 0)
    }
}

/// The speculative run of some consecutive transactions.
pub(crate) struct Chunk<K, F> {
    pub range: Range<usize>,
    /// What each transaction returned, which holds if its reads were right and its needs are met.
    pub results: Vec<Result<(), F>>,
    /// In the order they were made.
    accesses: Vec<Access<K, F>>,
    /// Where each transaction's accesses start, and where the last one's end.
    transaction_starts: Vec<u32>,
    /// The accesses again, grouped so that a shard's thread reads only what is its own.
    by_shard: Vec<Access<K, F>>,
    shard_starts: Vec<u32>,
}

impl<K: Copy + Eq, F: Copy> Chunk<K, F> {
    pub(crate) fn speculate<S, T>(store: &S, transactions: &[T], range: Range<usize>) -> Self
    where
        S: Store<Key = K>,
        T: Transaction<S, Failure = F>,
    {
        let transactions = &transactions[range.clone()];
        let mut recorder = Recorder {
            store,
            accesses: Vec::with_capacity(4 * range.len()),
            transaction: 0,
            own_changes: Default::default(),
            uncounted: 0,
        };
        let mut results = Vec::with_capacity(range.len());
        let mut transaction_starts = Vec::with_capacity(range.len() + 1);
        transaction_starts.push(0);
        store.prefetch_context(transactions.iter().take(AHEAD).flat_map(T::hints));
        for (offset, transaction) in transactions.iter().enumerate() {
            if let Some(later) = transactions.get(offset + AHEAD) {
                store.prefetch_context(later.hints());
            }
            recorder.begin((range.start + offset) as u32);
            results.push(transaction.execute(&mut recorder));
            transaction_starts
                .push(u32::try_from(recorder.accesses.len()).expect("under 2^32 accesses"));
        }
        let (by_shard, shard_starts) =
            group_by_shard::<S, F>(&recorder.accesses, store.shards().len());
        Self {
            range,
            results,
            accesses: recorder.accesses,
            transaction_starts,
            by_shard,
            shard_starts,
        }
    }

    pub(crate) fn of_transaction(&self, transaction: usize) -> &[Access<K, F>] {
        let offset = transaction - self.range.start;
        &self.accesses
            [self.transaction_starts[offset] as usize..self.transaction_starts[offset + 1] as usize]
    }

    pub(crate) fn of_shard(&self, shard: usize) -> &[Access<K, F>] {
        &self.by_shard[self.shard_starts[shard] as usize..self.shard_starts[shard + 1] as usize]
    }
}

/// A counting sort. Also returns where each shard's accesses start, and where the last one's end.
fn group_by_shard<S: Store, F: Copy>(
    accesses: &[Access<S::Key, F>],
    shards: usize,
) -> (Vec<Access<S::Key, F>>, Vec<u32>) {
    let mut starts = vec![0u32; shards + 1];
    for access in accesses {
        starts[S::shard_of(access.key)] += 1;
    }
    for shard in 1..=shards {
        starts[shard] += starts[shard - 1];
    }
    let mut grouped = accesses.to_vec();
    for access in accesses.iter().rev() {
        let start = &mut starts[S::shard_of(access.key)];
        *start -= 1;
        grouped[*start as usize] = *access;
    }
    (grouped, starts)
}

struct Recorder<'a, S: Store, F> {
    store: &'a S,
    accesses: Vec<Access<S::Key, F>>,
    transaction: u32,
    /// The running transaction's net changes, brought up to date only when it reads.
    own_changes: foldhash::HashMap<S::Key, u64>,
    /// The first access that those do not include.
    uncounted: usize,
}

impl<S: Store, F> Recorder<'_, S, F> {
    fn begin(&mut self, transaction: u32) {
        self.transaction = transaction;
        self.uncounted = self.accesses.len();
        self.own_changes.clear();
    }

    #[inline]
    fn record(&mut self, key: S::Key, amount: u64, kind: Kind<F>) {
        self.accesses.push(Access { key, amount, transaction: self.transaction, kind });
    }
}

impl<S: Store, F> View<S, F> for Recorder<'_, S, F> {
    fn store(&self) -> &S {
        self.store
    }

    fn read(&mut self, key: S::Key) -> u64 {
        for access in &self.accesses[self.uncounted..] {
            let net = self.own_changes.entry(access.key).or_default();
            *net = net.wrapping_add(access.delta());
        }
        self.uncounted = self.accesses.len();
        let before_block = self.store.shards()[S::shard_of(key)].get(key);
        let value = before_block.wrapping_add(self.own_changes.get(&key).copied().unwrap_or(0));
        self.record(key, value, Kind::Read);
        value
    }

    fn read_expecting(&mut self, key: S::Key, guess: u64) -> u64 {
        self.record(key, guess, Kind::Read);
        guess
    }

    #[inline]
    fn credit(&mut self, key: S::Key, amount: u64) {
        self.record(key, amount, Kind::Credit);
    }

    #[inline]
    fn debit(&mut self, key: S::Key, amount: u64, shortfall: F) {
        self.record(key, amount, Kind::Debit(shortfall));
    }
}
