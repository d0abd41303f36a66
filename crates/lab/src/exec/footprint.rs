//! `tallyrun-lab state`: what a state costs to build, to keep, to save under load and to load.

use std::{
    fs,
    num::NonZeroUsize,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tallyrun_executor::Executor;
use tallyrun_protocol::{Timestamp, development};
use tallyrun_state::State;

use super::{
    replica::{BLOCK_INTERVAL_MS, Replica},
    workload::{ENVELOPE_LEN, Kind, Packer, Workload},
};

/// 40,000 transactions a second.
const BLOCK: usize = 8_000;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u64,
    #[arg(long, default_value_t = Kind::Market)]
    workload: Kind,
    /// How long it runs before the snapshot, by block time, at 40,000 transactions a second.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Transactions in an envelope.
    #[arg(long, default_value_t = ENVELOPE_LEN)]
    envelope: NonZeroUsize,
    /// Where to write the snapshot, which is deleted afterwards.
    #[arg(long)]
    file: PathBuf,
}

/// Returns whether the loaded state is the saved one.
pub fn run(options: &Options) -> Result<bool> {
    let genesis = development::genesis(1, options.accounts, Timestamp(0));
    let start = Instant::now();
    let mut replica = Replica::new(&genesis)?;
    println!("genesis: {:.2?}, peak memory {}", start.elapsed(), peak_memory());

    let mut workload =
        Workload::new(options.workload, &genesis, 0)?.with_envelopes_of(options.envelope);
    let (mut packer, executor) = (Packer::new(&genesis), Executor::serial());
    let mut time_block = |replica: &mut Replica| {
        let block = packer.pack(workload.draw(BLOCK));
        let start = Instant::now();
        replica.execute(&block, &executor);
        start.elapsed()
    };
    let blocks = options.seconds * 1_000 / BLOCK_INTERVAL_MS;
    describe("before the snapshot", (0..blocks).map(|_| time_block(&mut replica)).collect());

    let start = Instant::now();
    let snapshot = replica.state.snapshot().context("no other snapshot exists")?;
    let (saved, path) = (replica.state.checkpoint(), options.file.clone());
    let writer = thread::spawn(move || snapshot.save(&path).map(|()| start.elapsed()));
    let mut times = Vec::new();
    while !writer.is_finished() {
        times.push(time_block(&mut replica));
        let due = Duration::from_millis(BLOCK_INTERVAL_MS * times.len() as u64);
        thread::sleep(due.saturating_sub(start.elapsed()));
    }
    describe("during the snapshot", times);
    let saving = writer.join().expect("the writer does not panic")?;
    println!("saved: {} MiB in {saving:.2?}", fs::metadata(&options.file)?.len() >> 20);

    drop(replica);
    let start = Instant::now();
    let loaded = State::load(&genesis, &options.file)?;
    println!("loaded: {:.2?}", start.elapsed());
    fs::remove_file(&options.file)?;
    Ok(loaded.checkpoint() == saved)
}

fn describe(when: &str, mut times: Vec<Duration>) {
    times.sort();
    if let Some(longest) = times.last() {
        let (count, median) = (times.len(), times[times.len() / 2]);
        print!("{when}: {count} blocks on one thread, median {median:.1?}, longest {longest:.1?}");
        println!(", peak memory {}", peak_memory());
    }
}

fn peak_memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    let kib = line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok());
    kib.map_or("unknown".into(), |kib| format!("{} MiB", kib >> 10))
}
