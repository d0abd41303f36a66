//! The deterministic simulator: the product's own consensus core, in a world drawn from a seed.

mod absence;
mod audit;
mod audits;
mod cast;
mod chain;
mod custody;
mod dice;
mod disk;
pub mod episode;
mod exclusion;
mod executor;
pub mod forecast;
mod gang;
mod machine;
mod members;
mod narrate;
mod network;
mod processor;
mod scheme;
pub mod search;
mod succession;
mod tempter;
#[cfg(test)]
mod tests;
mod thief;
mod time;
mod timeline;
mod violation;
mod witness;
mod world;

use std::{
    cell::RefCell,
    num::NonZero,
    ops::Range,
    panic,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering},
    thread,
    time::Instant,
};

use clap::ValueEnum;
use tallyrun_consensus::Ways;
use tallyrun_protocol::Digest;

use dice::Dice;
use episode::{Options, Summary};
pub use scheme::ToyNotary;
pub use violation::{Promise, Violation};

thread_local! {
    /// The command that repeats what this thread is running, in case it panics.
    static REPLAY: RefCell<Option<String>> = const { RefCell::new(None) };
}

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
    /// Fail unless honest validators have taken every way into the block tree.
    #[arg(long, conflicts_with = "adversary")]
    every_way: bool,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

/// Runs the seeds, reports on them, and says whether all passed.
pub fn run(args: &Args) -> bool {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        REPLAY.take().into_iter().for_each(|replay| println!("Panic\n  {replay}"));
    }));

    let Args { options, search, .. } = args;
    if search.adversary {
        let play = |seeds| {
            search::run(seeds, options.validators, search, options.verbose)
                .map_err(|it| it.to_string())
        };
        return run_seeds(args, search::SEEDS_PER_SEARCH, play, |passed| {
            report_nearest(passed);
            true
        });
    }
    let play = |Range { start: seed, .. }| {
        let replay = format!("replay: tallyrun-lab sim --seeds {seed}{} --verbose", args.flags());
        REPLAY.set(Some(replay.clone()));
        episode::run(seed, *options).map_err(|found| format!("seed {seed}: {found}\n  {replay}"))
    };
    run_seeds(args, 1, play, |passed| {
        report_totals(passed);
        report_ways(passed) || !args.every_way
    })
}

/// Plays the seeds in groups that begin at the multiples of `group`, and reports on each by its first.
fn run_seeds<T: Send>(
    Args { seeds, max_failures, threads, .. }: &Args,
    group: u64,
    play: impl Fn(Range<u64>) -> Result<T, String> + Sync,
    report: impl Fn(&[(u64, T)]) -> bool,
) -> bool {
    let (began, next) = (Instant::now(), AtomicU64::new(seeds.start / group));
    let (good_seeds, failures) = (AtomicU64::new(0), AtomicUsize::new(0));
    let work = || {
        let mut passed = Vec::new();
        while failures.load(Ordering::Relaxed) < *max_failures {
            let first = next.fetch_add(1, Ordering::Relaxed).saturating_mul(group);
            let (first, end) = (first.max(seeds.start), first.saturating_add(group).min(seeds.end));
            if first >= end {
                break;
            }
            match play(first..end) {
                Ok(summary) => {
                    good_seeds.fetch_add(end - first, Ordering::Relaxed);
                    passed.push((first, summary));
                }
                Err(failure) => {
                    failures.fetch_add(1, Ordering::Relaxed);
                    println!("{failure}");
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

    let (good_seeds, failures) = (good_seeds.into_inner(), failures.into_inner());
    println!("{good_seeds} seeds passed and {failures} failed in {:.1?}", began.elapsed());
    report(&passed) && failures == 0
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
            stricter_ms,
            ..
        } = self.options;
        let flags = [
            validators.map(|validators| format!(" --validators {validators}")),
            self.options.protocol.map(|protocol| format!(" --protocol {protocol}")),
            self.options.raise.then(|| " --raise".into()),
            self.options.strict_lost_disk.then(|| " --strict-lost-disk".into()),
            twins.map(|twins| format!(" --twins {twins}")),
            liars.map(|kind| format!(" --liars {kind}")),
            fast_clocks.then(|| " --fast-clocks".into()),
            members.then(|| " --members".into()),
            no_audit.then(|| " --no-audit".into()),
            self.options.rare_paths.then(|| " --rare-paths".into()),
            self.options.epochs.then(|| " --epochs".into()),
            self.options.long_epoch.then(|| " --long-epoch".into()),
            self.options.growth.then(|| " --growth".into()),
            self.options.old_keys.then(|| " --old-keys".into()),
            self.options.whole_machines.then(|| " --whole-machines".into()),
            self.options.no_doubt.then(|| " --no-doubt".into()),
            (stricter_ms > 0).then(|| format!(" --stricter-ms {stricter_ms}")),
            absence.then(|| " --absence".into()),
            early_absence.then(|| " --early-absence".into()),
        ];
        flags.into_iter().flatten().collect()
    }
}

/// Says how near the adversary came to each of its aims.
fn report_nearest(passed: &[(u64, search::Summary)]) {
    let seconds = passed.iter().map(|(_, it)| it.simulated_ms).sum::<u64>() / 1_000;
    println!(
        "{} searches, {seconds} s simulated. The nearest that any came to each aim:",
        passed.len()
    );
    for &aim in search::Aim::value_variants() {
        let harms = passed.iter().map(|(seed, summary)| (seed, &summary.nearest));
        if let Some((seed, harm)) = harms.max_by(|a, b| a.1.level(aim).total_cmp(&b.1.level(aim))) {
            println!("{aim:13}{} (seeds from {seed})", harm.describe(aim));
        }
    }
}

fn report_totals(passed: &[(u64, Summary)]) {
    let Some((seed, slowest)) = passed.iter().max_by_key(|(_, it)| it.recovery_ms) else { return };
    let total = |of: fn(&Summary) -> u64| passed.iter().map(|(_, it)| of(it)).sum::<u64>();
    println!(
        "{} s simulated, {} faults, {} blocks, {} changes of epoch, {} envelopes",
        total(|it| it.simulated_ms) / 1_000,
        total(|it| it.faults),
        total(|it| it.blocks),
        total(|it| it.epochs),
        total(|it| it.envelopes),
    );
    println!(
        "members sent {} more, of which standbys admitted {} and {} were refused",
        total(|it| it.members[0]),
        total(|it| it.members[1]),
        total(|it| it.members[2]),
    );
    let refusals = members::add_up(passed.iter().map(|(_, summary)| &summary.refusals));
    let refusals = refusals.iter().map(|(reason, count)| format!("{reason} {count}"));
    println!("refusals by honest validators: {}", Vec::from_iter(refusals).join(", "));
    let mean = total(|it| it.recovery_ms) / passed.len() as u64;
    let mut all = Vec::from_iter(passed.iter().map(|(_, it)| it.recovery_ms));
    let [p99, p999] = [990, 999].map(|rank| *all.select_nth_unstable(passed.len() * rank / 1000).1);
    let worst = slowest.recovery_ms;
    println!("recovery in ms: mean {mean}, p99 {p99}, p99.9 {p999}, worst {worst} (seed {seed})");
    println!(
        "digest: {}",
        Digest::of("runs", &Vec::from_iter(passed.iter().map(|(_, it)| it.digest)))
    );
}

/// Returns whether every way was taken.
fn report_ways(passed: &[(u64, Summary)]) -> bool {
    let mut ways = Ways::default();
    for (_, summary) in passed {
        ways += summary.ways;
    }
    let counts = ways.counts().map(|(way, count)| format!("{} {count}", <&str>::from(way)));
    println!("ways into the block tree: {}", Vec::from_iter(counts).join(", "));
    ways.counts().all(|(_, count)| count > 0)
}
