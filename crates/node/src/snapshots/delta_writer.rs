//! The thread that writes deltas. It is not the one that writes snapshots, since those take many periods.
//!
//! A delta only saves time, so whatever fails here is logged and the validator carries on.

use std::{io, sync::mpsc, thread, time::Instant};

use anyhow::Result;
use tallyrun_state::Delta;

use super::{SnapshotStore, sealer::Sealer};

/// Each holds what some seconds of blocks have written.
const MAX_WAITING: usize = 1;

pub(crate) type Job = super::Job<Delta>;

pub(crate) fn queue() -> (mpsc::SyncSender<Job>, mpsc::Receiver<Job>) {
    mpsc::sync_channel(MAX_WAITING)
}

/// Runs until the execution thread has gone.
pub(crate) fn run(store: &SnapshotStore, sealer: &Sealer, jobs: mpsc::Receiver<Job>) {
    let mut is_failing = false;
    for job in jobs {
        let wanted = job.wanted.clone();
        let kept = keep(store, sealer, job);
        if let (Err(error), false, Ok(())) = (&kept, is_failing, wanted.check()) {
            tracing::warn!("no delta: {error:#}");
        }
        is_failing = kept.is_err();
    }
}

fn keep(store: &SnapshotStore, sealer: &Sealer, job: Job) -> Result<()> {
    let Job { contents: delta, block, wanted } = job;
    let seal = sealer.seal(&block, |time| wanted.check().map(|()| thread::sleep(time)))?;
    let started = Instant::now();
    sealer.disk.check_room()?;
    store.add_delta(delta, seal, || sealer.disk.check_room().map_err(io::Error::other))?;
    let took_ms = started.elapsed().as_millis();
    tracing::debug!(height = block.checkpoint.height.0, took_ms, "saved a delta");
    Ok(())
}
