//! The thread that writes deltas. It is not the one that writes snapshots, since those take many periods.
//!
//! A delta only saves time, so whatever fails here is logged and the validator carries on.

use std::{
    io,
    sync::{Arc, Weak, mpsc},
    thread,
    time::Instant,
};

use anyhow::{Result, ensure};
use tallyrun_state::Delta;

use super::{SnapshotStore, sealer::Sealer};
use crate::certification::ExecutedBlock;

/// Each holds what some seconds of blocks have written.
const MAX_WAITING: usize = 1;

pub(crate) struct Job {
    pub delta: Delta,
    /// The last that it includes.
    pub block: Arc<ExecutedBlock>,
    /// Dangles once execution has stopped or gone on from another state. The block then gets no proof.
    pub wanted: Weak<()>,
}

pub(crate) fn queue() -> (mpsc::SyncSender<Job>, mpsc::Receiver<Job>) {
    mpsc::sync_channel(MAX_WAITING)
}

/// Runs until the execution thread has gone.
pub(crate) fn run(store: &SnapshotStore, sealer: &Sealer, jobs: mpsc::Receiver<Job>) {
    let mut is_failing = false;
    for job in jobs {
        let wanted = job.wanted.clone();
        let kept = keep(store, sealer, job);
        if let (Err(error), false, 1..) = (&kept, is_failing, wanted.strong_count()) {
            tracing::warn!("no delta: {error:#}");
        }
        is_failing = kept.is_err();
    }
}

fn keep(store: &SnapshotStore, sealer: &Sealer, Job { delta, block, wanted }: Job) -> Result<()> {
    let seal = sealer.seal(&block, |time| {
        ensure!(wanted.strong_count() > 0, "its state is gone");
        thread::sleep(time);
        Ok(())
    })?;
    let started = Instant::now();
    sealer.disk.check_room()?;
    store.add_delta(delta, seal, || sealer.disk.check_room().map_err(io::Error::other))?;
    let took_ms = started.elapsed().as_millis();
    tracing::debug!(height = block.checkpoint.height.0, took_ms, "saved a delta");
    Ok(())
}
