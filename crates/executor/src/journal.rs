//! Execution in place, one transaction at a time, with a record of how to undo it.

use crate::{Report, STRIDE, Shard, Store, Transaction, View};

/// The reference: runs the transactions one after another on the calling thread.
pub fn serial<S: Store, T: Transaction<S>>(
    store: &mut S,
    transactions: &[T],
) -> Report<T::Failure> {
    let mut journal = Journal::default();
    let mut results = Vec::with_capacity(transactions.len());
    for stride in transactions.chunks(STRIDE) {
        store.prefetch(stride.iter().flat_map(T::hints));
        for transaction in stride {
            let result = journal.execute(store, transaction);
            journal.close(store, result.is_ok());
            results.push(result);
        }
    }
    Report { results, reruns: 0 }
}

/// Counters whose values are exact: the store itself, or the frontier's picture of it.
pub trait Exact<S: Store> {
    fn base(&self) -> &S;

    fn change(&mut self, key: S::Key, change: impl FnOnce(u64) -> u64);
}

impl<S: Store> Exact<S> for S {
    fn base(&self) -> &S {
        self
    }

    #[inline]
    fn change(&mut self, key: S::Key, change: impl FnOnce(u64) -> u64) {
        self.shards_mut()[S::shard_of(key)].update(key, change);
    }
}

/// The values that counters had before the changes that are not yet final.
pub struct Journal<S: Store> {
    overwritten: Vec<(S::Key, u64)>,
}

impl<S: Store> Default for Journal<S> {
    fn default() -> Self {
        Self { overwritten: Vec::new() }
    }
}

impl<S: Store> Journal<S> {
    /// Runs a transaction in place. Even if it fails, its changes stand until [`Journal::close`].
    pub fn execute<T: Transaction<S>>(
        &mut self,
        counters: &mut impl Exact<S>,
        transaction: &T,
    ) -> Result<(), T::Failure> {
        let mut view = InPlace { counters, journal: self, shortfall: None };
        let result = transaction.execute(&mut view);
        view.shortfall.map_or(result, Err)
    }

    /// Keeps or undoes all changes since the last call.
    pub fn close(&mut self, counters: &mut impl Exact<S>, keep: bool) {
        if !keep {
            for &(key, value) in self.overwritten.iter().rev() {
                counters.change(key, |_| value);
            }
        }
        self.overwritten.clear();
    }

    #[inline]
    pub(crate) fn note(&mut self, key: S::Key, overwritten: u64) {
        self.overwritten.push((key, overwritten));
    }
}

struct InPlace<'a, S: Store, C, F> {
    counters: &'a mut C,
    journal: &'a mut Journal<S>,
    shortfall: Option<F>,
}

impl<S: Store, C: Exact<S>, F> View<S, F> for InPlace<'_, S, C, F> {
    fn store(&self) -> &S {
        self.counters.base()
    }

    fn read(&mut self, key: S::Key) -> u64 {
        let mut seen = 0;
        self.counters.change(key, |value| {
            seen = value;
            value
        });
        seen
    }

    #[inline]
    fn credit(&mut self, key: S::Key, amount: u64) {
        if self.shortfall.is_none() {
            self.counters.change(key, |value| {
                self.journal.note(key, value);
                value.wrapping_add(amount)
            });
        }
    }

    #[inline]
    fn debit(&mut self, key: S::Key, amount: u64, shortfall: F) {
        if self.shortfall.is_none() {
            self.counters.change(key, |value| {
                if value < amount {
                    self.shortfall = Some(shortfall);
                    return value;
                }
                self.journal.note(key, value);
                value - amount
            });
        }
    }
}
