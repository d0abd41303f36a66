//! The thread that writes snapshots, and prunes the history that they make dispensable.
//!
//! A snapshot only saves time, so whatever fails here is logged and the validator carries on. Health fails
//! while pruning does, since that ends in a full disk.

use std::{
    fs, io,
    sync::{
        Arc,
        atomic::Ordering::Relaxed,
        mpsc::{Receiver, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tallyrun_protocol::{Genesis, Height};
use tallyrun_state::Snapshot;
use tallyrun_store::Disk;

use super::{
    closings::Closings,
    sealer::Sealer,
    store::{Origin, SnapshotStore},
};
use crate::{certification::Certification, runtime::published, setup::config::Config};

const PRUNING_PERIOD: Duration = Duration::from_secs(1);

pub(crate) type Job = super::Job<Begun>;

pub(crate) struct Begun {
    pub snapshot: Snapshot,
    /// Whether it is of the last block of a day.
    pub is_close: bool,
}

/// What this thread shares with others.
pub(crate) struct Handles {
    pub config: Arc<Config>,
    pub genesis: Arc<Genesis>,
    pub certification: Arc<Certification>,
    pub snapshot_store: Arc<SnapshotStore>,
    /// Why pruning fails, for as long as it does.
    pub trouble: published::Writer<Option<String>>,
}

pub(crate) struct SnapshotWriter {
    shared: Handles,
    disk: Disk,
    sealer: Sealer,
    jobs: Receiver<Job>,
    next: Option<Job>,
    stopping: bool,
    tidied_at: Instant,
}

impl SnapshotWriter {
    pub(crate) fn new(shared: Handles, sealer: Sealer, jobs: Receiver<Job>) -> Self {
        Self {
            shared,
            disk: sealer.disk.clone(),
            sealer,
            jobs,
            next: None,
            stopping: false,
            tidied_at: Instant::now(),
        }
    }

    /// Runs until the execution thread has gone.
    pub(crate) fn run(mut self) {
        while !self.stopping {
            match self.next.take().map(|job| (job.wanted.clone(), self.keep(job))) {
                None => drop(self.rest(PRUNING_PERIOD)),
                Some((wanted, Err(error))) if !self.stopping && wanted.check().is_ok() => {
                    tracing::warn!("no snapshot: {error:#}")
                }
                Some(_) => {}
            }
            self.tidy();
        }
    }

    /// Frees what is no longer needed.
    fn tidy(&mut self) {
        let Handles { config, snapshot_store, trouble, .. } = &self.shared;
        let reserve = config.admission.min_free_mib.saturating_mul(2 << 20);
        snapshot_store.end_loans(!self.disk.free_bytes().is_ok_and(|free| free >= reserve));
        let pruned = self.prune().and_then(|()| Ok(snapshot_store.release_spares()?));
        snapshot_store.holds_up_retention.store(self.exceeded_budget().is_some(), Relaxed);
        let failure = pruned.err().map(|error| format!("cannot prune history: {error:#}"));
        let earlier = std::mem::replace(&mut *trouble.lock(), failure.clone());
        if let (Some(failure), None) = (failure, earlier) {
            tracing::warn!("{failure}");
        }
        self.tidied_at = Instant::now();
    }

    /// A snapshot can take minutes to write, and wait for its certificate until pruning has made room.
    fn pause(&mut self, time: Duration) -> io::Result<()> {
        if self.tidied_at.elapsed() >= PRUNING_PERIOD {
            self.tidy();
        }
        self.rest(time)
    }

    fn keep(&mut self, Job { contents, block, wanted }: Job) -> Result<()> {
        let Begun { snapshot, is_close } = contents;
        let (started, height) = (Instant::now(), block.checkpoint.height);
        let draft = self.shared.snapshot_store.make_room(Origin::Own)?;
        self.check_room()?;
        // Half the time, the disk and the core are left to the chain.
        let mut resumed = Instant::now();
        snapshot.save_paced(&draft, || {
            wanted.check()?;
            self.pause(resumed.elapsed())?;
            resumed = Instant::now();
            self.check_room()
        })?;
        if height == Height(0) {
            self.shared.snapshot_store.add_genesis(&draft)?;
            tracing::info!(took_ms = started.elapsed().as_millis(), "saved the genesis");
            return Ok(());
        }

        match self
            .sealer
            .clone()
            .seal(&block, |time| wanted.check().and_then(|()| self.pause(time)))
        {
            Ok(seal) => self.shared.snapshot_store.add(&draft, seal)?,
            Err(error) => {
                fs::remove_file(&draft)?;
                return Err(error);
            }
        }
        let took_ms = started.elapsed().as_millis();
        tracing::info!(height = height.0, took_ms, "saved a snapshot");
        if is_close {
            let saved = self.shared.snapshot_store.newest_below(height + 1);
            let saved = saved.filter(|saved| saved.checkpoint().height == height);
            let saved = saved.context("a snapshot from peers has overtaken a day's close")?;
            Closings::of(&self.shared.config).add(&saved).context("cannot keep a day's close")?;
            tracing::info!(height = height.0, "kept a day's close");
        }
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
        let budget = self.shared.config.history.retention_bytes();
        budget
            .map(|it| self.shared.snapshot_store.left_of(it))
            .filter(|&it| self.disk.used_bytes() > it)
    }

    fn prune(&self) -> Result<()> {
        let Some(budget) = self.exceeded_budget() else { return Ok(()) };
        let Handles { config, genesis, certification, snapshot_store, .. } = &self.shared;
        let is_full = self.disk.check_room().is_err();
        // On a disk that is full the chain stands still, so no other snapshot falls due and no result ages.
        if is_full {
            snapshot_store.delete_the_older()?;
        }
        let Some(keep) = snapshot_store.oldest() else { return Ok(()) };
        if is_full {
            return Ok(self.disk.prune(budget, keep)?);
        }
        let kept_ms = config.history.results_kept_ms(genesis);
        let progress = certification.progress();
        let since =
            self.disk.reader().recent_since(progress.certified, progress.certified_time, kept_ms);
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

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use prometheus_client::metrics::histogram::Histogram;
    use tallyrun_consensus::Record;
    use tallyrun_executor::Executor;
    use tallyrun_protocol::{
        Aggregate, Block, BlockBody, CheckpointProof, CommittedBlock, Committee, StateCertificate,
        Timestamp, ValidatorId, bls, development, validity::genesis_block,
    };
    use tallyrun_state::{Seal, State};
    use tallyrun_store::Store;

    use super::*;
    use crate::{certification::ExecutedBlock, snapshots::job::Wanted};

    #[test]
    fn pruning_goes_on_while_a_snapshot_waits_for_its_certificate() {
        let dir = tempfile::tempdir().unwrap();
        let genesis = Arc::new(development::genesis(4, 0, Timestamp(0)));
        let usual = tallyrun_store::Config::new(genesis.network(), ValidatorId(0));
        let small_files = tallyrun_store::Config { segment_bytes: 1_000, ..usual };
        let mut store = Store::open(dir.path(), small_files).unwrap().0;
        let snapshot_store = Arc::new(SnapshotStore::new(dir.path()));
        let mut state = State::genesis(&genesis, None).unwrap();
        let mut block = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        for height in (1..=50).map(Height) {
            block =
                Block::new(BlockBody { height, parent: block.id(), ..BlockBody::clone(&block) });
            state.execute(&block, &[], &[], &Executor::serial());
            let committed = CommittedBlock { block: block.clone(), qc: None, batches: Vec::new() };
            store.append(&Record::Commit(committed)).unwrap();
            if [10, 40].contains(&height.0) {
                let draft = snapshot_store.make_room(Origin::Own).unwrap();
                state.snapshot().unwrap().save(&draft).unwrap();
                let quorum =
                    Aggregate { signers: Default::default(), signature: bls::Signature([0; 96]) };
                let certificate = StateCertificate { checkpoint: state.checkpoint(), quorum };
                let proof = CheckpointProof { links: Vec::new(), certificate };
                snapshot_store.add(&draft, Seal { proof, block: block.clone() }).unwrap();
            }
        }
        store.disk().sync().unwrap();

        let config = toml::toml! {
            genesis = ""
            key = ""
            data = ""
            peers = { listen = "127.0.0.1:0", addresses = [] }
            history = { retention_mib = 0 }
        };
        let shared = Handles {
            config: Arc::new(config.try_into::<Config>().unwrap()),
            genesis,
            certification: Certification::open(Histogram::new([]), dir.path()).unwrap().into(),
            snapshot_store,
            trouble: Default::default(),
        };
        let sealer =
            Sealer { history: store.reader(), disk: store.disk(), results: store.results() };
        let ((jobs, begun), execution) = (mpsc::channel(), Arc::new(()));
        let block = ExecutedBlock::stored(state.checkpoint(), Default::default()).into();
        let wanted = Wanted(Arc::downgrade(&execution));
        let contents = Begun { snapshot: state.snapshot().unwrap(), is_close: false };
        jobs.send(Job { contents, block, wanted }).unwrap();
        let writer = thread::spawn(|| SnapshotWriter::new(shared, sealer, begun).run());
        let started = Instant::now();
        while store.reader().floor() < Height(20) {
            assert!(started.elapsed() < Duration::from_secs(60), "nothing is pruned");
            thread::sleep(Duration::from_millis(20));
        }
        drop(jobs);
        writer.join().unwrap();
    }
}
