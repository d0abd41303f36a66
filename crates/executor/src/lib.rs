//! Runs an ordered list of transactions on many threads, with the result of running them one by one.
//!
//! The state is a set of unsigned counters in a [`Store`]. A [`Transaction`] is arbitrary code that
//! reads, debits and credits them through a [`View`], and takes effect wholly or not at all. It
//! declares nothing in advance.
//!
//! [`serial`] is the reference. [`Executor`] gives the same answer in four steps:
//!
//! 1. **Speculate**, in parallel: run every transaction against the state before the block, and
//!    record what it needed and what it changes.
//! 2. **Build versions**, in parallel: gather each counter's changes. A counter that can pay all its
//!    debits without any of its credits, and that nobody read, is right in every order.
//! 3. **Validate**, in order: check only the transactions that touch the other counters. An unmet
//!    need fails its transaction; a stale read runs it again, against exact values.
//! 4. **Apply**, in parallel: write each counter's last version.
//!
//! No transaction runs more than twice, because its second run sees nothing speculative.

mod cache;
mod counters;
mod frontier;
mod journal;
mod pool;
mod speculation;
mod sync;
mod team;
mod versions;

use std::hash::Hash;

pub use cache::{prefetch, prefetch_unaligned};
pub use journal::{Exact, Journal, serial};
pub use team::{Engine, Executor, Team};

/// How many items a loop asks memory for at once, before it works through them.
const STRIDE: usize = 128;

/// Counters, divided into shards that different threads can write.
pub trait Store: Sync {
    type Key: Copy + Eq + Hash + Send + Sync;
    type Shard: Shard<Self::Key>;

    fn shards(&self) -> &[Self::Shard];

    fn shards_mut(&mut self) -> &mut [Self::Shard];

    /// The position in [`Store::shards`] of the shard that holds `key`.
    fn shard_of(key: Self::Key) -> usize;

    /// A chance to warm the cache for transactions with these [hints](Transaction::hints).
    fn prefetch(&self, _hints: impl Iterator<Item = Self::Key>) {}

    /// The same for what they read through [`View::store`] alone, which is all that speculation does.
    fn prefetch_context(&self, _hints: impl Iterator<Item = Self::Key>) {}
}

/// A part of a [`Store`]. What it holds must depend on its counters' values alone, not on the order
/// or number of the updates that led to them.
pub trait Shard<K>: Send + Sync {
    fn get(&self, key: K) -> u64;

    fn update(&mut self, key: K, change: impl FnOnce(u64) -> u64);

    /// A chance to warm the cache for counters that are about to be used.
    fn prefetch(&self, _keys: impl Iterator<Item = K>) {}
}

pub trait Transaction<S: Store>: Sync {
    type Failure: Copy + Send + Sync;

    /// Must be a function of what `view` shows, and must tolerate any value from [`View::read`].
    /// An error undoes every debit and credit.
    fn execute(&self, view: &mut impl View<S, Self::Failure>) -> Result<(), Self::Failure>;

    /// Counters that this will probably touch. They affect speed alone, and need not even exist.
    fn hints(&self) -> impl Iterator<Item = S::Key> {
        std::iter::empty()
    }
}

/// A transaction's access to the state.
pub trait View<S: Store, F> {
    /// The store, for whatever it holds besides counters. Its counters may be out of date.
    fn store(&self) -> &S;

    /// The counter's value, which makes this transaction depend on every earlier change to it.
    fn read(&mut self, key: S::Key) -> u64;

    /// As [`View::read`], for a transaction that can tell what those before it will probably leave
    /// in the counter. Its first run is shown `guess`, and stands if the guess was right.
    fn read_expecting(&mut self, key: S::Key, _guess: u64) -> u64 {
        self.read(key)
    }

    /// Adds to the counter, modulo 2^64.
    fn credit(&mut self, key: S::Key, amount: u64);

    /// Subtracts from the counter. If it holds less, the transaction fails with `shortfall`,
    /// whatever it goes on to do or return. The caller is not told, and so cannot depend on it.
    fn debit(&mut self, key: S::Key, amount: u64, shortfall: F);
}

/// What became of a list of transactions.
#[derive(Debug, PartialEq, Eq)]
pub struct Report<F> {
    pub results: Vec<Result<(), F>>,
    /// How many transactions ran a second time.
    pub reruns: usize,
}
