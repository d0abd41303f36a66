//! The deterministic simulator: the product's own consensus core, in a world drawn from a seed.

mod absence;
mod audit;
mod cast;
mod chain;
mod disk;
pub mod episode;
mod executor;
mod faults;
pub mod forecast;
mod gang;
mod machine;
mod members;
mod narrate;
mod network;
mod scheme;
pub mod search;
mod timeline;
mod violation;
mod witness;
mod world;

use std::{
    cell::Cell,
    fmt::Display,
    num::NonZero,
    ops::Range,
    panic,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering},
    thread,
    time::Instant,
};

use clap::ValueEnum;
use tallyrun_protocol::Digest;

use episode::{Options, Summary};
pub use scheme::ToyNotary;
pub use violation::{Promise, Violation};

type Dice = rand_chacha::ChaCha8Rng;

thread_local!(static SEED: Cell<Option<u64>> = const { Cell::new(None) });

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// `A..B`, without B, or one seed.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    search: search::Options,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

/// Runs the seeds, reports on them, and says whether all passed.
pub fn run(args: &Args) -> bool {
    let (report_panic, flags) = (panic::take_hook(), args.flags());
    let replay = move |seed| format!("replay: tallyrun-lab sim --seeds {seed}{flags} --verbose");
    let replay_panic = replay.clone();
    panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        SEED.get()
            .into_iter()
            .for_each(|seed| println!("seed {seed}: Panic\n  {}", replay_panic(seed)));
    }));

    let Args { options, search, .. } = args;
    if search.adversary {
        let play = |seed| search::run(seed, options.validators, search, options.verbose);
        run_seeds(args, play, report_nearest)
    } else {
        let explain = |seed, violation| format!("{violation}\n  {}", replay(seed));
        let play = |seed| episode::run(seed, *options).map_err(|found| explain(seed, found));
        run_seeds(args, play, report_totals)
    }
}

fn run_seeds<T: Send, E: Display>(
    Args { seeds, max_failures, threads, .. }: &Args,
    play: impl Fn(u64) -> Result<T, E> + Sync,
    report: fn(&[(u64, T)]),
) -> bool {
    let (began, next, failures) =
        (Instant::now(), AtomicU64::new(seeds.start), AtomicUsize::new(0));
    let work = || {
        let mut passed = Vec::new();
        while failures.load(Ordering::Relaxed) < *max_failures {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if !seeds.contains(&seed) {
                break;
            }
            SEED.set(Some(seed));
            match play(seed) {
                Ok(summary) => passed.push((seed, summary)),
                Err(failure) => {
                    failures.fetch_add(1, Ordering::Relaxed);
                    println!("seed {seed}: {failure}");
                }
            }
        }
        passed
    };
    let mut passed: Vec<_> = thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count(*threads)).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a seed panicked")).collect()
    });
    passed.sort_by_key(|&(seed, _)| seed);

    let failures = failures.into_inner();
    println!("{} seeds passed and {failures} failed in {:.1?}", passed.len(), began.elapsed());
    report(&passed);
    failures == 0
}

fn thread_count(wanted: Option<NonZero<usize>>) -> usize {
    wanted.or_else(|| thread::available_parallelism().ok()).map_or(1, NonZero::get)
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let number = |text: &str| text.parse::<u64>().map_err(|_| format!("{text:?} is not a seed"));
    let seeds = match text.split_once("..") {
        Some((first, end)) => number(first)?..number(end)?,
        None => number(text)?..number(text)?.saturating_add(1),
    };
    if seeds.is_empty() { Err("the range is empty: A..B leaves out B".into()) } else { Ok(seeds) }
}

impl Args {
    /// Those that a replay needs.
    fn flags(&self) -> String {
        let Options {
            validators,
            twins,
            no_audit,
            absence,
            early_absence,
            liars,
            fast_clocks,
            members,
            ..
        } = self.options;
        let search::Options { adversary, delta_ms, aim, patience, .. } = self.search;
        let flags = [
            validators.map(|validators| format!(" --validators {validators}")),
            twins.map(|twins| format!(" --twins {twins}")),
            liars.map(|kind| format!(" --liars {kind}")),
            fast_clocks.then(|| " --fast-clocks".into()),
            members.then(|| " --members".into()),
            no_audit.then(|| " --no-audit".into()),
            absence.then(|| " --absence".into()),
            early_absence.then(|| " --early-absence".into()),
            adversary.then(|| format!(" --adversary --delta-ms {delta_ms} --patience {patience}")),
            aim.map(|aim| format!(" --aim {aim}")),
        ];
        flags.into_iter().flatten().collect()
    }
}

/// Says how near the adversary came to each of its aims.
fn report_nearest(passed: &[(u64, search::Summary)]) {
    let total = |of: fn(&search::Summary) -> u64| passed.iter().map(|(_, it)| of(it)).sum::<u64>();
    let (trials, seconds) = (total(|it| it.trials), total(|it| it.simulated_ms) / 1_000);
    println!("{trials} strategies tried, {seconds} s simulated");
    for &aim in search::Aim::value_variants() {
        let harms = passed.iter().map(|(seed, summary)| (seed, &summary.nearest));
        if let Some((seed, harm)) = harms.max_by(|a, b| a.1.level(aim).total_cmp(&b.1.level(aim))) {
            println!("{aim:13}at worst {} (seed {seed})", harm.describe(aim));
        }
    }
}

fn report_totals(passed: &[(u64, Summary)]) {
    let Some((seed, slowest)) = passed.iter().max_by_key(|(_, it)| it.recovery_ms) else { return };
    let total = |of: fn(&Summary) -> u64| passed.iter().map(|(_, it)| of(it)).sum::<u64>();
    println!(
        "{} s simulated, {} faults, {} blocks, {} envelopes",
        total(|it| it.simulated_ms) / 1_000,
        total(|it| it.faults),
        total(|it| it.blocks),
        total(|it| it.envelopes),
    );
    println!(
        "members sent {} more, of which standbys admitted {} and {} were refused",
        total(|it| it.members[0]),
        total(|it| it.members[1]),
        total(|it| it.members[2]),
    );
    let mean = total(|it| it.recovery_ms) / passed.len() as u64;
    let mut all = Vec::from_iter(passed.iter().map(|(_, it)| it.recovery_ms));
    let (p999, worst) =
        (*all.select_nth_unstable(passed.len() * 999 / 1000).1, slowest.recovery_ms);
    println!("recovery in ms: mean {mean}, p99.9 {p999}, worst {worst} (seed {seed})");
    println!(
        "digest: {}",
        Digest::of("runs", &Vec::from_iter(passed.iter().map(|(_, it)| it.digest)))
    );
}
