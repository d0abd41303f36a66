//! What the costliest envelopes of each kind take for the work that they are charged.
//!
//! [`Transaction::work`](tallyrun_protocol::Transaction::work) is a fixed table, and this is what holds it
//! to the truth. `tallyrun-lab costs` times the cases, `tests/costs.rs` counts what they allocate, and the
//! fuzz target `costs` searches for worse ones.

mod bench;
mod cases;
mod lines;

use std::{fs, path::PathBuf, time::Duration};

use anyhow::Result;
use clap::{Args, ValueEnum};
use rustix::time::{ClockId, clock_gettime};
use tallyrun_protocol::{BatchBody, PriceUpdate};

pub use bench::{Bench, Load};
pub use cases::{Case, Kind};

/// No case may take longer for its work than this many times what envelopes of one trade take.
pub const MOST_TIMES_THE_YARDSTICK: f64 = 2.0;

#[derive(Args)]
pub struct Options {
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(100_000..))]
    accounts: u64,
    /// How often each case is drawn and timed. The median counts.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u64).range(1..))]
    rounds: u64,
    /// Time only the cases whose names contain this.
    #[arg(long, value_name = "TEXT", default_value = "")]
    only: String,
    /// Time nothing, but write the known cases into this folder as inputs for the fuzz target.
    #[arg(long)]
    write_inputs: Option<PathBuf>,
    /// Inputs of the fuzz target `costs`, to be timed in place of the known cases.
    inputs: Vec<PathBuf>,
}

/// How long `job` keeps this thread busy. Waiting for a processor does not count.
pub fn thread_time(job: impl FnOnce()) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let before = now();
    job();
    now() - before
}

/// Prints a table, and returns whether every case kept within the bound.
pub fn run(options: &Options) -> Result<bool> {
    let mut bench = Bench::new(options.accounts)?;
    let (mut cases, mut on_lines) = (Vec::new(), Vec::new());
    for path in &options.inputs {
        cases.extend(Case::from_bytes(&path.display().to_string(), &fs::read(path)?));
    }
    if options.inputs.is_empty() {
        for kind in Kind::value_variants() {
            let list = if kind.needs_lines() { &mut on_lines } else { &mut cases };
            list.extend(kind.cases(&bench));
        }
    }
    on_lines.retain(|case| case.name.contains(&options.only));
    cases.retain(|case| case.name.contains(&options.only));
    if let Some(folder) = &options.write_inputs {
        fs::create_dir_all(folder)?;
        for (number, case) in cases.iter().enumerate() {
            fs::write(folder.join(format!("known-{number}")), case.to_bytes())?;
        }
        return Ok(true);
    }
    println!(
        "| Case | Work of each | Checking, ns a unit | Executing, ns a unit | Times the yardstick |"
    );
    println!("|---|---|---|---|---|");
    cases.insert(0, Case::yardstick());
    let mut worst = print_rows(&mut bench, &cases, options.rounds);
    if !on_lines.is_empty() {
        let mut bench = Bench::with_lines(options.accounts, PriceUpdate::MAX_ASSETS as u64)?;
        worst = worst.max(print_rows(&mut bench, &on_lines, options.rounds));
    }
    println!("\nThe worst case takes {worst:.2} times as long as the yardstick.");
    Ok(worst <= MOST_TIMES_THE_YARDSTICK)
}

/// Returns how many times the yardstick the worst of them takes.
fn print_rows(bench: &mut Bench, cases: &[Case], rounds: u64) -> f64 {
    let (yardstick, mut worst) = (Case::yardstick(), 0.0_f64);
    for case in cases {
        // In turns with the yardstick, so that a busy machine slows both alike.
        let mut rounds = Vec::from_iter((0..rounds).map(|_| {
            let (standard, timing) = (time(bench, &yardstick), time(bench, case));
            (case.share_of_a_block(timing.work_of_each) * timing.total() / standard.total(), timing)
        }));
        rounds.sort_by(|one, other| one.0.total_cmp(&other.0));
        let (ratio, Timing { work_of_each, checking, executing }) = rounds[rounds.len() / 2];
        println!(
            "| {} | {work_of_each:.0} | {checking:.0} | {executing:.0} | {ratio:.2} |",
            case.name
        );
        worst = worst.max(ratio);
    }
    worst
}

/// Times are in nanoseconds for each unit of work.
#[derive(Clone, Copy)]
struct Timing {
    work_of_each: f64,
    checking: f64,
    executing: f64,
}

impl Timing {
    fn total(self) -> f64 {
        self.checking + self.executing
    }
}

fn time(bench: &mut Bench, case: &Case) -> Timing {
    let mut load = bench.load(case, BatchBody::MAX_WORK);
    let checking = thread_time(|| load.check());
    let executing = bench.execution_time(&load);
    let work = load.charge() as f64;
    Timing {
        work_of_each: work / load.transactions as f64,
        checking: checking.as_nanos() as f64 / work,
        executing: executing.as_nanos() as f64 / work,
    }
}
