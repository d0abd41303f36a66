//! A snapshot on disk.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tallyrun_protocol::{Checkpoint, Digest, Genesis};

use super::container::{Container, Draft, Magic};
use super::{ChunkError, Rebuild, Seal, Snapshot, SnapshotError};
use crate::State;

const MAGIC: &Magic = b"tallyrun-state-3";

impl Draft {
    /// For a snapshot whose chunks come from elsewhere.
    pub fn new(path: &Path, network: Digest, checkpoint: Checkpoint) -> io::Result<Self> {
        Self::with_magic(path, MAGIC, (network, checkpoint))
    }
}

impl Snapshot {
    /// Writes the snapshot durably. `path` holds either all of it or what it held before.
    pub fn save(self, path: &Path) -> Result<(), SnapshotError> {
        self.save_paced(path, || Ok(()))
    }

    /// Calls `pause` after every few megabytes, and gives up if that fails.
    pub fn save_paced(
        self,
        path: &Path,
        pause: impl FnMut() -> io::Result<()>,
    ) -> Result<(), SnapshotError> {
        let partial = path.with_added_extension("partial");
        let saved =
            self.write(&partial, pause).and_then(|()| fs::rename(&partial, path)).and_then(|()| {
                let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
                File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
            });
        saved.map_err(|error| {
            // The disk may be full, and the first error is the one to report.
            let _ = fs::remove_file(&partial);
            SnapshotError::Io { path: path.into(), error }
        })
    }

    fn write(self, path: &Path, mut pause: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        let mut draft = Draft::new(path, self.network, self.checkpoint)?;
        self.into_chunks().try_for_each(|chunk| draft.push(&chunk, &mut pause))?;
        draft.finish(None)
    }
}

/// A saved snapshot, to load or to serve. It stays readable even if its file is deleted.
pub struct SnapshotFile {
    pub(super) file: Container,
    longest_part: u64,
}

impl SnapshotFile {
    /// Reads and checks the index alone.
    pub fn open(path: &Path) -> Result<Self, SnapshotError> {
        let file = Container::open(path, MAGIC)?;
        let lengths = file.index.bounds.windows(2).map(|bounds| bounds[1] - bounds[0]);
        Ok(Self { longest_part: lengths.skip(1).max().unwrap_or(0), file })
    }

    pub fn path(&self) -> &Path {
        &self.file.source.path
    }

    /// The bytes of the longest chunk after the manifest.
    pub fn longest_part(&self) -> u64 {
        self.longest_part
    }

    /// Adds the seal to a saved snapshot, durably. An interruption leaves the file damaged, so do
    /// this before giving it a name that anything relies on.
    pub fn add_seal(path: &Path, seal: Seal) -> Result<(), SnapshotError> {
        let mut index = Self::open(path)?.file.index;
        assert_eq!(*seal.checkpoint(), index.checkpoint, "the seal is of another snapshot");
        index.seal = Some(seal);
        let chunks_end = index.bounds[index.bounds.len() - 1];
        let write = || {
            let file = File::options().write(true).open(path)?;
            file.set_len(chunks_end)?;
            file.write_all_at(&index.with_trailer(), chunks_end)?;
            file.sync_all()
        };
        write().map_err(|error| SnapshotError::Io { path: path.into(), error })
    }

    pub fn seal(&self) -> Option<&Seal> {
        self.file.index.seal.as_ref()
    }

    /// The checkpoint that the writer had computed, which need not have been certified.
    pub fn checkpoint(&self) -> Checkpoint {
        self.file.index.checkpoint
    }

    pub fn chunk_count(&self) -> usize {
        self.file.chunk_count()
    }

    pub fn bytes(&self) -> u64 {
        self.file.source.len
    }

    pub fn chunk_len(&self, index: usize) -> Option<u64> {
        let &[start, end, ..] = self.file.index.bounds.get(index..)? else { return None };
        Some(end - start)
    }

    /// At most `max_len` of a chunk's bytes from `offset` on, unchecked, or nothing if there is no
    /// such chunk.
    pub fn chunk_part(
        &self,
        index: usize,
        offset: u64,
        max_len: u64,
    ) -> Result<Option<Vec<u8>>, SnapshotError> {
        let Some(&[start, end, ..]) = self.file.index.bounds.get(index..) else { return Ok(None) };
        let start = start.saturating_add(offset).min(end);
        let len = max_len.min(end - start);
        self.file.source.read_before(start + len, len).map(Some)
    }

    /// Builds the state, checking every chunk against the checkpoint.
    pub fn load(&self, genesis: &Genesis) -> Result<State, SnapshotError> {
        let damaged = |error: ChunkError| self.file.source.damaged(error);
        let rebuild = Rebuild::from_file(&self.file, genesis.network())?;
        rebuild.with_each_chunk(|index| {
            rebuild.add(index, &self.file.chunk(index)?).map_err(damaged)
        })?;
        rebuild.finish().map_err(damaged)
    }
}
