//! The thread that writes snapshots, and prunes the history that they make dispensable.
//!
//! A snapshot only saves time, so whatever fails here is logged and the validator carries on.

use std::{
    fs, io,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use tallyrun_state::Snapshot;
use tallyrun_store::{Disk, Results};

use crate::{execution::certification::ExecutedBlock, shared::Shared};

const PRUNING_PERIOD: Duration = Duration::from_secs(1);
const CERTIFICATE_POLL: Duration = Duration::from_millis(50);

/// A snapshot, and the block after which it was begun.
pub type Job = (Snapshot, Arc<ExecutedBlock>);

pub struct SnapshotWriter {
    shared: Arc<Shared>,
    disk: Disk,
    results: Results,
    jobs: Receiver<Job>,
    next: Option<Job>,
    stopping: bool,
}

impl SnapshotWriter {
    pub fn new(shared: Arc<Shared>, disk: Disk, results: Results, jobs: Receiver<Job>) -> Self {
        Self { shared, disk, results, jobs, next: None, stopping: false }
    }

    /// Runs until the execution thread has gone.
    pub fn run(mut self) {
        let mut pruning_fails = false;
        while !self.stopping {
            match self.next.take().map(|job| self.keep(job)) {
                None => drop(self.rest(PRUNING_PERIOD)),
                Some(Err(error)) if !self.stopping => tracing::warn!("no snapshot: {error:#}"),
                Some(_) => {}
            }
            self.shared.snapshot_store.end_idle_loans();
            let pruned = self.prune();
            if let (Err(error), false) = (&pruned, pruning_fails) {
                tracing::warn!("cannot prune history: {error:#}");
            }
            pruning_fails = pruned.is_err();
        }
    }

    fn keep(&mut self, (snapshot, block): Job) -> Result<()> {
        let (started, height) = (Instant::now(), block.checkpoint.height);
        let draft = self.shared.snapshot_store.make_room()?;
        self.check_room()?;
        // Half the time, the disk and the core are left to the chain.
        let mut resumed = Instant::now();
        snapshot.save_paced(&draft, || {
            self.rest(resumed.elapsed())?;
            resumed = Instant::now();
            self.check_room()
        })?;

        let kept = self
            .make_reliable(&block)
            .and_then(|()| self.shared.snapshot_store.add(&draft, height));
        if kept.is_ok() {
            tracing::info!(
                height = height.0,
                took_ms = started.elapsed().as_millis(),
                "saved a snapshot"
            );
        } else if draft.exists() {
            fs::remove_file(&draft)?;
        }
        kept
    }

    /// A restart will take the state on trust, look for its block, and execute only later ones.
    fn make_reliable(&mut self, block: &ExecutedBlock) -> Result<()> {
        while !block.is_certified()
            || *self.shared.history.committed_heights().end() < block.checkpoint.height
        {
            self.rest(CERTIFICATE_POLL)?;
        }
        self.disk.sync()?;
        Ok(self.results.sync()?)
    }

    /// The last of the disk is for the chain.
    fn check_room(&self) -> io::Result<()> {
        let free_mib = self.disk.free_bytes().map_err(io::Error::other)? >> 20;
        let enough = free_mib >= self.shared.config.admission.min_free_mib;
        enough.then_some(()).ok_or_else(|| io::Error::other("the disk is nearly full"))
    }

    fn prune(&self) -> Result<()> {
        let budget = self.shared.config.history.retention_bytes();
        if let (Some(budget), Some(keep)) = (budget, self.shared.snapshot_store.oldest())
            && self.disk.used_bytes() > budget
        {
            self.disk.prune(budget, keep)?;
        }
        Ok(())
    }

    /// Fails as soon as the snapshot in hand is no longer wanted.
    fn rest(&mut self, time: Duration) -> io::Result<()> {
        match self.jobs.recv_timeout(time) {
            Err(RecvTimeoutError::Timeout) => return Ok(()),
            Err(RecvTimeoutError::Disconnected) => self.stopping = true,
            Ok(job) => self.next = Some(job),
        }
        Err(io::Error::other("a newer one took its place"))
    }
}
