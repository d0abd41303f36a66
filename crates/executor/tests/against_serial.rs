//! Random programs over a few counters, whose keys and amounts depend on what they read.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_executor::{Engine, Executor, Report, Shard, Store, Transaction, View, serial};

#[derive(Clone, Debug, Default, PartialEq)]
struct Counters([Part; 4]);

#[derive(Clone, Debug, Default, PartialEq)]
struct Part(BTreeMap<u64, u64>);

impl Store for Counters {
    type Key = u64;
    type Shard = Part;

    fn shards(&self) -> &[Part] {
        &self.0
    }

    fn shards_mut(&mut self) -> &mut [Part] {
        &mut self.0
    }

    fn shard_of(key: u64) -> usize {
        key as usize % 4
    }
}

impl Shard<u64> for Part {
    fn get(&self, key: u64) -> u64 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    fn update(&mut self, key: u64, change: impl FnOnce(u64) -> u64) {
        match change(self.get(key)) {
            0 => self.0.remove(&key),
            value => self.0.insert(key, value),
        };
    }
}

fn counters(values: impl IntoIterator<Item = u64>) -> Counters {
    let mut counters = Counters::default();
    for (key, value) in (0..).zip(values) {
        counters.0[Counters::shard_of(key)].update(key, |_| value);
    }
    counters
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Credit(u64, u64),
    Debit(u64, u64),
    Sweep(u64, u64),
    /// Debits the counter that another counter's value names.
    DebitNamedBy(u64, u64),
    FailIfOdd(u64),
    Fail,
}

struct Program {
    steps: Vec<Step>,
    runs: AtomicUsize,
}

fn program(steps: impl Into<Vec<Step>>) -> Program {
    Program { steps: steps.into(), runs: AtomicUsize::new(0) }
}

impl Transaction<Counters> for Program {
    /// The step that failed.
    type Failure = usize;

    fn execute(&self, view: &mut impl View<Counters, usize>) -> Result<(), usize> {
        self.runs.fetch_add(1, Ordering::Relaxed);
        for (at, step) in self.steps.iter().enumerate() {
            match *step {
                Step::Credit(key, amount) => view.credit(key, amount),
                Step::Debit(key, amount) => view.debit(key, amount, at),
                Step::Sweep(from, to) => {
                    let all = view.read(from);
                    view.debit(from, all, at);
                    view.credit(to, all);
                }
                Step::DebitNamedBy(key, amount) => {
                    let named = view.read(key) % 64;
                    view.debit(named, amount, at);
                }
                Step::FailIfOdd(key) if view.read(key) % 2 == 1 => return Err(at),
                Step::FailIfOdd(_) => {}
                Step::Fail => return Err(at),
            }
        }
        Ok(())
    }
}

fn eager(threads: usize) -> Executor {
    Executor::new(threads).with_grain(NonZeroUsize::MIN)
}

/// Runs the programs both ways, and checks that nothing differs and nothing ran a third time.
fn compare(executor: &Executor, before: &Counters, programs: &[Program]) -> Report<usize> {
    let (mut parallel, mut reference) = (before.clone(), before.clone());
    let report = executor.execute(&mut parallel, programs);
    let runs = || programs.iter().map(|program| program.runs.load(Ordering::Relaxed));
    assert!(runs().all(|runs| runs == 1 || runs == 2));
    assert_eq!(runs().sum::<usize>(), programs.len() + report.reruns);
    assert_eq!(report.results, serial(&mut reference, programs).results);
    assert_eq!(parallel, reference);
    report
}

#[test]
fn random_programs_match_serial_and_run_at_most_twice() {
    let executors = [2, 3, 8].map(eager);
    for seed in 0..3_000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let keys = rng.random_range(1..100);
        let wealth = [5, 100, 10_000, u64::MAX][rng.random_range(0..4)];
        let odd_steps = [0, 2, 40][rng.random_range(0..3)];
        let before = counters((0..keys).map(|_| wealth - rng.random_range(0..=wealth.min(50))));
        let step = |rng: &mut ChaCha8Rng| {
            let (key, other, amount) =
                (rng.random_range(0..keys), rng.random_range(0..keys), rng.random_range(0..20));
            match rng.random_range(0..100) < odd_steps {
                true => [
                    Step::Sweep(key, other),
                    Step::DebitNamedBy(key, amount),
                    Step::FailIfOdd(key),
                    Step::Fail,
                ][rng.random_range(0..4)],
                false => {
                    [Step::Credit(key, amount), Step::Debit(key, amount)][rng.random_range(0..2)]
                }
            }
        };
        let programs: Vec<_> = (0..rng.random_range(0..200))
            .map(|_| program((0..rng.random_range(0..6)).map(|_| step(rng)).collect::<Vec<_>>()))
            .collect();
        compare(&executors[seed as usize % executors.len()], &before, &programs);
    }
}

#[test]
fn a_counter_that_runs_dry_decides_outcomes_without_reruns() {
    let steps =
        |n: u64| if n.is_multiple_of(3) { [Step::Credit(0, 1)] } else { [Step::Debit(0, 1)] };
    let programs: Vec<_> = (0..300).map(|n| program(steps(n))).collect();
    let report = compare(&eager(4), &counters([]), &programs);
    assert_eq!(report.results.iter().filter(|result| result.is_err()).count(), 100);
    assert_eq!(report.reruns, 0);
}

#[test]
fn a_chain_of_payments_settles_without_reruns() {
    let programs: Vec<_> =
        (0..300).map(|n| program([Step::Debit(n, 7), Step::Credit(n + 1, 7)])).collect();
    let report = compare(&eager(4), &counters([7]), &programs);
    assert_eq!(report, Report { results: vec![Ok(()); 300], reruns: 0 });
}

#[test]
fn debits_or_credits_whose_sum_wraps_are_taken_in_order() {
    let half = 1 << 63;
    let twice = |step| [program([step]), program([step])];
    let report = compare(&eager(2), &counters([half]), &twice(Step::Debit(0, half)));
    assert!(report.results[0].is_ok() && report.results[1].is_err());
    let steps = [Step::Credit(0, half), Step::Debit(0, 1), Step::Credit(0, half)];
    let report = compare(&eager(2), &counters([half]), &steps.map(|step| program([step])));
    assert!(report.results[1].is_err());
}

#[test]
fn each_round_of_a_long_list_sees_what_the_last_has_left() {
    let steps = |n: u64| match n % 7 {
        0 => [Step::Sweep(0, 1)],
        1..=3 => [Step::Credit(0, 1)],
        _ => [Step::Debit(1, 2)],
    };
    let programs: Vec<_> = (0..175_001).map(|n| program(steps(n))).collect();
    let report = compare(&eager(2), &counters([]), &programs);
    assert!(report.reruns > 0 && report.results.iter().any(Result::is_err));
}

#[test]
fn only_the_sweeps_that_read_a_changed_counter_run_again() {
    let programs =
        [Step::Sweep(0, 1), Step::Sweep(1, 2), Step::Sweep(3, 4)].map(|step| program([step]));
    assert_eq!(compare(&eager(2), &counters([5, 5, 5, 5]), &programs).reruns, 1);
}

#[test]
fn a_task_that_panics_fails_its_caller_and_not_the_next() {
    let executor = eager(4);
    let team = executor.team(100);
    let failing = std::panic::AssertUnwindSafe(|| team.map(0..100, |n| assert_ne!(n, 50)));
    assert!(std::panic::catch_unwind(failing).is_err());
    assert_eq!(team.map(0..3, |n| n * 2), [0, 2, 4]);
}
