//! The journal's file: a line of JSON for each event, and one process at a time.

use std::{
    fs::{File, TryLockError},
    io::{BufRead, BufReader, Seek, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tallyrun_protocol::{Digest, Epochs};

use crate::journal::Event;

/// It is also written by whichever task verifies the end of an epoch.
pub(crate) struct Log {
    path: PathBuf,
    file: File,
    /// A write has failed, and may have left part of a line, which only a new start cuts off.
    is_torn: bool,
    pub latest_end: Option<Digest>,
}

impl Log {
    /// Also returns its lines, which must be read before anything is appended.
    pub(crate) fn open(path: &Path) -> Result<(Self, BufReader<File>)> {
        let name = path.display();
        let file = File::options().read(true).append(true).create(true).open(path);
        let file = file.with_context(|| format!("cannot open the journal {name}"))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process holds {name}; wait for it"),
            locked => locked?,
        }
        let mut lines = BufReader::new(file.try_clone()?);
        // A line without its end was never synced, so nothing was done on the strength of it.
        file.set_len(length_of_whole_lines(&mut lines)?)?;
        lines.rewind()?;
        // An earlier run may have died between a write and its sync.
        file.sync_all()?;
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
        Ok((Self { path: path.into(), file, is_torn: false, latest_end: None }, lines))
    }

    /// What is not synced may be lost, with all that follows it.
    pub(crate) fn append(&mut self, event: &impl Serialize, is_synced: bool) -> Result<()> {
        let line = serde_json::to_string(event)? + "\n";
        ensure!(!self.is_torn, "cannot write the journal {} again", self.path.display());
        self.is_torn = true;
        let written = self.file.write_all(line.as_bytes());
        (written.and_then(|()| if is_synced { self.file.sync_data() } else { Ok(()) }))
            .with_context(|| format!("cannot write the journal {}", self.path.display()))?;
        self.is_torn = false;
        Ok(())
    }

    pub(crate) fn end_missing_from(&self, epochs: &Epochs) -> Option<Digest> {
        self.latest_end.filter(|&id| epochs.ends().all(|end| end.id() != id))
    }

    /// Records the latest of these ends, if that is beyond the one which is recorded.
    pub(crate) fn remember(&mut self, epochs: &Epochs) -> Result<()> {
        if let Some(id) = epochs.ends().last().map(|end| end.id())
            && Some(id) != self.latest_end
            && self.end_missing_from(epochs).is_none()
        {
            self.append(&Event::Ended(id), true)?;
            self.latest_end = Some(id);
        }
        Ok(())
    }
}

fn length_of_whole_lines(file: &mut impl BufRead) -> Result<u64> {
    let mut length = 0;
    let mut line = Vec::new();
    while file.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        length += line.len() as u64;
        line.clear();
    }
    Ok(length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_written_behind_a_line_that_may_be_torn() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let (mut log, _) = Log::open(&path).unwrap();
        let writable = std::mem::replace(&mut log.file, File::open(&path).unwrap());
        assert!(log.append(&Event::Dropped, true).is_err());
        log.file = writable;
        assert!(log.append(&Event::Dropped, true).is_err());
    }
}
