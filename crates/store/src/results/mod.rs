//! The recomputable side: each executed height's checkpoint and results, searchable by envelope.

mod upkeep;

use std::{path::Path, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyrun_protocol::{BlockResults, Checkpoint, Digest, Height, StateCertificate, Timestamp};

pub(crate) use self::upkeep::Upkeep;
use crate::{
    Config, Error, Result,
    chain::History,
    folder::{self, Folder},
    ids::Ids,
    layout,
    log::{Log, Place},
};

/// The execution thread's handle.
#[derive(Clone, Debug)]
pub struct Results {
    pub(crate) executed: Arc<Executed>,
    pub(crate) history: Arc<History>,
    pub(crate) _folder: Arc<Folder>,
}

impl Results {
    /// Records an executed height, which readers see at once and the disk within about a second.
    ///
    /// A height that is already held is only compared. Skipping heights, as after a snapshot from
    /// a peer, makes them pruned until they are filled in.
    pub fn append(&self, checkpoint: &Checkpoint, results: &BlockResults) -> Result<()> {
        self.executed.append(checkpoint, results)
    }

    /// Offers a verified certificate to readers before any committed block carries it.
    pub fn certify(&self, certificate: &StateCertificate) {
        self.history.certify(certificate);
    }

    /// Makes the results so far durable. A restart does not execute the heights up to its
    /// snapshot again, so do this before relying on one.
    pub fn sync(&self) -> Result<()> {
        self.executed.log.sync()
    }
}

/// A record is a heading and then the results.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Heading {
    checkpoint: Checkpoint,
    /// No height is missing from this one on.
    unbroken_from: Height,
}

#[derive(Debug)]
pub(crate) struct Executed {
    pub log: Log,
    /// Absent in a folder that is only being inspected.
    ids: Option<Ids>,
    /// The last record. It is held while appending.
    last: Mutex<Option<(Heading, Place)>>,
}

impl Executed {
    /// Carries on without results that it finds damaged: they then count as pruned.
    pub(crate) fn open(dir: &Path, config: &Config) -> Result<Self> {
        Self::load(dir, config).or_else(|error| {
            let Error::Damaged { path, .. } = &error else { return Err(error) };
            let aside = dir.with_extension("damaged");
            let (file, moved_to) = (path.display(), aside.display());
            tracing::warn!(%file, %moved_to, "results are damaged; carrying on without the old ones");
            folder::remove(&aside)?;
            folder::rename(dir, &aside)?;
            Self::load(dir, config)
        })
    }

    fn load(dir: &Path, config: &Config) -> Result<Self> {
        let mut last = None;
        // Results are a fraction of the chain, and retention drops both in step.
        let log = Log::open(dir, config.segment_bytes.div_ceil(4), replay(&mut last))?;
        let mut executed = Self::new(log, last);
        let (floor, top) = (executed.log.floor(), executed.log.last_height());
        let (ids, next) =
            Ids::open(&dir.join(layout::IDS), config.staggered_ids_per_run(), floor, top)?;
        let mut next = executed.log.next_held(next)?;
        while let Some((height, place)) = next {
            let (heading, results): (Heading, BlockResults) = executed.log.read(place)?;
            ids.add(height, heading.checkpoint.time, &results);
            // Opening the log synced it.
            match ids.flush(|| Ok(())) {
                Ok(()) | Err(Error::Full(_)) => {}
                Err(error) => return Err(error),
            }
            next = executed.log.next_held(height + 1)?;
        }
        executed.ids = Some(ids);
        Ok(executed)
    }

    pub(crate) fn inspect(dir: &Path) -> Result<Self> {
        let mut last = None;
        let log = Log::inspect(dir, replay(&mut last))?;
        Ok(Self::new(log, last))
    }

    fn new(log: Log, last: Option<(Heading, Place)>) -> Self {
        if let Some((heading, _)) = last {
            let begins = |place| Ok(log.read::<Heading>(place)?.unbroken_from);
            log.recover_ranges(heading.unbroken_from..=heading.checkpoint.height, begins);
        }
        Self { log, ids: None, last: last.into() }
    }

    fn append(&self, checkpoint: &Checkpoint, results: &BlockResults) -> Result<()> {
        let (height, mut last) = (checkpoint.height, self.last.lock());
        let unbroken_from = match *last {
            Some((last, _)) if height <= last.checkpoint.height => return self.compare(checkpoint),
            Some((last, _)) if height == last.checkpoint.height + 1 => last.unbroken_from,
            _ => height,
        };
        if self.log.should_roll() {
            self.log.roll(Vec::from_iter(last.map(|(_, place)| place)));
        }
        let heading = Heading { checkpoint: *checkpoint, unbroken_from };
        *last = Some((heading, self.log.append(Some(height), &(heading, results))));
        self.ids.iter().for_each(|ids| ids.add(height, checkpoint.time, results));
        // Only now may a search claim to have covered this height.
        self.log.publish(unbroken_from..=height);
        match self.log.spill() {
            // The chain stops on a full disk, so little more will come.
            Err(Error::Full(_)) => Ok(()),
            spilled => spilled,
        }
    }

    fn compare(&self, checkpoint: &Checkpoint) -> Result<()> {
        match self.checkpoint(checkpoint.height) {
            Ok(Some(held)) if held != *checkpoint => {
                Err(Error::Conflict { path: self.log.dir().into(), height: held.height })
            }
            Ok(_) | Err(Error::Pruned) => Ok(()),
            // Execution needs nothing from old results, and a certificate will check it anyway.
            Err(error @ Error::Damaged { .. }) => {
                tracing::warn!("{error}");
                Ok(())
            }
            Err(error) => Err(error),
        }
    }

    pub(crate) fn checkpoint(&self, height: Height) -> Result<Option<Checkpoint>> {
        Ok(self.record::<Heading>(height)?.map(|heading| heading.checkpoint))
    }

    pub(crate) fn results(&self, height: Height) -> Result<Option<(Checkpoint, BlockResults)>> {
        let record = self.record::<(Heading, _)>(height)?;
        Ok(record.map(|(heading, results)| (heading.checkpoint, results)))
    }

    fn record<T: DeserializeOwned>(&self, height: Height) -> Result<Option<T>> {
        self.log.find(height)?.map(|place| self.log.read(place)).transpose()
    }

    pub(crate) fn candidates(&self, id: &Digest, since: Timestamp) -> Result<Vec<Height>> {
        self.ids.as_ref().map_or(Ok(Vec::new()), |ids| ids.candidates(id, since))
    }

    pub(crate) fn is_indexed(&self) -> bool {
        self.ids.is_some()
    }

    /// The index is counted whole.
    pub(crate) fn bytes_from(&self, height: Height) -> Result<u64> {
        Ok(self.log.bytes_from(height)? + self.ids.as_ref().map_or(0, Ids::bytes))
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.log.bytes() + self.ids.as_ref().map_or(0, Ids::bytes)
    }
}

fn replay(
    last: &mut Option<(Heading, Place)>,
) -> impl FnMut(Place, &[u8]) -> Option<Option<Height>> {
    |place, record| {
        let (heading, _) = last.insert((postcard::from_bytes(record).ok()?, place));
        Some(Some(heading.checkpoint.height))
    }
}
