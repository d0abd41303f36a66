//! `tallyrun-model`: runs the model checker, and prints the steps to a fork if it finds one.

use std::{num::NonZeroUsize, process::ExitCode, time::Instant};

use clap::Parser;
use tallyrun_model::{Faults, MAX_VIEWS, check};

/// Explores the safety rules exhaustively, for four validators.
#[derive(Parser)]
struct Args {
    /// How many views follow the last committed block.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_VIEWS)))]
    views: u8,
    #[command(flatten)]
    faults: Faults,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

fn main() -> ExitCode {
    let (Args { views, faults, threads }, started) = (Args::parse(), Instant::now());
    let threads = threads.or_else(|| std::thread::available_parallelism().ok());
    let report = check(views, faults, threads.map_or(1, usize::from));
    let explored = format!("{} states, {:.1?}", report.states, started.elapsed());
    let Some((property, steps)) = report.violation else {
        println!("no fork in {views} views ({explored})");
        return ExitCode::SUCCESS;
    };
    steps.iter().for_each(|step| println!("{step}"));
    println!("broken in {} steps: {property} ({explored})", steps.len());
    ExitCode::FAILURE
}
