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
    heights::Range,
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
    log: Log,
    /// Absent in a folder that is only being inspected.
    ids: Option<Ids>,
    last: Mutex<Option<Heading>>,
    /// The ranges that came before heights were skipped.
    earlier: Mutex<Vec<Range>>,
    /// Held while appending.
    last_place: Mutex<Option<Place>>,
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
        let (floor, top) = (executed.log.floor(), executed.span().1);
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
        let (last, last_place) = last.unzip();
        let begins = |place| Ok(log.read::<Heading>(place)?.unbroken_from);
        let earlier = last.map_or(Vec::new(), |last| log.ranges_below(last.unbroken_from, begins));
        Self {
            log,
            ids: None,
            earlier: earlier.into(),
            last: last.into(),
            last_place: last_place.into(),
        }
    }

    fn append(&self, checkpoint: &Checkpoint, results: &BlockResults) -> Result<()> {
        let mut last_place = self.last_place.lock();
        let (height, last) = (checkpoint.height, *self.last.lock());
        let unbroken_from = match last {
            Some(last) if height <= last.checkpoint.height => return self.compare(checkpoint),
            Some(last) if height == last.checkpoint.height + 1 => last.unbroken_from,
            Some(last) => {
                self.earlier.lock().push(last.unbroken_from..=last.checkpoint.height);
                height
            }
            None => height,
        };
        if self.log.should_roll() {
            self.log.roll(Vec::from_iter(*last_place));
        }
        let heading = Heading { checkpoint: *checkpoint, unbroken_from };
        *last_place = Some(self.log.append(Some(height), &(heading, results)));
        self.ids.iter().for_each(|ids| ids.add(height, checkpoint.time, results));
        // Only now may a search claim to have covered this height.
        *self.last.lock() = Some(heading);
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

    /// The first and the last of the heights that are all held.
    pub(crate) fn span(&self) -> (Height, Height) {
        let last = *self.last.lock();
        last.map_or((Height(1), Height(0)), |last| (self.first(&last), last.checkpoint.height))
    }

    /// All heights that are held. Some of the ranges may be empty.
    pub(crate) fn ranges(&self) -> Vec<Range> {
        let ((first, last), floor) = (self.span(), self.log.floor());
        let earlier = self.earlier.lock();
        let earlier = earlier.iter().map(|range| floor.max(*range.start())..=*range.end());
        earlier.chain([first..=last]).collect()
    }

    fn first(&self, last: &Heading) -> Height {
        last.unbroken_from.max(self.log.floor())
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

    /// The index follows in its next upkeep.
    pub(crate) fn prune(&self, keep: Height) -> Result<()> {
        self.log.prune(u64::MAX, keep)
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
