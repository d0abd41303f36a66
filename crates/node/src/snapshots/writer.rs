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
use tallyrun_protocol::{Genesis, Height, Timestamp};
use tallyrun_state::Snapshot;
use tallyrun_store::Disk;

use super::{
    sealer::Sealer,
    store::{Origin, SnapshotStore},
};
use crate::{certification::Certification, setup::config::Config};

const PRUNING_PERIOD: Duration = Duration::from_secs(1);

pub(crate) type Job = super::Job<Snapshot>;

/// What this thread shares with others.
pub(crate) struct Handles {
    pub config: Arc<Config>,
    pub genesis: Arc<Genesis>,
    pub certification: Arc<Certification>,
    pub snapshot_store: Arc<SnapshotStore>,
}

pub(crate) struct SnapshotWriter {
    shared: Handles,
    disk: Disk,
    sealer: Sealer,
    jobs: Receiver<Job>,
    next: Option<Job>,
    stopping: bool,
}

impl SnapshotWriter {
    pub(crate) fn new(shared: Handles, sealer: Sealer, jobs: Receiver<Job>) -> Self {
        Self { shared, disk: sealer.disk.clone(), sealer, jobs, next: None, stopping: false }
    }

    /// Runs until the execution thread has gone.
    pub(crate) fn run(mut self) {
        let mut pruning_fails = false;
        while !self.stopping {
            match self.next.take().map(|job| (job.wanted.clone(), self.keep(job))) {
                None => drop(self.rest(PRUNING_PERIOD)),
                Some((wanted, Err(error))) if !self.stopping && wanted.check().is_ok() => {
                    tracing::warn!("no snapshot: {error:#}")
                }
                Some(_) => {}
            }
            let reserve = self.shared.config.admission.min_free_mib.saturating_mul(2 << 20);
            let is_short = !self.disk.free_bytes().is_ok_and(|free| free >= reserve);
            self.shared.snapshot_store.end_loans(is_short);
            let pruned = self.prune();
            if let (Err(error), false) = (&pruned, pruning_fails) {
                tracing::warn!("cannot prune history: {error:#}");
            }
            pruning_fails = pruned.is_err();
        }
    }

    fn keep(&mut self, Job { contents: snapshot, block, wanted }: Job) -> Result<()> {
        let (started, height) = (Instant::now(), block.checkpoint.height);
        let draft = self.shared.snapshot_store.make_room(Origin::Own)?;
        self.check_room()?;
        // Half the time, the disk and the core are left to the chain.
        let mut resumed = Instant::now();
        snapshot.save_paced(&draft, || {
            wanted.check()?;
            self.rest(resumed.elapsed())?;
            resumed = Instant::now();
            self.check_room()
        })?;
        if height == Height(0) {
            self.shared.snapshot_store.add_genesis(&draft)?;
            tracing::info!(took_ms = started.elapsed().as_millis(), "saved the genesis");
            return Ok(());
        }

        match self.sealer.clone().seal(&block, |time| wanted.check().and_then(|()| self.rest(time)))
        {
            Ok(seal) => self.shared.snapshot_store.add(&draft, seal)?,
            Err(error) => {
                fs::remove_file(&draft)?;
                return Err(error);
            }
        }
        let took_ms = started.elapsed().as_millis();
        tracing::info!(height = height.0, took_ms, "saved a snapshot");
        Ok(())
    }

    /// Over its budget, only a newer snapshot lets retention free anything, so that may use the reserve.
    fn check_room(&self) -> io::Result<()> {
        if self.exceeded_budget().is_some() {
            return Ok(());
        }
        self.disk.check_room().map_err(io::Error::other)
    }

    fn exceeded_budget(&self) -> Option<u64> {
        self.shared.config.history.retention_bytes().filter(|&it| self.disk.used_bytes() > it)
    }

    fn prune(&self) -> Result<()> {
        let Some(budget) = self.exceeded_budget() else { return Ok(()) };
        let Handles { config, genesis, certification, snapshot_store } = &self.shared;
        let is_full = self.disk.check_room().is_err();
        // On a disk that is full the chain stands still, so no other snapshot falls due and no result ages.
        if is_full {
            snapshot_store.delete_the_older()?;
        }
        let Some(keep) = snapshot_store.oldest() else { return Ok(()) };
        if is_full {
            return Ok(self.disk.prune(budget, keep)?);
        }
        let kept_ms = config.history.min_results_ms.unwrap_or(2 * genesis.parameters.horizon_ms);
        let since = Timestamp(certification.progress().certified_time.0.saturating_sub(kept_ms));
        Ok(self.disk.prune_sparing_results(budget, keep, since)?)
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
