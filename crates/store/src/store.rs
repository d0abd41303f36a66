//! Opening a data folder, and the handles that write to it.

use std::{path::Path, sync::Arc};

use parking_lot::Mutex;
use tallyrun_consensus::{Record, Recovered, Safety};
use tallyrun_protocol::{Digest, Height, ValidatorId};

use crate::{
    Error, Reader, Result, Results,
    backfill::{Backfill, WholeHeight},
    chain::Chain,
    folder::Folder,
    layout,
    log::Log,
    results::{Executed, Upkeep},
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
        let executed = Arc::new(Executed::open(&dir.join(layout::RESULTS), &config)?);
        let _upkeep = Upkeep::start(executed.clone(), folder.clone())?;
        let backfill = Arc::new(Backfill::open(&dir.join(layout::BACKFILL), &config)?);
        let disk = Disk {
            config,
            chain: chain.history.log.clone(),
            executed,
            backfill,
            pruning: Arc::default(),
            folder,
        };
        Ok((Self { chain, _upkeep, disk }, recovered))
    }

    /// Readers see the record at once; it is durable after the next [`Disk::sync`] to begin.
    ///
    /// This waits for the disk only when 32 MiB are waiting for it. After [`Error::Full`] the
    /// record is appended all the same, but the caller should hold back until a sync succeeds.
    /// Any other error is fatal.
    pub fn append(&mut self, record: &Record) -> Result<()> {
        self.chain.append(record)
    }

    pub fn disk(&self) -> Disk {
        self.disk.clone()
    }

    pub fn results(&self) -> Results {
        let (executed, history) = (self.disk.executed.clone(), self.chain.history.clone());
        Results { executed, history, _folder: self.disk.folder.clone() }
    }

    pub fn reader(&self) -> Reader {
        let Disk { executed, backfill, .. } = &self.disk;
        Reader::new(self.chain.history.clone(), executed.clone(), backfill.clone())
    }
}

/// The handle for what blocks.
#[derive(Clone, Debug)]
pub struct Disk {
    config: Config,
    chain: Arc<Log>,
    executed: Arc<Executed>,
    backfill: Arc<Backfill>,
    pruning: Arc<Mutex<()>>,
    folder: Arc<Folder>,
}

impl Disk {
    /// Makes every record appended before the call durable, with one write and one sync, while
    /// appending goes on. After [`Error::Full`] it may be tried again; any other error is fatal.
    pub fn sync(&self) -> Result<()> {
        self.chain.sync()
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
        self.chain.bytes() + self.executed.bytes() + self.backfill.bytes_from(Height(0))
    }

    /// About how much of that is for `height` and later ones.
    pub fn used_bytes_from(&self, height: Height) -> Result<u64> {
        let logs = self.chain.bytes_from(height)? + self.executed.bytes_from(height)?;
        Ok(logs + self.backfill.bytes_from(height))
    }

    /// Fills in heights that are not held, durably. They must be consecutive, the highest first, and
    /// verified. Keeping their index in shape can take long: that calls `pause` after each write, and
    /// is left for next time if `pause` returns false.
    pub fn fill(&self, heights: &[WholeHeight], pause: impl FnMut() -> bool) -> Result<()> {
        if heights.is_empty() {
            return Ok(());
        }
        let stretch = self.backfill.add(heights, &self.config)?;
        stretch.merge(|bytes| self.folder.check_room(bytes).is_ok(), pause)
    }

    /// Drops the oldest history until the rest fits the budget, but keeps the height `keep` and
    /// all above it whatever their size. `keep` is the oldest snapshot that a restart may use.
    pub fn prune(&self, budget_bytes: u64, keep: Height) -> Result<()> {
        let _alone = self.pruning.lock();
        let excess = || self.used_bytes().saturating_sub(budget_bytes);
        loop {
            // The logs go as far as the lowest stretch, then that goes, and so on.
            let stretch = self.backfill.lowest().filter(|stretch| stretch.top() < keep);
            self.chain.prune(excess(), stretch.as_ref().map_or(keep, |stretch| stretch.top()))?;
            // The index of the results follows in its next upkeep.
            self.executed.log.prune(u64::MAX, self.chain.floor())?;
            match stretch {
                Some(stretch) if excess() > 0 => self.backfill.remove(&stretch)?,
                _ => return Ok(()),
            }
        }
    }
}
