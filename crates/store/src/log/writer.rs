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
        writer.sync()?;
        Ok(writer)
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
        self.must(|writer| {
            if writer.mark.synced == writer.written {
                return Ok(());
            }
            writer.file.sync_data()?;
            writer.mark.synced = writer.written;
            writer.mark.write(&writer.mark_file)?;
            if writer.mark_synced_at.elapsed() >= MARK_SYNC_PERIOD {
                writer.mark_file.sync_data()?;
                writer.mark_synced_at = Instant::now();
            }
            Ok(())
        })
    }

    pub(crate) fn synced(&self) -> Position {
        self.mark.synced
    }

    pub(crate) fn begin_at(&mut self, beginning: Beginning) -> Result<()> {
        self.mark.beginning = beginning;
        self.must(|writer| writer.mark.write(&writer.mark_file))?;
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
}
