//! One run of consecutive heights that were filled in, the highest first.
//!
//! It is an ordinary log with an ordinary index of envelopes. Those want their keys to rise, so both
//! are keyed by *depth*: the stretch's top height has depth 1, the one below it depth 2, and so on.

use std::{
    path::Path,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyrun_protocol::{
    Batch, Block, BlockResults, Checkpoint, CommittedBlock, Digest, Height, Qc, Timestamp,
    ValidatorId,
};

use super::WholeHeight;
use crate::{
    Error, Result, folder,
    heights::Range,
    ids::Ids,
    layout,
    log::{Log, Place},
};

/// An index that is being rebuilt is written out after this many heights, to bound its memory.
const HEIGHTS_PER_REBUILT_RUN: u64 = 64;

/// Every record begins with one. A heading has its depth, and a batch or a list of results has none.
type Depth = Option<Height>;

/// Is written after the records that it points to, so a height is held whole or not at all.
#[derive(Serialize, Deserialize)]
struct Heading {
    checkpoint: Checkpoint,
    results: Place,
    /// In the order of execution, each with its lane and sequence.
    batches: Vec<(ValidatorId, u64, Place)>,
    block: Block,
    qc: Option<Qc>,
}

#[derive(Debug)]
pub(crate) struct Stretch {
    top: Height,
    log: Log,
    /// Absent in a folder that is only being inspected.
    ids: Option<Ids>,
    /// The depth and place of the last heading.
    deepest: Mutex<Option<(Height, Place)>>,
    removed: AtomicBool,
}

impl Stretch {
    pub(super) fn open(dir: &Path, top: Height, segment_bytes: u32) -> Result<Self> {
        let mut deepest = None;
        let log = Log::open(dir, segment_bytes, replay(&mut deepest))?;
        let mut stretch = Self::new(top, log, deepest);
        let last = stretch.depth();
        // Every save makes a run, so a stretch that has stopped growing has nothing in memory.
        let (ids, next) = Ids::open(&dir.join(layout::IDS), 1, Height(1), last)?;
        for depth in next.0..=last.0 {
            let (checkpoint, results) = stretch.results(stretch.mirror(Height(depth)))?;
            ids.add(Height(depth), checkpoint.time, &results);
            if depth == last.0 || depth.is_multiple_of(HEIGHTS_PER_REBUILT_RUN) {
                // Opening the log synced it.
                match ids.flush(|| Ok(())) {
                    Ok(()) | Err(Error::Full(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        stretch.ids = Some(ids);
        Ok(stretch)
    }

    pub(super) fn inspect(dir: &Path, top: Height) -> Result<Self> {
        let mut deepest = None;
        let log = Log::inspect(dir, replay(&mut deepest))?;
        Ok(Self::new(top, log, deepest))
    }

    fn new(top: Height, log: Log, deepest: Option<(Height, Place)>) -> Self {
        Self { top, log, ids: None, deepest: deepest.into(), removed: false.into() }
    }

    /// Turns a height into its depth, and a depth into its height.
    fn mirror(&self, key: Height) -> Height {
        Height(self.top.0 + 1 - key.0)
    }

    fn depth(&self) -> Height {
        self.deepest.lock().map_or(Height(0), |(depth, _)| depth)
    }

    pub(crate) fn top(&self) -> Height {
        self.top
    }

    pub(crate) fn heights(&self) -> Range {
        self.mirror(self.depth())..=self.top
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.log.bytes() + self.ids.as_ref().map_or(0, Ids::bytes)
    }

    pub(super) fn append(&self, WholeHeight { committed, checkpoint, results }: &WholeHeight) {
        let depth = self.mirror(checkpoint.height);
        assert_eq!(depth, self.depth() + 1, "a stretch grows by the height just below it");
        if self.log.should_roll() {
            self.log.roll(Vec::from_iter(self.deepest.lock().map(|(_, place)| place)));
        }
        let append_batch = |batch: &Batch| {
            (batch.lane, batch.tip().sequence, self.log.append(None, &(Depth::None, batch)))
        };
        let heading = Heading {
            checkpoint: *checkpoint,
            results: self.log.append(None, &(Depth::None, results)),
            batches: committed.batches.iter().map(append_batch).collect(),
            block: committed.block.clone(),
            qc: committed.qc.clone(),
        };
        let place = self.log.append(Some(depth), &(Some(depth), heading));
        self.index().add(depth, checkpoint.time, results);
        // Only now may a search claim to have covered this height.
        *self.deepest.lock() = Some((depth, place));
    }

    pub(super) fn save(&self) -> Result<()> {
        self.log.sync()?;
        self.index().flush(|| Ok(()))
    }

    /// Does the merges that are due in its index. See [`Ids::merge`].
    pub(crate) fn merge(
        &self,
        has_room: impl Fn(u64) -> bool,
        mut pause: impl FnMut() -> bool,
    ) -> Result<()> {
        while self.index().merge(Height(1), &has_room, &mut pause)? {}
        Ok(())
    }

    fn index(&self) -> &Ids {
        self.ids.as_ref().expect("a stretch that is written has an index")
    }

    pub(super) fn remove(&self) -> Result<()> {
        self.removed.store(true, SeqCst);
        remove_folder(self.log.dir())
    }

    // What follows is for heights that the stretch holds.

    pub(crate) fn checkpoint(&self, height: Height) -> Result<Checkpoint> {
        self.heading(height)
    }

    pub(crate) fn results(&self, height: Height) -> Result<(Checkpoint, BlockResults)> {
        let (checkpoint, results) = self.heading(height)?;
        Ok((checkpoint, self.read(results)?))
    }

    pub(crate) fn block(&self, height: Height) -> Result<(Block, Option<Qc>)> {
        let Heading { block, qc, .. } = self.heading(height)?;
        Ok((block, qc))
    }

    pub(crate) fn committed(&self, height: Height) -> Result<CommittedBlock> {
        let Heading { block, qc, batches, .. } = self.heading(height)?;
        let batches = batches.into_iter().map(|(_, _, place)| self.read(place));
        Ok(CommittedBlock { block, qc, batches: batches.collect::<Result<_>>()? })
    }

    /// Finds the lowest block whose cut has reached the batch, which is the one that ordered it.
    pub(crate) fn batch(&self, lane: ValidatorId, sequence: u64) -> Result<Option<Batch>> {
        let (Height(mut low), Height(mut high)) = self.heights().into_inner();
        while low <= high {
            let middle = low.midpoint(high);
            let Heading { block, batches, .. } = self.heading(Height(middle))?;
            let wanted = batches.iter().find(|batch| (batch.0, batch.1) == (lane, sequence));
            if let Some(&(_, _, place)) = wanted {
                return self.read(place).map(Some);
            }
            match block.cut.get(lane.index()) {
                Some(tip) if tip.sequence < sequence => low = middle + 1,
                _ => high = middle - 1,
            }
        }
        Ok(None)
    }

    pub(crate) fn candidates(&self, id: &Digest, since: Timestamp) -> Result<Vec<Height>> {
        let depths = self.ids.as_ref().map_or(Ok(Vec::new()), |ids| ids.candidates(id, since))?;
        Ok(depths.into_iter().map(|depth| self.mirror(depth)).collect())
    }

    /// Decodes as much of the start of a heading as `T` takes.
    fn heading<T: DeserializeOwned>(&self, height: Height) -> Result<T> {
        let place = self.unless_removed(self.log.find(self.mirror(height)))?;
        self.read(place.expect("the height is within the stretch"))
    }

    fn read<T: DeserializeOwned>(&self, place: Place) -> Result<T> {
        self.unless_removed(self.log.read::<(Depth, T)>(place)).map(|(_, body)| body)
    }

    /// Files that retention has taken from under a reader are not damaged.
    fn unless_removed<T>(&self, read: Result<T>) -> Result<T> {
        read.map_err(|error| if self.removed.load(SeqCst) { Error::Pruned } else { error })
    }
}

/// Renames it first, so that a start never finds a part of a stretch.
pub(super) fn remove_folder(dir: &Path) -> Result<()> {
    let doomed = dir.with_extension("removed");
    folder::remove(&doomed)?;
    folder::rename(dir, &doomed)?;
    folder::remove(&doomed).map(drop)
}

fn replay(deepest: &mut Option<(Height, Place)>) -> impl FnMut(Place, &[u8]) -> Option<Depth> {
    |place, record| {
        let depth: Depth = postcard::from_bytes(record).ok()?;
        *deepest = depth.map(|depth| (depth, place)).or(*deepest);
        Some(depth)
    }
}
