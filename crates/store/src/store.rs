//! Opening a data folder, and the handles that write to it.

use std::{path::Path, sync::Arc};

use parking_lot::Mutex;
use tallyrun_consensus::{Record, Recovered, Safety};
use tallyrun_protocol::{BlockResults, Checkpoint, Digest, Height, Qc, Timestamp, ValidatorId};

use crate::{
    Error, Heights, Reader, Result, Results,
    backfill::{Backfill, WholeHeight},
    chain::Chain,
    folder::Folder,
    layout,
    results::{Executed, Recomputed, Upkeep},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// A folder is refused to any other network or validator than the one that made it.
    pub network: Digest,
    pub validator: ValidatorId,
    /// The size of the chain's files: what a start scans, and what retention drops at a time.
    pub segment_bytes: u32,
    /// The most envelope ids to gather in memory before they are written out.
    pub ids_per_run: u64,
    /// How large a stretch of filled-in history may grow. Retention drops one at a time.
    pub stretch_bytes: u64,
    /// The last of the disk is for the chain. Work that can wait leaves this much free.
    pub reserved_bytes: u64,
}

impl Config {
    pub fn new(network: Digest, validator: ValidatorId) -> Self {
        Self {
            network,
            validator,
            segment_bytes: 64 << 20,
            ids_per_run: 1 << 17,
            stretch_bytes: u64::MAX,
            reserved_bytes: 0,
        }
    }

    /// All validators see the same envelopes, and should not all be writing them at once.
    pub(crate) fn staggered_ids_per_run(&self) -> u64 {
        self.ids_per_run - self.ids_per_run * (u64::from(self.validator.0) * 37 % 128) / 256
    }
}

/// The consensus thread's handle. The folder stays locked until this and every [`Disk`] and
/// [`Results`] are dropped. Dropping does not sync the chain.
#[derive(Debug)]
pub struct Store {
    chain: Chain,
    _upkeep: Upkeep,
    disk: Disk,
}

impl Store {
    /// Makes the first state of a validator that has never signed anything.
    pub fn create(dir: &Path, config: Config) -> Result<()> {
        let (mut store, recovered) = Self::open(dir, config)?;
        if recovered.safety.is_some() || recovered.root.is_some() {
            return Err(Error::Exists(dir.into()));
        }
        store.append(&Record::Safety(Safety::default()))?;
        store.disk.sync()
    }

    /// Everything recovered is durable. A missing or empty folder is a lost disk: it opens, and
    /// has no [`Recovered::safety`].
    pub fn open(dir: &Path, config: Config) -> Result<(Self, Recovered)> {
        let folder =
            Arc::new(Folder::claim(dir, config.network, config.validator, config.reserved_bytes)?);
        let (chain, recovered) = Chain::open(&dir.join(layout::CHAIN), config.segment_bytes)?;
        let open_results = |dir: &Path| Executed::open(dir, &config, &folder);
        let executed = open_results(&dir.join(layout::RESULTS))?;
        let recomputed = Recomputed::open(&dir.join(layout::RECOMPUTED), open_results)?;
        let backfill = Backfill::open(&dir.join(layout::BACKFILL), &config, &folder)?;
        let reader = Reader::new(dir, chain.history.clone(), executed, backfill, recomputed);
        let _upkeep = Upkeep::start(reader.clone(), folder.clone())?;
        let disk = Disk { config, reader, pruning: Arc::default(), folder };
        Ok((Self { chain, _upkeep, disk }, recovered))
    }

    /// Readers see the record at once; it is durable after the next [`Disk::sync`] to begin.
    ///
    /// This waits for the disk only when 32 MiB are waiting for it. After [`Error::Full`] the
    /// record is appended all the same, but the caller should hold back until a sync succeeds.
    /// Any other error is fatal.
    pub fn append(&mut self, record: &Record) -> Result<()> {
        match record {
            Record::Stranded(blocks) => self.disk.reader.stranded.keep(blocks),
            _ => self.chain.append(record),
        }
    }

    /// The damage at which [`Recovered::epochs`] ends, if it does. The proofs from there on must be appended again.
    pub fn lost_proof(&self) -> Option<&Error> {
        self.chain.lost_proof.as_ref()
    }

    /// The QC of the last committed block, and each that was stored as the highest since about its commit. Call it
    /// before anything is appended.
    pub fn recent_qcs(&self) -> Result<Vec<Qc>> {
        self.chain.recent_qcs()
    }

    pub fn disk(&self) -> Disk {
        self.disk.clone()
    }

    pub fn results(&self) -> Results {
        let (executed, history) = (self.disk.reader.executed.clone(), self.chain.history.clone());
        Results { executed, history, folder: self.disk.folder.clone() }
    }

    pub fn reader(&self) -> Reader {
        self.disk.reader.clone()
    }
}

/// The handle for what blocks.
#[derive(Clone, Debug)]
pub struct Disk {
    config: Config,
    reader: Reader,
    /// Held while pruning. The checkpoints of the results below this height have been saved.
    pruning: Arc<Mutex<Height>>,
    folder: Arc<Folder>,
}

impl Disk {
    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// Makes every record appended before the call durable, with one write and one sync, while
    /// appending goes on. After [`Error::Full`] it may be tried again; any other error is fatal.
    pub fn sync(&self) -> Result<()> {
        self.reader.stranded.write_before(|| self.reader.history.log.sync())
    }

    /// Fails for good once a sync has failed anywhere else in the folder, which is fatal too.
    pub fn check_syncs(&self) -> Result<()> {
        self.folder.check_syncs()
    }

    /// The space left on the file system.
    pub fn free_bytes(&self) -> Result<u64> {
        self.folder.free_bytes()
    }

    /// Fails once no more than [`Config::reserved_bytes`] are free.
    pub fn check_room(&self) -> Result<()> {
        self.folder.check_room(0)
    }

    /// The size of all history: the chain, the results, what was filled in, and their indexes.
    pub fn used_bytes(&self) -> u64 {
        let Reader { history, executed, backfill, recomputed, .. } = &self.reader;
        history.log.bytes() + executed.bytes() + recomputed.bytes() + backfill.bytes_from(Height(0))
    }

    /// About how much of that is for `height` and later ones.
    pub fn used_bytes_from(&self, height: Height) -> Result<u64> {
        let Reader { history, executed, backfill, .. } = &self.reader;
        Ok(history.log.bytes_from(height)?
            + executed.bytes_from(height)?
            + backfill.bytes_from(height))
    }

    /// How many stretches of filled-in history there are. Each keeps a few files open.
    pub fn stretches(&self) -> usize {
        self.reader.backfill.stretches().len()
    }

    /// Keeps verified checkpoints of heights that are not held, durably and for good.
    pub fn fill_checkpoints(&self, checkpoints: &[Checkpoint]) -> Result<()> {
        self.folder.watch(self.reader.checkpoints.put(checkpoints.iter().copied().map(Ok)))
    }

    /// Lets go of the stranded blocks whose heights have all been filled in.
    pub fn release_stranded(&self) -> Result<()> {
        let held = self.reader.whole_heights();
        self.reader
            .stranded
            .remove(|heights| Heights::from_iter([heights]).without(&held).count() == 0)
    }

    /// Fills in verified results without their blocks, durably. Their heights must rise.
    pub fn fill_results(&self, heights: &[(Checkpoint, BlockResults)]) -> Result<()> {
        self.folder.watch(self.reader.recomputed.add(heights, &self.config, &self.folder))
    }

    /// Fills in heights that are not held, durably. They must be consecutive, the highest first, and
    /// verified. Keeping their index in shape can take long: that calls `pause` after each write, and
    /// is left for next time if `pause` returns false.
    pub fn fill(&self, heights: &[WholeHeight], pause: impl FnMut() -> bool) -> Result<()> {
        if heights.is_empty() {
            return Ok(());
        }
        let stretch =
            self.folder.watch(self.reader.backfill.add(heights, &self.config, &self.folder))?;
        let merged = stretch.merge(|bytes| self.folder.check_room(bytes).is_ok(), pause);
        // Retention may have taken its files meanwhile.
        if stretch.is_removed() { Ok(()) } else { merged }
    }

    /// Drops the oldest history until the rest fits the budget, but keeps the height `keep` and
    /// all above it whatever their size. `keep` is the oldest snapshot that a restart may use.
    /// The checkpoints of what is dropped stay, outside the budget.
    pub fn prune(&self, budget_bytes: u64, keep: Height) -> Result<()> {
        self.folder.watch(self.drop_oldest(budget_bytes, keep, keep))
    }

    /// The same, but it also keeps the results that a [search](Reader::find) from `since` on needs.
    pub fn prune_sparing_results(
        &self,
        budget_bytes: u64,
        keep: Height,
        since: Timestamp,
    ) -> Result<()> {
        let keep_results = self.reader.last_results_by(since).min(keep);
        self.folder.watch(self.drop_oldest(budget_bytes, keep, keep_results))
    }

    fn drop_oldest(&self, budget_bytes: u64, keep: Height, keep_results: Height) -> Result<()> {
        let Reader { history, executed, backfill, recomputed, .. } = &self.reader;
        let mut saved_below = self.pruning.lock();
        let excess = || self.used_bytes().saturating_sub(budget_bytes);
        loop {
            // The logs go as far as the lowest stretch, then that goes, and so on.
            let stretch = backfill.lowest().filter(|stretch| stretch.top() < keep_results);
            history.log.prune(excess(), stretch.as_ref().map_or(keep, |stretch| stretch.top()))?;
            let floor = history.log.floor().min(keep_results);
            let dropped = Heights::from_iter([*saved_below..=Height(floor.0.saturating_sub(1))]);
            self.save_checkpoints(&dropped.intersection(&self.reader.with_results()))?;
            *saved_below = floor;
            // The index of the results follows in its next upkeep.
            executed.log.prune(u64::MAX, floor)?;
            recomputed.prune(floor)?;
            self.reader.stranded.remove(|heights| *heights.end() < floor)?;
            match stretch {
                Some(stretch) if excess() > 0 => {
                    self.save_checkpoints(&stretch.held())?;
                    backfill.remove(&stretch)?;
                }
                _ => return Ok(()),
            }
        }
    }

    /// Those that are damaged, or find no space or a bad sector, are left to be fetched: a full disk must be pruned.
    fn save_checkpoints(&self, heights: &Heights) -> Result<()> {
        let heights = heights.ranges().flat_map(|range| range.start().0..=range.end().0);
        let checkpoints =
            heights.filter_map(|height| match self.reader.checkpoint(Height(height)) {
                Err(Error::Pruned | Error::Damaged { .. }) => None,
                read => read.transpose(),
            });
        match self.reader.checkpoints.put(checkpoints) {
            Err(error) if matches!(error, Error::Full(_)) || error.is_bad_sector() => Ok(()),
            saved => saved,
        }
    }
}
