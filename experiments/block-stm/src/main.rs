//! Block-STM as its paper gives it (arXiv 2203.06871), behind the options of `tallyrun-lab exec`.
//!
//! A version is the value that a transaction wrote, so a debit or a credit is a read and a write.

mod memory;
mod scheduler;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::process::ExitCode;
use std::sync::atomic::{AtomicUsize, Ordering};

use clap::Parser;
use parking_lot::Mutex;
use tallyrun_executor::{Engine, Executor, Report, Shard, Store, Team, Transaction, View};
use tallyrun_lab::exec;

use memory::{Found, Memory, Reads};
use scheduler::{Scheduler, Task, Version};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    options: exec::Options,
}

fn main() -> anyhow::Result<ExitCode> {
    let matches_serial = exec::run_with(&Command::parse().options, BlockStm)?;
    Ok(if matches_serial { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Borrows the executor's threads, and nothing else of it.
struct BlockStm(Executor);

impl Engine for BlockStm {
    fn team(&self, transactions: usize) -> Team<'_> {
        self.0.team(transactions)
    }

    fn execute<S: Store, T: Transaction<S>>(
        &self,
        store: &mut S,
        transactions: &[T],
    ) -> Report<T::Failure> {
        let team = self.team(transactions.len());
        let block = Block {
            store: &*store,
            transactions,
            scheduler: Scheduler::new(transactions.len()),
            memory: Memory::new(transactions.len()),
            results: transactions.iter().map(|_| Mutex::new(Ok(()))).collect(),
            reruns: AtomicUsize::new(0),
        };
        team.map(0..team.threads(), |_| block.work());

        let Block { memory, results, reruns, .. } = block;
        let mut last_values = vec![Vec::new(); store.shards().len()];
        for (key, value) in memory.into_last_values(team) {
            last_values[S::shard_of(key)].push((key, value));
        }
        team.map(store.shards_mut().iter_mut().zip(last_values), |(shard, values)| {
            shard.prefetch(values.iter().map(|&(key, _)| key));
            values.into_iter().for_each(|(key, value)| shard.update(key, |_| value));
        });

        Report {
            results: results.into_iter().map(Mutex::into_inner).collect(),
            reruns: reruns.into_inner(),
        }
    }
}

struct Block<'a, S: Store, T: Transaction<S>> {
    store: &'a S,
    transactions: &'a [T],
    scheduler: Scheduler,
    memory: Memory<S::Key>,
    results: Vec<Mutex<Result<(), T::Failure>>>,
    /// Incarnations after the first that ran to their end.
    reruns: AtomicUsize,
}

impl<S: Store, T: Transaction<S>> Block<'_, S, T> {
    fn work(&self) {
        let mut task = None;
        while !self.scheduler.is_done() {
            task = match task {
                Some(Task::Execute(version)) => self.try_execute(version),
                Some(Task::Validate(version)) => self.validate(version),
                None => self.scheduler.next_task(),
            };
        }
    }

    fn try_execute(&self, version: Version) -> Option<Task> {
        let index = version.transaction;
        let (result, view) = loop {
            // The last incarnation's reads show most dependencies without running anything.
            match self.memory.known_blocker(index).map_or_else(|| self.run(index), Err) {
                Ok(finished) => break finished,
                Err(blocker) if self.scheduler.add_dependency(index, blocker) => return None,
                Err(_) => {}
            }
        };
        *self.results[index].lock() = result;
        let writes = if result.is_ok() { view.writes } else { Vec::new() };
        let (wrote_new_key, is_rerun) = self.memory.record(version, view.reads, writes);
        if is_rerun {
            self.reruns.fetch_add(1, Ordering::Relaxed);
        }
        self.scheduler.finish_execution(version, wrote_new_key)
    }

    /// Fails with the transaction whose estimate was read.
    fn run(&self, index: usize) -> Result<Finished<'_, S, T::Failure>, usize> {
        let (store, memory) = (self.store, &self.memory);
        let mut view = Versioned {
            store,
            memory,
            index,
            reads: Vec::new(),
            writes: Vec::new(),
            shortfall: None,
        };
        store.prefetch_context(self.transactions[index].hints());
        match catch_unwind(AssertUnwindSafe(|| self.transactions[index].execute(&mut view))) {
            Ok(result) => Ok((view.shortfall.map_or(result, Err), view)),
            Err(payload) => {
                Err(payload.downcast::<Blocked>().unwrap_or_else(|panic| resume_unwind(panic)).0)
            }
        }
    }

    fn validate(&self, version: Version) -> Option<Task> {
        let aborted =
            !self.memory.reads_still_hold(version.transaction) && self.scheduler.try_abort(version);
        if aborted {
            self.memory.turn_into_estimates(version.transaction);
        }
        self.scheduler.finish_validation(version.transaction, aborted)
    }
}

type Finished<'a, S, F> = (Result<(), F>, Versioned<'a, S, F>);

/// Unwinds a transaction that has read an estimate of this other one.
struct Blocked(usize);

struct Versioned<'a, S: Store, F> {
    store: &'a S,
    memory: &'a Memory<S::Key>,
    index: usize,
    reads: Reads<S::Key>,
    writes: Vec<(S::Key, u64)>,
    shortfall: Option<F>,
}

impl<S: Store, F> Versioned<'_, S, F> {
    fn write(&mut self, key: S::Key, value: u64) {
        self.writes.retain(|&(written, _)| written != key);
        self.writes.push((key, value));
    }
}

impl<S: Store, F> View<S, F> for Versioned<'_, S, F> {
    fn store(&self) -> &S {
        self.store
    }

    fn read(&mut self, key: S::Key) -> u64 {
        if let Some(&(_, own)) = self.writes.iter().find(|&&(written, _)| written == key) {
            return own;
        }
        let (version, value) = match self.memory.read(key, self.index) {
            Found::Nothing => (None, self.store.shards()[S::shard_of(key)].get(key)),
            Found::Value(version, value) => (Some(version), value),
            Found::Estimate(blocker) => resume_unwind(Box::new(Blocked(blocker))),
        };
        self.reads.push((key, version));
        value
    }

    fn credit(&mut self, key: S::Key, amount: u64) {
        if self.shortfall.is_none() {
            let value = self.read(key);
            self.write(key, value.wrapping_add(amount));
        }
    }

    fn debit(&mut self, key: S::Key, amount: u64, shortfall: F) {
        if self.shortfall.is_none() {
            match self.read(key).checked_sub(amount) {
                Some(left) => self.write(key, left),
                None => self.shortfall = Some(shortfall),
            }
        }
    }
}
