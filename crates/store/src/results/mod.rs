//! The recomputable side: each executed height's checkpoint and results, searchable by envelope.

mod packing;
mod recomputed;
mod upkeep;

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyrun_executor::{Engine, Executor, Team};
use tallyrun_protocol::{
    BlockResults, Checkpoint, Digest, Height, Notice, StateCertificate, Timestamp,
};

pub(crate) use self::{recomputed::Recomputed, upkeep::Upkeep};
use crate::{
    Config, Error, Heights, Result,
    chain::History,
    damage::Damage,
    folder::Folder,
    ids::Ids,
    layout,
    log::{Last, Log, Place, unless_damaged},
};

/// The execution thread's handle.
#[derive(Clone, Debug)]
pub struct Results {
    pub(crate) executed: Arc<Executed>,
    pub(crate) history: Arc<History>,
    pub(crate) folder: Arc<Folder>,
}

impl Results {
    /// Records an executed height, which readers see at once and the disk within about a second.
    ///
    /// A height that is already held is only compared. Skipping heights, as after a snapshot from
    /// a peer, makes them pruned until they are filled in.
    pub fn append(&self, checkpoint: &Checkpoint, results: &BlockResults) -> Result<()> {
        self.append_on(Executor::serial().team(0), checkpoint, results)
    }

    /// The same, with these threads to pack the notices and to hash their ids.
    pub fn append_on(
        &self,
        team: Team<'_>,
        checkpoint: &Checkpoint,
        results: &BlockResults,
    ) -> Result<()> {
        self.executed.append(team, checkpoint, results)
    }

    /// Lets the folder hold what release 0.3.0 cannot read, which takes less room. There is no way back.
    pub fn raise_format(&self) -> Result<()> {
        self.folder.raise_format()
    }

    /// Offers a verified certificate to readers before any committed block carries it.
    pub fn certify(&self, certificate: &StateCertificate) {
        self.history.certify(certificate);
    }

    /// Makes the results so far durable. A restart does not execute the heights up to its
    /// snapshot again, so do this before relying on one.
    pub fn sync(&self) -> Result<()> {
        self.folder.watch(self.executed.log.sync())
    }
}

/// A record is a heading and then the results. Since format 5 their notices are not among them, but follow
/// in their [`packing`].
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
    pub ids: Option<Ids>,
    /// The last record. It is held while appending.
    last: Mutex<Option<(Heading, Place)>>,
    damage: Damage,
    may_pack: Arc<AtomicBool>,
}

impl Executed {
    /// Carries on without results that it finds damaged: they then count as a gap.
    pub(crate) fn open(dir: &Path, config: &Config, folder: &Folder) -> Result<Self> {
        // Results are a fraction of the chain, and retention drops both in step.
        let (log, last) = Log::salvage(dir, config.segment_bytes.div_ceil(4), key)?;
        let mut executed = Self { may_pack: folder.may_pack.clone(), ..Self::new(log, last)? };
        let (floor, top) = (executed.log.floor(), executed.log.last_height());
        let (ids, mut next, unread) =
            Ids::open(&dir.join(layout::IDS), folder, config.staggered_ids_per_run(), floor, top)?;
        executed.damage.note(unread);
        next = next.max(Height(1));
        while next <= top {
            next = executed.index(next, &ids)?;
            // Opening the log synced it.
            ids.tidy(floor, &|bytes| folder.check_room(bytes).is_ok())?;
        }
        executed.ids = Some(ids);
        Ok(executed)
    }

    /// Adds `height` to the index unless it was skipped, and returns the next that may be held.
    pub(crate) fn index(&self, height: Height, ids: &Ids) -> Result<Height> {
        match self.results(height) {
            Ok(Some((checkpoint, results))) => ids.add(height, checkpoint.time, &results),
            Err(Error::Damaged { .. }) => ids.add_unread(height),
            Ok(None) | Err(Error::Pruned) => {
                let held = unless_damaged(self.log.next_held(height))?.flatten();
                let starts = self.log.ranges().into_iter().map(|range| *range.start());
                let later = starts.chain(held.map(|(held, _)| held)).filter(|&it| it > height);
                return Ok(later.min().unwrap_or(height + 1));
            }
            Err(error) => return Err(error),
        }
        Ok(height + 1)
    }

    pub(crate) fn inspect(dir: &Path) -> Result<Self> {
        Log::inspect_leniently(dir, key).and_then(|(log, last)| Self::new(log, last))
    }

    fn new(log: Log, last: Last) -> Result<Self> {
        let with_heading = |(_, place)| log.read::<Heading>(place).map(|heading| (heading, place));
        let last = last.map(with_heading).transpose()?;
        if let Some((heading, _)) = last {
            let begins = |place| Ok(log.read::<Heading>(place)?.unbroken_from);
            log.recover_ranges(heading.unbroken_from..=heading.checkpoint.height, begins);
        }
        Ok(Self {
            log,
            ids: None,
            last: last.into(),
            damage: Damage::default(),
            may_pack: Arc::default(),
        })
    }

    pub(crate) fn held(&self) -> Heights {
        self.damage.spares(self.log.ranges())
    }

    fn append(
        &self,
        team: Team<'_>,
        checkpoint: &Checkpoint,
        results: &BlockResults,
    ) -> Result<()> {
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
        let (whole, packed): (&[Notice], _) = match self.may_pack.load(SeqCst) {
            true => (&[], packing::pack(&results.notices, checkpoint.time, team)),
            false => (&results.notices, Vec::new()),
        };
        let record = (heading, &results.envelopes, whole);
        *last = Some((heading, self.log.append_with(Some(height), &record, &packed)));
        self.ids.iter().for_each(|ids| ids.add_on(team, height, checkpoint.time, results));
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
            // Execution needs nothing from old results, and a certificate will check it anyway.
            Ok(_) | Err(Error::Pruned | Error::Damaged { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn checkpoint(&self, height: Height) -> Result<Option<Checkpoint>> {
        self.record(height, |bytes| Some(postcard::from_bytes::<Heading>(bytes).ok()?.checkpoint))
    }

    pub(crate) fn results(&self, height: Height) -> Result<Option<(Checkpoint, BlockResults)>> {
        self.record(height, |bytes| {
            let ((Heading { checkpoint, .. }, mut results), packed) =
                postcard::take_from_bytes::<(_, BlockResults)>(bytes).ok()?;
            results.notices.extend(packing::unpack(packed, checkpoint.time)?);
            Some((checkpoint, results))
        })
    }

    fn record<T>(&self, height: Height, parse: fn(&[u8]) -> Option<T>) -> Result<Option<T>> {
        let place = match self.log.ranges().iter().any(|range| range.contains(&height)) {
            true => self.log.find_appended(height).map(Some),
            false => self.log.find(height),
        };
        let record =
            place.and_then(|place| place.map(|place| self.log.read_with(place, parse)).transpose());
        self.damage.watch(height, record)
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

fn key(record: &[u8]) -> Option<Option<Height>> {
    Some(Some(postcard::from_bytes::<Heading>(record).ok()?.checkpoint.height))
}
