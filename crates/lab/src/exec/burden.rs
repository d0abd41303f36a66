//! An engine under a stopwatch, whose transactions can be made as heavy as a contract's.

use std::{
    cell::Cell,
    hint::black_box,
    time::{Duration, Instant},
};

use tallyrun_executor::{Engine, Executor, Report, Store, Team, Transaction, View};

/// A fixed number of hashes, each of the one before.
#[derive(Clone, Copy)]
pub(crate) struct Computation {
    hashes: u64,
}

impl Computation {
    pub(crate) fn of_about(microseconds: u64) -> Self {
        let sample = Self { hashes: 20_000 };
        let fastest = (0..20).map(|_| time(|| sample.run())).min().expect("there are samples");
        Self {
            hashes: (sample.hashes as f64 * microseconds as f64 / 1e6 / fastest.as_secs_f64())
                as u64,
        }
    }

    fn run(self) {
        black_box((0..self.hashes).fold(black_box([0; 32]), |last, _| blake3::hash(&last).into()));
    }

    /// The speed-up of these threads on this computation alone, done `times` times.
    pub(crate) fn limit(self, executor: &Executor, times: usize) -> f64 {
        let team = executor.team(usize::MAX);
        let together =
            time(|| _ = team.map(team.split(times, 1), |piece| piece.for_each(|_| self.run())));
        let sample = times.div_ceil(4);
        let alone = time(|| (0..sample).for_each(|_| self.run()));
        alone.div_duration_f64(together) * times as f64 / sample as f64
    }
}

fn time(task: impl FnOnce()) -> Duration {
    let start = Instant::now();
    task();
    start.elapsed()
}

pub(crate) struct Burdened<E> {
    engine: E,
    computation: Option<Computation>,
    elapsed: Cell<Duration>,
}

impl<E> Burdened<E> {
    pub(crate) fn new(engine: E, computation: Option<Computation>) -> Self {
        Self { engine, computation, elapsed: Cell::default() }
    }

    /// The time spent in the execution step so far.
    pub(crate) fn elapsed(&self) -> Duration {
        self.elapsed.get()
    }
}

impl<E: Engine> Engine for Burdened<E> {
    fn team(&self, transactions: usize) -> Team<'_> {
        self.engine.team(transactions)
    }

    fn execute<S: Store, T: Transaction<S>>(
        &self,
        store: &mut S,
        transactions: &[T],
    ) -> Report<T::Failure> {
        let start = Instant::now();
        let report = match self.computation {
            None => self.engine.execute(store, transactions),
            Some(computation) => {
                let heavy: Vec<_> =
                    transactions.iter().map(|light| Heavy(light, computation)).collect();
                self.engine.execute(store, &heavy)
            }
        };
        self.elapsed.update(|elapsed| elapsed + start.elapsed());
        report
    }
}

struct Heavy<'a, T>(&'a T, Computation);

impl<S: Store, T: Transaction<S>> Transaction<S> for Heavy<'_, T> {
    type Failure = T::Failure;

    /// The work comes after the accesses, so that a conflict wastes all of it.
    fn execute(&self, view: &mut impl View<S, T::Failure>) -> Result<(), T::Failure> {
        let result = self.0.execute(view);
        self.1.run();
        result
    }

    fn hints(&self) -> impl Iterator<Item = S::Key> {
        self.0.hints()
    }
}
