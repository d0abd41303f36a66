//! A validator that has a process to itself.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::{Result, anyhow};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tallyrun_protocol::printable;
use tokio::{
    signal::unix::{SignalKind, signal},
    time::sleep,
};
use tracing_subscriber::EnvFilter;

use crate::{
    hooks::Hooks,
    node::Node,
    setup::{
        config::{Config, Log},
        identity::{Identity, NoSeat},
    },
};

/// How long a node that has not found its seat waits before it asks its peers again.
const SEAT_RETRY: Duration = Duration::from_millis(500);

/// Runs a validator until SIGTERM or SIGINT, or until it fails. It calls `read_config` at the start,
/// and again to [reload](Node::reload) on each SIGHUP. It sets up the process's log, and it blocks,
/// so call it outside any async runtime. If its key has no seat yet, it waits for one.
pub fn run(read_config: impl Fn() -> Result<Config>, hooks: Hooks) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut terminate, mut interrupt, mut hangup) = {
        let _context = runtime.enter();
        let (terminate, interrupt) = (SignalKind::terminate(), SignalKind::interrupt());
        (signal(terminate)?, signal(interrupt)?, signal(SignalKind::hangup())?)
    };
    let config = read_config()?;
    start_logging(&config.log)?;
    abort_on_panic();
    raise_file_limit();
    let mut logged = String::new();
    let (identity, epochs) = loop {
        let reason = match Identity::load(&config) {
            Err(error) if error.is::<NoSeat>() => error.to_string(),
            loaded => break loaded?,
        };
        if reason != logged {
            tracing::warn!("waiting for a seat: {reason}");
            logged = reason;
        }
        let is_stopped = runtime.block_on(async {
            tokio::select! {
                _ = terminate.recv() => true,
                _ = interrupt.recv() => true,
                () = sleep(SEAT_RETRY) => false,
            }
        });
        if is_stopped {
            return Ok(());
        }
    };
    let mut node = Node::start_as(identity, epochs, config, hooks)?;
    let stop = node.threads.stop.clone();
    runtime.block_on(async {
        loop {
            tokio::select! {
                _ = terminate.recv() => break tracing::info!("stopping"),
                _ = interrupt.recv() => break tracing::info!("stopping"),
                () = stop.cancelled() => break,
                _ = hangup.recv() => {
                    if let Err(error) = read_config().and_then(|config| node.reload(&config)) {
                        tracing::error!("cannot reload, so nothing has changed: {error:#}");
                    }
                }
            }
        }
    });
    node.stop()
}

fn start_logging(log: &Log) -> Result<()> {
    let filter = EnvFilter::try_new(&log.filter)
        .map_err(|error| anyhow!("`log.filter` is wrong ({error}); try \"info\""))?;
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| LogLine);
    // A program that has already set up a log keeps it.
    let _ = if log.json {
        builder.json().flatten_event(true).try_init()
    } else {
        builder.with_ansi(false).try_init()
    };
    Ok(())
}

/// Takes one event of the log to stderr. An event may quote a peer or a client, such as the reason
/// for which it closed a connection, so it is made one line that cannot steer a terminal.
struct LogLine;

impl Write for LogLine {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let line = printable(String::from_utf8_lossy(event).trim_end()) + "\n";
        // The library would report a failure with `eprintln!`, which panics.
        let _ = io::stderr().write_all(line.as_bytes());
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// An async runtime would carry on without the task that panicked.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

/// Every peer and every client takes a descriptor, and the usual soft limit is 1,024.
fn raise_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}
