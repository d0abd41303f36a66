//! A validator that has a process to itself.

mod log;

use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    signal::unix::{SignalKind, signal},
    time::sleep,
};

use crate::{
    hooks::Hooks,
    node::Node,
    setup::{
        config::Config,
        identity::{Identity, NoSeat},
    },
};

/// How long a node that has not found its seat waits before it asks its peers again.
const SEAT_RETRY: Duration = Duration::from_millis(500);

/// Runs a validator until SIGTERM or SIGINT, or until it fails. It calls `read_config` at the start,
/// and again to [reload](Node::reload) on each SIGHUP. It sets up the process's log, and it blocks,
/// so call it outside any async runtime. If its key has no seat yet, it waits for one.
pub fn run(read_config: impl Fn() -> Result<Config>, hooks: Hooks) -> Result<()> {
    let ended = run_until_stopped(read_config, hooks);
    if !log::flush() && ended.is_err() {
        // The caller would hang as it prints the error, and nothing would restart the validator.
        std::process::exit(1);
    }
    ended
}

fn run_until_stopped(read_config: impl Fn() -> Result<Config>, hooks: Hooks) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut terminate, mut interrupt, mut hangup) = {
        let _context = runtime.enter();
        let (terminate, interrupt) = (SignalKind::terminate(), SignalKind::interrupt());
        (signal(terminate)?, signal(interrupt)?, signal(SignalKind::hangup())?)
    };
    let mut config = read_config()?;
    log::start(&config.log)?;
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
                // It may be waiting for just these.
                _ = hangup.recv() => {
                    match read_config() {
                        Ok(new) => config.peers.addresses = new.peers.addresses,
                        Err(error) => tracing::error!("cannot reload, so nothing has changed: {error:#}"),
                    }
                    false
                }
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

/// An async runtime would carry on without the task that panicked.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if log::flush() {
            report(panic);
        }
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
