//! Opening a log that consensus does not depend on, whatever damage it has.
//!
//! What such a log loses can be computed or fetched again, but it may also be the only copy. So as little
//! as possible is given up, and that is moved aside. An error of I/O in the last segment may pass, so it
//! cuts nothing off, and fails the opening.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use tallyrun_protocol::Height;

use super::{
    Log,
    frame::{Place, Position},
    mark::{Beginning, Mark},
    recovery::{self, Rigour},
    segment::Segment,
};
use crate::{Error, Result, error::At, folder};

/// Gives the height that a record was appended under, or `None` if the record makes no sense.
pub(crate) type Key = fn(&[u8]) -> Option<Option<Height>>;
/// The last record that has a height.
pub(crate) type Last = Option<(Height, Place)>;

impl Log {
    /// For a log in which the only record that stays alive is the [`Last`]. A damaged record may be left
    /// out, so [`Log::find`] can call a height pruned that was appended.
    pub(crate) fn salvage(dir: &Path, segment_bytes: u32, key: Key) -> Result<(Self, Last)> {
        let mut is_mended = false;
        loop {
            if !folder::exists(dir)? {
                recovery::create(dir)?;
            }
            let mark = Mark::read(dir).map_err(|error| match error.is_bad_sector() {
                true => Error::damaged(Mark::path(dir), 0u64),
                false => error,
            });
            match mark.and_then(|mark| load(dir, mark, key)) {
                Ok((log, mark, last)) => return Ok((log.resume(mark, segment_bytes)?, last)),
                Err(error @ Error::Damaged { .. }) => tracing::warn!("{error}"),
                Err(error) => return Err(error),
            }
            let mut segments = segments(dir)?;
            // If mending the last segment was not enough, the log ends with the one before.
            if is_mended && let Some((_, last)) = segments.pop() {
                folder::set_aside(&last)?;
            }
            match segments.is_empty() {
                true => folder::set_aside(dir)?,
                false => mend(dir, &Vec::from_iter(segments.iter().map(|it| it.0)))?,
            }
            is_mended = true;
        }
    }

    /// Changes nothing, so the log may be in use.
    pub(crate) fn inspect_leniently(dir: &Path, key: Key) -> Result<(Self, Last)> {
        let mark = Mark::read(dir)?;
        recovery::unless_pruned_since(dir, mark, load(dir, mark, key))
            .map(|(log, _, last)| (log, last))
    }
}

fn load(dir: &Path, mark: Mark, key: Key) -> Result<(Log, Mark, Last)> {
    let mut last = None;
    let log = Log::load(dir, mark, Rigour::Lenient, |place, record: &[u8]| {
        let height = key(record)?;
        last = height.map(|height| (height, place)).or(last);
        Some(height)
    })?;
    if last.is_none() && log.tail.lock().first_height > Height(0) {
        return Err(log.damaged_in(log.last_segment()));
    }
    Ok((log, mark, last))
}

/// Writes a mark that says where the sound records of the last segment end.
fn mend(dir: &Path, numbers: &[u32]) -> Result<()> {
    let last = Segment::open(dir, numbers[numbers.len() - 1])?;
    let file_end = Position::start_of(last.number).after(last.len()? as usize);
    let synced = last.scan(file_end, |_, _| Ok(()))?;
    match last.opening() {
        // It will be moved aside whole.
        Err(Error::Damaged { .. }) => return Ok(()),
        opening => drop(opening?),
    }
    if synced < file_end {
        folder::copy_aside(&last.path)?;
    }
    let beginning = match unless_damaged(Mark::read(dir))? {
        Some(mark) if mark.beginning.segment <= last.number => mark.beginning,
        _ => beginning(dir, numbers)?,
    };
    let (path, mark) = (Mark::path(dir), Mark { synced, beginning });
    let draft = path.with_extension("new");
    File::create(&draft).and_then(|file| mark.write(&file).and(file.sync_all())).at(&draft)?;
    folder::rename(&draft, &path)
}

/// Of a log whose mark is lost. It is at the first segment that is there, so that none is deleted.
fn beginning(dir: &Path, numbers: &[u32]) -> Result<Beginning> {
    let segment = numbers[0];
    for &number in numbers.iter().filter(|_| segment > 0) {
        if let Some(opening) = unless_damaged(Segment::open(dir, number)?.opening())? {
            let (bytes_before, height) = (opening.bytes_before, opening.first_height);
            return Ok(Beginning { segment, bytes_before, height });
        }
    }
    Ok(Beginning::default())
}

/// In rising order, each with its number.
fn segments(dir: &Path) -> Result<Vec<(u32, PathBuf)>> {
    let number = |path: &Path| path.file_name()?.to_str()?.strip_suffix(".log")?.parse().ok();
    Ok(folder::list(dir)?.into_iter().filter_map(|path| Some((number(&path)?, path))).collect())
}

pub(crate) fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is_damage() => Ok(None),
        read => read.map(Some),
    }
}
