//! Validation, in the block's order, of the transactions whose speculation may be wrong.
//!
//! The frontier *tracks* some counters: it knows their exact values at its position, and it stops at
//! every later transaction that touches one. Any other counter covers all its debits and was never
//! read, so a transaction that touches only such counters is right as speculated.

use foldhash::{HashMap, HashMapExt};

use crate::journal::{Exact, Journal};
use crate::speculation::{Access, Chunk, Kind};
use crate::versions::Versions;
use crate::{Report, Shard, Store, Transaction};

/// Decides every transaction. Also returns, shard by shard, the last values of the tracked counters.
pub(crate) fn validate<S: Store, T: Transaction<S>>(
    store: &S,
    transactions: &[T],
    chunks: &[Chunk<S::Key, T::Failure>],
    versions: &[Versions<S::Key>],
) -> (Report<T::Failure>, Vec<LastValues<S>>) {
    let mut frontier = Frontier::new(store, chunks, versions);
    let mut journal = Journal::default();
    let mut reruns = 0;
    for chunk in chunks {
        for position in chunk.range.clone() {
            if !frontier.suspect[position] {
                continue;
            }
            frontier.position = position;
            let accesses = chunk.of_transaction(position);
            let result = frontier.replay(accesses, &mut journal).unwrap_or_else(|StaleRead| {
                journal.close(&mut frontier, false);
                // The first run's versions are void, so its counters can no longer be summed up.
                accesses.iter().for_each(|access| frontier.change(access.key, |value| value));
                reruns += 1;
                journal.execute(&mut frontier, &transactions[position])
            });
            journal.close(&mut frontier, result.is_ok());
            frontier.results[position] = result;
        }
    }

    let mut last_values = vec![Vec::new(); versions.len()];
    // The order of this iteration is arbitrary, which a `Shard` promises not to let matter.
    for (key, value) in frontier.tracked {
        last_values[S::shard_of(key)].push((key, value));
    }
    (Report { results: frontier.results, reruns }, last_values)
}

type LastValues<S> = Vec<(<S as Store>::Key, u64)>;

struct StaleRead;

struct Frontier<'a, S: Store, F> {
    store: &'a S,
    versions: &'a [Versions<S::Key>],
    position: usize,
    tracked: HashMap<S::Key, u64>,
    /// Whether each transaction touches a tracked counter.
    suspect: Vec<bool>,
    /// Final before `position`, speculative from there on.
    results: Vec<Result<(), F>>,
}

impl<'a, S: Store, F: Copy> Frontier<'a, S, F> {
    fn new(store: &'a S, chunks: &[Chunk<S::Key, F>], versions: &'a [Versions<S::Key>]) -> Self {
        let results = chunks.iter().map(|chunk| &chunk.results[..]).collect::<Vec<_>>().concat();
        let mut tracked =
            HashMap::with_capacity(versions.iter().map(|shard| shard.doubtful.len()).sum());
        let mut suspect = vec![false; results.len()];
        for shard in versions {
            tracked.extend(shard.doubtful.iter().copied());
            shard.suspects.iter().for_each(|&transaction| suspect[transaction as usize] = true);
        }
        Self { store, versions, position: 0, tracked, suspect, results }
    }

    /// Repeats a transaction's recorded accesses on the tracked counters, and returns its result.
    fn replay(
        &mut self,
        accesses: &[Access<S::Key, F>],
        journal: &mut Journal<S>,
    ) -> Result<Result<(), F>, StaleRead> {
        for access in accesses {
            let Some(value) = self.tracked.get_mut(&access.key) else { continue };
            match access.kind {
                Kind::Read if *value != access.amount => return Err(StaleRead),
                Kind::Debit(shortfall) if *value < access.amount => return Ok(Err(shortfall)),
                _ => {
                    journal.note(access.key, *value);
                    *value = value.wrapping_add(access.delta());
                }
            }
        }
        Ok(self.results[self.position])
    }
}

impl<S: Store, F> Exact<S> for Frontier<'_, S, F> {
    fn base(&self) -> &S {
        self.store
    }

    /// Starts to track the counter if need be, which happens at most once and so costs no more in
    /// all than the versions did to build.
    fn change(&mut self, key: S::Key, change: impl FnOnce(u64) -> u64) {
        let value = self.tracked.entry(key).or_insert_with(|| {
            let shard = S::shard_of(key);
            let mut value = self.store.shards()[shard].get(key);
            for version in self.versions[shard].of(key) {
                let transaction = version.transaction as usize;
                if transaction >= self.position {
                    self.suspect[transaction] = true;
                } else if self.results[transaction].is_ok() {
                    value = value.wrapping_add(version.delta);
                }
            }
            value
        });
        *value = change(*value);
    }
}
