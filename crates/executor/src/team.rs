//! The executor's threads, and the steps that they take a block through.

use std::num::NonZeroUsize;
use std::ops::Range;

use crate::pool::Pool;
use crate::speculation::Chunk;
use crate::versions::Versions;
use crate::{Report, Store, Transaction, frontier, serial};

/// Transactions of about a microsecond each that make it worth waking one more thread.
const DEFAULT_GRAIN: NonZeroUsize = NonZeroUsize::new(400).unwrap();
/// A long list is run in rounds of at least so many transactions for each thread, so that what one step
/// has written or read is still in the cache for the next. Each step ends in a wait for the
/// slowest thread, so shorter rounds lose on a busy machine.
const ROUND_PER_THREAD: usize = 25_000;
/// With more transactions than this for each thread, the wake-ups between steps are a few hundredths of a
/// block's time, and staying awake would be a tenth of its processor time.
const BRIEF_PER_THREAD: usize = 4_000;

/// Threads that sleep until there is a block to run. The caller's thread counts as one of them.
pub struct Executor {
    pool: Pool,
    grain: NonZeroUsize,
}

impl Executor {
    /// Starts `threads - 1` threads. Zero is taken as one.
    pub fn new(threads: usize) -> Self {
        Self { pool: Pool::new(threads.saturating_sub(1)), grain: DEFAULT_GRAIN }
    }

    /// The reference: no threads and no speculation.
    pub fn serial() -> Self {
        Self::new(1)
    }

    /// Sets how many transactions it takes to use one more thread. Heavy ones call for fewer.
    pub fn with_grain(self, grain: NonZeroUsize) -> Self {
        Self { grain, ..self }
    }

    pub fn set_grain(&mut self, grain: NonZeroUsize) {
        self.grain = grain;
    }

    pub fn threads(&self) -> usize {
        self.pool.helpers() + 1
    }
}

/// A way to run blocks. Benchmarks wrap an [`Executor`] in their own, to time it or to burden it.
pub trait Engine {
    /// As many threads as this many transactions can keep busy.
    fn team(&self, transactions: usize) -> Team<'_>;

    /// Has the same results, and leaves the same counters, as [`serial`].
    fn execute<S: Store, T: Transaction<S>>(
        &self,
        store: &mut S,
        transactions: &[T],
    ) -> Report<T::Failure>;
}

impl Engine for Executor {
    fn team(&self, transactions: usize) -> Team<'_> {
        let threads = (transactions / self.grain).clamp(1, self.threads());
        Team { executor: self, threads, is_brief: transactions / threads < BRIEF_PER_THREAD }
    }

    fn execute<S: Store, T: Transaction<S>>(
        &self,
        store: &mut S,
        transactions: &[T],
    ) -> Report<T::Failure> {
        let each = transactions.len() / self.threads();
        let rounds = (each / self.grain.get().max(ROUND_PER_THREAD)).max(1);
        let mut whole = Report { results: Vec::new(), reruns: 0 };
        for round in transactions.chunks(transactions.len().div_ceil(rounds).max(1)) {
            let report = self.execute_round(store, round);
            whole.results.extend(report.results);
            whole.reruns += report.reruns;
        }
        whole
    }
}

impl Executor {
    fn execute_round<S: Store, T: Transaction<S>>(
        &self,
        store: &mut S,
        transactions: &[T],
    ) -> Report<T::Failure> {
        let team = self.team(transactions.len());
        // A lone thread always stands at the frontier, where there is nothing to guess.
        if team.threads == 1 {
            return serial(store, transactions);
        }
        assert!(u32::try_from(transactions.len()).is_ok());

        let pieces = team.split(transactions.len(), self.grain.get() / 4);
        let chunks = team.map(pieces, |range| Chunk::speculate(store, transactions, range));
        let versions = team.map(store.shards().iter().enumerate(), |(at, shard)| {
            Versions::build(shard, at, &chunks)
        });
        let (report, last_values) = frontier::validate(store, transactions, &chunks, &versions);
        // Memory is freed fastest by the thread that allocated it.
        team.map(chunks, drop);
        team.map(
            store.shards_mut().iter_mut().zip(versions).zip(last_values),
            |((shard, versions), last_values)| {
                versions.apply(shard, &report.results, &last_values);
            },
        );
        report
    }
}

/// Some of an [`Executor`]'s threads.
#[derive(Clone, Copy)]
pub struct Team<'a> {
    executor: &'a Executor,
    threads: usize,
    is_brief: bool,
}

impl Team<'_> {
    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Calls `task` on every item, in parallel, and returns the outputs in the items' order.
    pub fn map<I: Send, O: Send>(
        &self,
        items: impl IntoIterator<Item = I>,
        task: impl Fn(I) -> O + Sync,
    ) -> Vec<O> {
        self.executor.pool.map((self.threads - 1, self.is_brief), items, task)
    }

    /// Cuts `0..len` into pieces for [`Team::map`]. Each round of them shares out half of what is
    /// left, so that the threads finish together, but no piece is cut smaller than `least`.
    pub fn split(&self, len: usize, least: usize) -> Vec<Range<usize>> {
        let (mut pieces, mut start) = (Vec::new(), 0);
        while start < len {
            let size = (len - start).div_ceil(2 * self.threads - 1).max(least);
            let end = len.min(start + size * self.threads);
            pieces.extend((start..end).step_by(size).map(|from| from..end.min(from + size)));
            start = end;
        }
        pieces
    }
}
