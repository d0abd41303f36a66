//! `tallyrun-lab exec`: blocks from their bytes to their roots, serially and on several threads.
//!
//! Signatures are checked before a block commits, so they are no part of this and are left blank.

mod burden;
pub mod footprint;
mod replica;
pub mod soak;
mod workload;

use std::{
    fmt::Write as _,
    fs,
    num::NonZeroUsize,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::Serialize;
use tallyrun_executor::{Engine, Executor};
use tallyrun_protocol::{Checkpoint, Genesis, Outcome, Timestamp, development};

use self::{
    burden::{Burdened, Computation},
    replica::Replica,
    workload::{Kind, Packer, Workload},
};
use crate::trace;

const DEFAULT_TRANSACTIONS: usize = 2_000_000;
/// With added work, the default is as many transactions as take the serial run this long.
const DEFAULT_WORK_US: u64 = 5_000_000;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, required_unless_present = "trace", conflicts_with = "trace")]
    workload: Option<Kind>,
    /// A CSV trace to run in the order of its rows, instead of a workload.
    #[arg(long)]
    trace: Option<PathBuf>,
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u64,
    /// The thread counts to compare with the serial run.
    #[arg(long, value_delimiter = ',', default_value = "1,2,8")]
    threads: Vec<NonZeroUsize>,
    /// The folder for report.json and outcomes.txt.
    #[arg(long)]
    out: PathBuf,
    /// Transactions in a block.
    #[arg(long, default_value = "8000")]
    block: NonZeroUsize,
    /// About how many microseconds of hashing to add to each execution of a payment, or of a
    /// linked group of them.
    #[arg(long)]
    work_us: Option<u64>,
    /// How many to generate [default: 2,000,000, or five seconds' worth of --work-us].
    #[arg(long, conflicts_with = "trace")]
    transactions: Option<NonZeroUsize>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(Serialize)]
struct Report {
    workload: String,
    accounts: u64,
    block: usize,
    work_us: u64,
    seed: u64,
    cores: usize,
    transactions: usize,
    settled: usize,
    serial_tx_per_second: f64,
    /// The execution step alone, without decoding and hashing.
    serial_execution_ns_per_tx: f64,
    runs: Vec<Run>,
}

#[derive(Serialize)]
struct Run {
    threads: usize,
    tx_per_second: f64,
    speedup: f64,
    execution_speedup: f64,
    /// A linked group that runs again counts once. Only `mixed` has any.
    executions_per_tx: f64,
    slowest_block_ms: f64,
    matches_serial: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    limit_speedup: Option<f64>,
}

/// One pass over all the blocks, from the genesis.
#[derive(Default)]
struct Pass {
    elapsed: Duration,
    executing: Duration,
    slowest: Duration,
    reruns: usize,
    outcomes: Vec<Outcome>,
    /// Checkpoints are chained, so the last stands for every root.
    last: Option<Checkpoint>,
}

/// Returns whether every run matched the serial one.
pub fn run(options: &Options) -> Result<bool> {
    run_with(options, |executor| executor)
}

/// The same for another engine, which `engine` builds on the threads that it is given.
pub fn run_with<E: Engine>(options: &Options, engine: impl Fn(Executor) -> E) -> Result<bool> {
    let out = &options.out;
    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    let genesis = development::genesis(1, options.accounts, Timestamp(0));
    let genesis = options.workload.into_iter().fold(genesis, |genesis, kind| kind.adapt(genesis));
    let (workload, blocks) = options.blocks(&genesis)?;
    let computation = options.work_us.map(Computation::of_about);

    let serial = Pass::measure(&genesis, &blocks, Burdened::new(Executor::serial(), computation))?;
    let transactions = serial.outcomes.len();
    let ns_per_tx = |time: Duration| time.as_nanos() as f64 / transactions as f64;
    println!("threads       tx/s  speed-up  execution alone  executions/tx  slowest block  limit");
    println!(
        " serial {:10.0} {:9} {:13.0} ns",
        1e9 / ns_per_tx(serial.elapsed),
        "",
        ns_per_tx(serial.executing)
    );

    let mut runs = Vec::new();
    for threads in options.threads.iter().map(|threads| threads.get()) {
        let executor = || match options.work_us {
            Some(1..) => Executor::new(threads).with_grain(NonZeroUsize::MIN),
            _ => Executor::new(threads),
        };
        let pass =
            Pass::measure(&genesis, &blocks, Burdened::new(engine(executor()), computation))?;
        let run = Run {
            threads,
            tx_per_second: 1e9 / ns_per_tx(pass.elapsed),
            speedup: serial.elapsed.div_duration_f64(pass.elapsed),
            execution_speedup: serial.executing.div_duration_f64(pass.executing),
            executions_per_tx: 1.0 + pass.reruns as f64 / transactions as f64,
            slowest_block_ms: pass.slowest.as_secs_f64() * 1e3,
            matches_serial: pass.last == serial.last && pass.outcomes == serial.outcomes,
            limit_speedup: computation
                .map(|computation| computation.limit(&executor(), transactions)),
        };
        run.print();
        runs.push(run);
    }

    let report = Report {
        workload,
        accounts: options.accounts,
        block: options.block.get(),
        work_us: options.work_us.unwrap_or(0),
        seed: options.seed,
        cores: std::thread::available_parallelism()?.get(),
        transactions,
        settled: serial.outcomes.iter().filter(|&&outcome| outcome == Outcome::Settled).count(),
        serial_tx_per_second: 1e9 / ns_per_tx(serial.elapsed),
        serial_execution_ns_per_tx: ns_per_tx(serial.executing),
        runs,
    };
    let mut lines = String::new();
    serial.outcomes.iter().try_for_each(|outcome| writeln!(lines, "{outcome}"))?;
    for (name, text) in
        [("outcomes.txt", lines), ("report.json", serde_json::to_string_pretty(&report)?)]
    {
        fs::write(out.join(name), text)
            .with_context(|| format!("cannot write to {}", out.display()))?;
    }
    Ok(report.runs.iter().all(|run| run.matches_serial))
}

impl Options {
    /// The workload's name, and each block's envelopes.
    fn blocks(&self, genesis: &Genesis) -> Result<(String, Vec<Vec<Bytes>>)> {
        let (mut packer, size) = (Packer::new(genesis), self.block.get());
        if let Some(path) = &self.trace {
            let rows = trace::read(path)?;
            ensure!(!rows.is_empty(), "trace {} has no rows", path.display());
            return Ok((
                path.display().to_string(),
                rows.chunks(size).map(|rows| packer.pack(workload::of_trace(rows))).collect(),
            ));
        }
        let kind = self.workload.context("name a workload or a trace")?;
        let for_work = self
            .work_us
            .and_then(|us| DEFAULT_WORK_US.checked_div(us))
            .map_or(usize::MAX, |count| count as usize);
        let total = self
            .transactions
            .map_or(for_work.clamp(1, DEFAULT_TRANSACTIONS).next_multiple_of(size), usize::from);
        let mut workload = Workload::new(kind, genesis, self.seed)?;
        let blocks = (0..total)
            .step_by(size)
            .map(|start| packer.pack(workload.draw(size.min(total - start))));
        Ok((kind.to_string(), blocks.collect()))
    }
}

impl Pass {
    fn measure(
        genesis: &Genesis,
        blocks: &[Vec<Bytes>],
        engine: Burdened<impl Engine>,
    ) -> Result<Self> {
        let mut replica = Replica::new(genesis)?;
        let mut pass = Self::default();
        for block in blocks {
            let start = Instant::now();
            let executed = replica.execute(block, &engine);
            pass.elapsed += start.elapsed();
            pass.slowest = pass.slowest.max(start.elapsed());
            pass.reruns += executed.reruns;
            pass.outcomes.extend(executed.results.iter().flat_map(|result| &result.outcomes));
            pass.last = Some(executed.checkpoint);
        }
        Ok(Self { executing: engine.elapsed(), ..pass })
    }
}

impl Run {
    fn print(&self) {
        let Self { threads, tx_per_second, speedup, execution_speedup, executions_per_tx, .. } =
            self;
        let limit = self.limit_speedup.map(|limit| format!("{limit:5.1}x")).unwrap_or_default();
        let verdict = if self.matches_serial { "" } else { "  DIFFERS FROM SERIAL" };
        print!("{threads:7} {tx_per_second:10.0} {speedup:8.2}x {execution_speedup:15.2}x");
        println!(" {executions_per_tx:14.3} {:11.1} ms {limit}{verdict}", self.slowest_block_ms);
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        options: Options,
    }

    fn outcomes_of(arguments: &str) -> String {
        let out = tempfile::tempdir().unwrap();
        let line = format!(
            "exec --accounts 5000 --threads 1,3 --out {} {arguments}",
            out.path().display()
        );
        assert!(run(&Command::parse_from(line.split(' ')).options).unwrap());
        fs::read_to_string(out.path().join("outcomes.txt")).unwrap()
    }

    #[test]
    fn each_workload_settles_as_much_as_it_is_meant_to() {
        let solvent =
            ["uniform", "market", "all-hot", "chain", "sweeps"].map(|name| (name, 4_000..=4_000));
        for (name, settled) in
            solvent.into_iter().chain([("dry", 2_000..=3_800), ("mixed", 1_000..=3_500)])
        {
            let outcomes =
                outcomes_of(&format!("--workload {name} --transactions 4000 --block 2000"));
            assert_eq!(outcomes.lines().count(), 4_000);
            let count = outcomes.lines().filter(|&line| line == "settled").count();
            assert!(settled.contains(&count), "{name}: {count}");
        }
    }

    #[test]
    fn every_booked_trade_is_matched() {
        assert_eq!(
            outcomes_of("--workload booked --transactions 4001 --block 2000"),
            "matched\n".repeat(4_001)
        );
    }

    #[test]
    fn a_trace_keeps_its_order_and_its_identical_rows() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let rows = "0,transfer,20,21,21,600,0\n0,sweep,30,9999,0,0,0\n0,transfer,20,21,21,600,0\n1,trade,3,21,5,1,1\n";
        fs::write(&file, format!("{}\n{rows}", trace::COLUMNS.join(","))).unwrap();
        let outcomes =
            outcomes_of(&format!("--trace {} --block 3 --work-us 1", file.path().display()));
        assert_eq!(outcomes, "settled\nunknown_account\ninsufficient_securities\nsettled\n");
    }
}
