//! The part of a log that waits for the disk.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use super::{
    frame::Position,
    mark::{Beginning, Mark},
    segment::Segment,
    tail::Chunk,
};
use crate::{Error, Result, error::At};

/// Syncing the mark each time would double the cost of a sync. It outlives a killed process
/// anyway, and a power cut takes this much of it at most.
const MARK_SYNC_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Writer {
    dir: PathBuf,
    /// The segment in which `written` is.
    file: File,
    written: Position,
    mark: Mark,
    mark_file: File,
    mark_synced_at: Instant,
    failure: Option<String>,
}

impl Writer {
    /// Cuts off whatever follows `end`, and syncs the rest: a killed process leaves data that can
    /// be read but is not on the disk, and the caller is about to rely on it.
    pub(crate) fn resume(dir: &Path, mark: Mark, end: Position) -> Result<Self> {
        let open = |path: PathBuf| File::options().write(true).open(&path).at(&path);
        let mut writer = Self {
            dir: dir.into(),
            file: open(Segment::path(dir, end.segment))?,
            written: end,
            mark,
            mark_file: open(Mark::path(dir))?,
            mark_synced_at: Instant::now(),
            failure: None,
        };
        writer.file.set_len(end.offset.into()).at(dir)?;
        writer.must(|writer| writer.file.sync_all())?;
        writer.must(Self::sync_folder)?;
        // The same goes for the mark, by whose beginning the caller is about to delete segments.
        writer.must(|writer| writer.mark_file.sync_data())?;
        match writer.sync() {
            Ok(()) | Err(Error::Full(_)) => Ok(writer),
            Err(error) => Err(error),
        }
    }

    /// After an error the same chunk may be written again.
    pub(crate) fn write(&mut self, chunk: &Chunk) -> Result<()> {
        let path = Segment::path(&self.dir, chunk.start.segment);
        if chunk.start.segment == self.written.segment {
            self.file.write_all_at(&chunk.bytes, chunk.start.offset.into()).at(&path)?;
        } else {
            // A segment is whole before the next exists, so only the last can be torn.
            self.sync()?;
            let file = File::create(&path).at(&path)?;
            file.write_all_at(&chunk.bytes, 0).at(&path)?;
            self.must(Self::sync_folder)?;
            self.file = file;
        }
        self.written = chunk.end();
        Ok(())
    }

    pub(crate) fn sync(&mut self) -> Result<()> {
        let is_synced = self.mark.synced == self.written;
        self.must(|writer| if is_synced { Ok(()) } else { writer.file.sync_data() })?;
        if is_synced {
            return Ok(());
        }
        self.write_mark(Mark { synced: self.written, ..self.mark })?;
        if self.mark_synced_at.elapsed() >= MARK_SYNC_PERIOD {
            self.must(|writer| writer.mark_file.sync_data())?;
            self.mark_synced_at = Instant::now();
        }
        Ok(())
    }

    /// On a file system that copies on write, even this can find no space.
    fn write_mark(&mut self, mark: Mark) -> Result<()> {
        match mark.write(&self.mark_file).at(&Mark::path(&self.dir)) {
            Err(Error::Io { cause, .. }) => self.must(|_| Err(cause)),
            written => written.map(|()| self.mark = mark),
        }
    }

    pub(crate) fn synced(&self) -> Position {
        self.mark.synced
    }

    pub(crate) fn begin_at(&mut self, beginning: Beginning) -> Result<()> {
        self.write_mark(Mark { beginning, ..self.mark })?;
        self.must(|writer| writer.mark_file.sync_data())
    }

    fn sync_folder(&mut self) -> io::Result<()> {
        File::open(&self.dir)?.sync_all()
    }

    /// A failed sync may have dropped the data, after which trying again would "succeed".
    fn must(&mut self, sync: impl FnOnce(&mut Self) -> io::Result<()>) -> Result<()> {
        if self.failure.is_none() {
            self.failure = sync(self).err().map(|error| error.to_string());
        }
        let failed = |cause| Err(Error::SyncFailed { path: self.dir.clone(), cause });
        self.failure.clone().map_or(Ok(()), failed)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::{super::Log, *};

    #[test]
    fn no_sync_succeeds_after_one_has_failed() {
        let dir = tempfile::tempdir().unwrap();
        let log = Log::open(&dir.path().join("log"), 1 << 20, |_, _| Some(None)).unwrap();
        let swap = |file| std::mem::replace(&mut log.writer().lock().file, file);

        // It takes writes but refuses to sync.
        let good = swap(File::create("/dev/null").unwrap());
        log.append(None, &"lost");
        assert!(matches!(log.sync(), Err(Error::SyncFailed { .. })));

        swap(good);
        assert!(matches!(log.sync(), Err(Error::SyncFailed { .. })));
    }

    #[test]
    fn a_mark_that_finds_no_space_is_written_by_a_later_sync() {
        let dir = tempfile::tempdir().unwrap();
        let log = Log::open(&dir.path().join("log"), 1 << 20, |_, _| Some(None)).unwrap();
        let swap = |file| std::mem::replace(&mut log.writer().lock().mark_file, file);

        let good = swap(File::create("/dev/full").unwrap());
        let place = log.append(None, &"kept");
        assert!(matches!(log.sync(), Err(Error::Full(_))));

        swap(good);
        log.sync().unwrap();
        assert_eq!(Mark::read(log.dir()).unwrap().synced, place.end());
    }

    #[test]
    fn a_start_syncs_the_mark_before_it_relies_on_it() {
        let dir = tempfile::tempdir().unwrap();
        let log = Log::open(&dir.path().join("log"), 1 << 20, |_, _| Some(None)).unwrap();
        let mark = Mark::read(log.dir()).unwrap();
        std::fs::remove_file(Mark::path(log.dir())).unwrap();
        std::os::unix::fs::symlink("/dev/null", Mark::path(log.dir())).unwrap();
        let resumed = Writer::resume(log.dir(), mark, mark.synced);
        assert!(matches!(resumed, Err(Error::SyncFailed { .. })));
    }
}
