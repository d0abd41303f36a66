//! Finding the end of a log after any kind of stop, by reading its last segment alone.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
};

use tallyrun_protocol::Height;

use super::{
    Log,
    frame::{self, Place, Position},
    mark::{Beginning, Mark},
    segment::{Opening, Segment},
    tail::Tail,
    writer::Writer,
};
use crate::{Error, Result, error::At, folder};

/// Is shown each record that was alive when the last segment began, and each since. Answers with
/// the height that the record was appended under, or `None` if it makes no sense.
pub(crate) trait Replay: FnMut(Place, &[u8]) -> Option<Option<Height>> {}
impl<F: FnMut(Place, &[u8]) -> Option<Option<Height>>> Replay for F {}

/// What to do about a record that was synced, and is damaged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rigour {
    Strict,
    /// Pass over it, if that leads to the end of the log.
    Lenient,
}

impl Log {
    /// Creates the log if there is none, and repairs a torn tail.
    pub(crate) fn open(dir: &Path, segment_bytes: u32, replay: impl Replay) -> Result<Self> {
        if !folder::exists(dir)? {
            create(dir)?;
        }
        let mark = Mark::read(dir)?;
        Self::load(dir, mark, Rigour::Strict, replay)?.resume(mark, segment_bytes)
    }

    /// Makes a log that has been loaded ready for appending.
    pub(super) fn resume(self, mark: Mark, segment_bytes: u32) -> Result<Self> {
        let (dir, mut log) = (&self.dir.clone(), self);
        let end = log.tail.get_mut().end();
        let torn_bytes = log.segment(end.segment)?.len()? - u64::from(end.offset);
        if folder::remove(&Segment::path(dir, end.segment + 1))? || torn_bytes > 0 {
            tracing::info!(log = %dir.display(), "cut off a torn tail that was never synced");
        }
        log.writer = Some(Writer::resume(dir, mark, end)?.into());
        log.segment_bytes = segment_bytes;
        log.remove_before(mark.beginning.segment)?;
        Ok(log)
    }

    /// The log as it is now, for reading. Changes nothing, so it may be in use.
    pub(crate) fn inspect(dir: &Path, replay: impl Replay) -> Result<Self> {
        let mark = Mark::read(dir)?;
        unless_pruned_since(dir, mark, Self::load(dir, mark, Rigour::Strict, replay))
    }

    pub(super) fn load(
        dir: &Path,
        mark: Mark,
        rigour: Rigour,
        mut replay: impl Replay,
    ) -> Result<Self> {
        let (segment, opening, synced) = last_segment(dir, mark.synced)?;
        let start = Position::start_of(segment.number);
        let mut log = Self::new(dir, Tail::new(mark.beginning, &opening, start));
        for (nth, &place) in opening.alive.iter().enumerate() {
            let record = match (log.payload(place), opening.labels.get(nth)) {
                // It reads as pruned if its file is lost, and the mark was written anew.
                (Err(Error::Pruned), _) if rigour == Rigour::Lenient => continue,
                (Err(error), _) if rigour == Rigour::Lenient && error.is_damage() => continue,
                // It has most likely been superseded since.
                (Err(error), Some(label)) if error.is_damage() => label.clone(),
                (read, _) => read?,
            };
            replay(place, &record).ok_or_else(|| log.damaged(place.start))?;
        }

        let mut contents = Vec::new();
        let lenient_until = if rigour == Rigour::Lenient { synced } else { start };
        let end = segment.scan(lenient_until, |place, payload| {
            let height = replay(place, payload).ok_or_else(|| log.damaged(place.start))?;
            contents.extend(height.map(|height| (height, place)));
            Ok(())
        })?;
        if end < synced {
            return Err(log.damaged(end));
        }
        let tail = log.tail.get_mut();
        *tail = Tail::new(mark.beginning, &opening, end);
        tail.contents = contents;
        Ok(log)
    }
}

/// Files that the validator has dropped since `mark` was read are not damaged.
pub(super) fn unless_pruned_since<T>(dir: &Path, mark: Mark, inspected: Result<T>) -> Result<T> {
    let is_passed = || Mark::read(dir).is_ok_and(|now| now.beginning.segment > mark.synced.segment);
    inspected.map_err(|error| if is_passed() { Error::Pruned } else { error })
}

/// The last segment with a whole opening, and how far the log must be whole.
fn last_segment(dir: &Path, marked: Position) -> Result<(Segment, Opening, Position)> {
    let mut number = marked.segment;
    while folder::exists(&Segment::path(dir, number + 1))? {
        number += 1;
    }
    let segment = Segment::open(dir, number)?;
    forget_cached(&segment, if number == marked.segment { marked.offset } else { 0 });
    match segment.opening() {
        Ok(opening) => Ok((segment, opening, marked)),
        Err(Error::Damaged { .. }) if number > marked.segment => {
            // That another was begun shows that this one was synced to its end.
            let segment = Segment::open(dir, number - 1)?;
            let end = Position::start_of(segment.number).after(segment.len()? as usize);
            let opening = segment.opening()?;
            Ok((segment, opening, end.max(marked)))
        }
        Err(error) => Err(error),
    }
}

/// After a failed sync Linux keeps the pages in its cache as if they had been written.
#[cfg(target_os = "linux")]
fn forget_cached(segment: &Segment, from: u32) {
    let from = u64::from(from) & !0xffff;
    // It is advice, which some file systems do not take.
    let _ = rustix::fs::fadvise(&segment.file, from, None, rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
fn forget_cached(_: &Segment, _: u32) {}

/// Makes an empty log appear at once or not at all.
pub(super) fn create(dir: &Path) -> Result<()> {
    let draft = dir.with_extension("new");
    let (mut bytes, start) = (Vec::new(), Position::start_of(0));
    let opening = frame::push(&mut bytes, start, frame::encoding(&Opening::default()));
    let write = || {
        fs::create_dir_all(&draft)?;
        let mut segment = File::create(Segment::path(&draft, 0))?;
        segment.write_all(&bytes)?;
        segment.sync_all()?;
        let mark = File::create(Mark::path(&draft))?;
        Mark { synced: opening.end(), beginning: Beginning::default() }.write(&mark)?;
        mark.sync_all()
    };
    write().at(&draft)?;
    folder::sync(&draft)?;
    folder::rename(&draft, dir)
}
