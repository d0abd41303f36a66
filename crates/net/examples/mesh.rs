//! Measures what the links cost: a full mesh of processes on loopback that send a validator's mix
//! of votes and batches and do nothing else.
//!
//!     cargo run --release -p tallyrun-net --example mesh -- --validators 100

use std::collections::HashMap;
use std::error::Error;
use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use clap::Parser;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rand::RngExt;
use tallyrun_net::{Config, DelayProfile, Delays, Network, Sender, Tuning};
use tallyrun_protocol::{Digest, SecretKey, Urgency, ValidatorId};
use tokio::time::{Instant, interval_at, sleep, sleep_until};

#[derive(Clone, Parser)]
struct Options {
    #[arg(long, default_value_t = 100)]
    validators: u16,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value_t = DelayProfile::Continents)]
    delays: DelayProfile,
    /// Urgent broadcasts of 200 bytes a second.
    #[arg(long, default_value_t = 11.0)]
    votes: f64,
    /// Lazy broadcasts a second.
    #[arg(long, default_value_t = 20.0)]
    batches: f64,
    #[arg(long, default_value_t = 1000)]
    batch_bytes: usize,
    #[arg(long, default_value_t = Tuning::default().lazy_ms)]
    lazy_ms: u32,
    #[arg(long)]
    read_interval_ms: Option<u32>,
    #[arg(long, default_value_t = 23000)]
    first_port: u16,
    /// Set on the processes that this one starts.
    #[arg(long, hide = true)]
    index: Option<u16>,
}

const VOTE_BYTES: usize = 200;
const COLUMNS: [&str; 10] = [
    "seconds until all links were up",
    "cores",
    "CPU us per frame (sent and received)",
    "frames received per second",
    "packets sent per second",
    "wake-ups per second",
    "ms that a vote took beyond the delay, jitter included, p50",
    "the same, p99",
    "links lost",
    "longest silence of any peer, in seconds",
];

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let Some(index) = options.index else { return supervise(&options) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let figures = runtime.block_on(runtime.spawn(measure(options, ValidatorId(index))))??;
    println!("{}", figures.map(|figure| figure.to_string()).join(" "));
    Ok(())
}

fn supervise(options: &Options) -> Result<(), Box<dyn Error>> {
    let program = std::env::current_exe()?;
    let start = |index| {
        let arguments = std::env::args().skip(1).chain([format!("--index={index}")]);
        Command::new(&program).args(arguments).stdout(Stdio::piped()).spawn()
    };
    let mut rows = Vec::new();
    for child in (0..options.validators).map(start).collect::<Result<Vec<_>, _>>()? {
        let line = String::from_utf8(child.wait_with_output()?.stdout)?;
        rows.push(line.trim().split(' ').map(str::parse).collect::<Result<Vec<f64>, _>>()?);
    }
    println!("{:>10} {:>10}  over {} validators", "mean", "worst", rows.len());
    for (at, name) in COLUMNS.iter().enumerate() {
        let column = || rows.iter().map(|row| row[at]);
        let mean = column().sum::<f64>() / rows.len() as f64;
        println!("{mean:10.4} {:10.4}  {name}", column().fold(0.0, f64::max));
    }
    Ok(())
}

async fn measure(options: Options, me: ValidatorId) -> Result<[f64; 10], tallyrun_net::Error> {
    let key = |id: u16| SecretKey::from_seed(Digest::of("mesh", &id).0);
    let address = |id| SocketAddr::from(([127, 0, 0, 1], options.first_port + id));
    let validator = |id| Some((key(id).public(), address(id).to_string()));
    let delays = Delays::from(options.delays);
    let Options { lazy_ms, read_interval_ms, .. } = options;
    let config = Config {
        network: Digest::ZERO,
        validators: (0..options.validators).map(validator).collect(),
        max_frame_bytes: tallyrun_net::MAX_FRAME_BYTES,
        delays,
        tuning: Tuning { lazy_ms, read_interval_ms, ..Tuning::default() },
    };
    let started = Instant::now();
    let (sender, mut receiver) = Network::bind(address(me.0))?.start(config, &key(me.0))?;
    while !sender.links().iter().all(|(_, link)| link.connected) {
        assert!(started.elapsed().as_secs() < 60, "the mesh did not form");
        sleep(Duration::from_millis(50)).await;
    }
    let startup = started.elapsed();
    tokio::spawn(broadcast(sender.clone(), options.votes, VOTE_BYTES, Urgency::Urgent));
    tokio::spawn(broadcast(sender.clone(), options.batches, options.batch_bytes, Urgency::Lazy));

    // The margins cover the processes that start first and last.
    let margin = Duration::from_secs(3);
    let (mut frames, mut readings) = (Vec::new(), Vec::new());
    let (mut last_vote, mut longest_silence) = (HashMap::new(), 0f64);
    for length in [margin, Duration::from_secs(options.seconds), margin] {
        let mut end = std::pin::pin!(sleep_until(Instant::now() + length));
        let mut lateness = Vec::new();
        while !end.is_elapsed() {
            tokio::select! { () = receiver.recv(&mut frames) => {}, () = &mut end => {} }
            let now = clock();
            for (from, vote) in frames.drain(..).filter(|(_, frame)| frame.len() == VOTE_BYTES) {
                let previous = last_vote.insert(from, now).unwrap_or(now);
                longest_silence = longest_silence.max(now - previous);
                let sent = f64::from_le_bytes(*vote.first_chunk().expect("a vote has a time"));
                lateness.push(1e3 * (now - sent - delays.one_way(from, me).as_secs_f64()));
            }
        }
        readings.push((counters(&sender), lateness));
    }

    let [cores, frames, writes, wake_ups, _] =
        std::array::from_fn(|at| (readings[1].0[at] - readings[0].0[at]) / options.seconds as f64);
    let (counters, lateness) = &mut readings[1];
    lateness.sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| lateness[lateness.len() * percent / 100]);
    Ok([
        startup.as_secs_f64(),
        cores,
        1e6 * cores / frames,
        frames,
        writes,
        wake_ups,
        p50,
        p99,
        counters[4],
        longest_silence,
    ])
}

async fn broadcast(sender: Sender, per_second: f64, bytes: usize, urgency: Urgency) {
    let period = Duration::from_secs_f64(1.0 / per_second);
    let mut ticks = interval_at(Instant::now() + period.mul_f64(rand::rng().random()), period);
    loop {
        ticks.tick().await;
        let mut frame = vec![0; bytes];
        frame[..8].copy_from_slice(&clock().to_le_bytes());
        sender.broadcast(frame.into(), urgency);
    }
}

/// CPU seconds, frames received, packets sent, wake-ups and lost links, so far.
fn counters(sender: &Sender) -> [f64; 5] {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("a process may see its own usage");
    let links = sender.links();
    [
        (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6,
        links.iter().map(|(_, link)| link.frames_received as f64).sum(),
        links.iter().map(|(_, link)| link.packets_sent as f64).sum(),
        usage.voluntary_context_switches() as f64,
        links.iter().map(|(_, link)| (link.connections - u64::from(link.connected)) as f64).sum(),
    ]
}

/// Seconds on a clock that all the processes share.
fn clock() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970").as_secs_f64()
}
