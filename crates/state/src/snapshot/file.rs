//! A snapshot on disk: a magic string, the chunks, an index, the index's hash and its length.
//!
//! The hash guards the index, and the state root in the index guards the chunks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tallyrun_executor::Engine;
use tallyrun_protocol::{Checkpoint, Digest, Genesis, codec};

use super::{ChunkError, Manifest, Rebuild, Seal, Snapshot};
use crate::State;

/// Ends in the format's version, which is one digit.
const MAGIC: &[u8; 16] = b"tallyrun-state-3";
const VERSION: u8 = MAGIC[MAGIC.len() - 1];
const TRAILER_LEN: u64 = 32 + 8;
/// Syncing as it goes keeps a snapshot from holding up the log's syncs with one large flush.
const SYNC_EVERY_BYTES: u64 = 4 << 20;

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("cannot use the snapshot {}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("{} is not a snapshot, or its beginning is damaged", .0.display())]
    Format(PathBuf),
    #[error(
        "the snapshot {} is of version {found}, and this software reads only version {}; use the \
         release that wrote it, or a newer release",
        path.display(),
        char::from(VERSION)
    )]
    UnknownVersion { path: PathBuf, found: char },
    #[error("the snapshot {} is damaged: {reason}", path.display())]
    Damaged { path: PathBuf, reason: String },
    #[error("the snapshot {} belongs to another network", .0.display())]
    WrongNetwork(PathBuf),
}

#[derive(Serialize, Deserialize)]
struct Index {
    network: Digest,
    checkpoint: Checkpoint,
    /// Where each chunk starts, and where the last one ends.
    bounds: Vec<u64>,
    /// Absent until the checkpoint has been certified.
    seal: Option<Seal>,
}

impl Index {
    /// The bytes that follow the last chunk.
    fn with_trailer(&self) -> Vec<u8> {
        let index = codec::encode(self);
        [&index[..], &index_digest(&index).0, &(index.len() as u64).to_le_bytes()].concat()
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
        let mut file = File::create(path)?;
        file.write_all(MAGIC)?;
        let (mut written, mut synced) = (MAGIC.len() as u64, 0);
        let mut index = Index {
            network: self.network,
            checkpoint: self.checkpoint,
            bounds: vec![written],
            seal: None,
        };
        for chunk in self.into_chunks() {
            file.write_all(&chunk)?;
            written += chunk.len() as u64;
            index.bounds.push(written);
            if written - synced >= SYNC_EVERY_BYTES {
                file.sync_data()?;
                synced = written;
                pause()?;
            }
        }
        file.write_all(&index.with_trailer())?;
        file.sync_all()
    }
}

fn index_digest(index: &[u8]) -> Digest {
    Digest::of_bytes("snapshot-index", index)
}

/// A saved snapshot, to load or to serve. It stays readable even if its file is deleted.
pub struct SnapshotFile {
    source: Source,
    index: Index,
}

impl SnapshotFile {
    /// Reads and checks the index alone.
    pub fn open(path: &Path) -> Result<Self, SnapshotError> {
        let unusable = |error| SnapshotError::Io { path: path.into(), error };
        let file = File::open(path).map_err(unusable)?;
        let source =
            Source { len: file.metadata().map_err(unusable)?.len(), file, path: path.into() };
        source.check_magic()?;
        Ok(Self { index: source.read_index()?, source })
    }

    /// Adds the seal to a saved snapshot, durably. An interruption leaves the file damaged, so do
    /// this before giving it a name that anything relies on.
    pub fn add_seal(path: &Path, seal: Seal) -> Result<(), SnapshotError> {
        let Self { mut index, .. } = Self::open(path)?;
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
        self.index.seal.as_ref()
    }

    /// The checkpoint that the writer had computed, which need not have been certified.
    pub fn checkpoint(&self) -> Checkpoint {
        self.index.checkpoint
    }

    pub fn chunk_count(&self) -> usize {
        self.index.bounds.len() - 1
    }

    pub fn chunk_len(&self, index: usize) -> Option<u64> {
        let &[start, end, ..] = self.index.bounds.get(index..)? else { return None };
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
        let Some(&[start, end, ..]) = self.index.bounds.get(index..) else { return Ok(None) };
        let start = start.saturating_add(offset).min(end);
        let len = max_len.min(end - start);
        self.source.read_before(start + len, len).map(Some)
    }

    fn read_chunk(&self, index: usize) -> Result<Vec<u8>, SnapshotError> {
        let (start, end) = (self.index.bounds[index], self.index.bounds[index + 1]);
        self.source.read_before(end, end - start)
    }

    /// Builds the state, checking every chunk against the checkpoint.
    pub fn load(&self, genesis: &Genesis) -> Result<State, SnapshotError> {
        if self.index.network != genesis.network() {
            return Err(SnapshotError::WrongNetwork(self.source.path.clone()));
        }
        let damaged = |error: ChunkError| self.source.damaged(error);
        let rebuild =
            Rebuild::new(genesis, self.checkpoint(), &self.read_chunk(0)?).map_err(damaged)?;
        let builders = crate::builders(rebuild.manifest.accounts.count);
        let add = |index| rebuild.add(index, &self.read_chunk(index)?).map_err(damaged);
        builders
            .team(self.chunk_count())
            .map(1..self.chunk_count(), add)
            .into_iter()
            .collect::<Result<(), _>>()?;
        rebuild.finish().map_err(damaged)
    }
}

struct Source {
    file: File,
    len: u64,
    path: PathBuf,
}

impl Source {
    fn check_magic(&self) -> Result<(), SnapshotError> {
        let magic = self.read_before(MAGIC.len() as u64, MAGIC.len() as u64)?;
        let (&version, name) = magic.split_last().expect("the magic is not empty");
        if !MAGIC.starts_with(name) || !version.is_ascii_digit() {
            return Err(SnapshotError::Format(self.path.clone()));
        }
        match (version ^ VERSION).count_ones() {
            0 => Ok(()),
            // No hash covers the magic, so only the rest can show that this is a flipped bit.
            1 if self.has_sound_manifest() => Err(self.damaged("a bit of its version is flipped")),
            _ => Err(SnapshotError::UnknownVersion {
                path: self.path.clone(),
                found: version.into(),
            }),
        }
    }

    /// Whether the index and the manifest are whole, and laid out as in this version.
    fn has_sound_manifest(&self) -> bool {
        self.read_index().is_ok_and(|index| {
            let end = index.bounds[1];
            let bytes = self.read_before(end, end.saturating_sub(MAGIC.len() as u64));
            bytes.is_ok_and(|bytes| Manifest::check(&index.checkpoint, &bytes).is_some())
        })
    }

    fn read_index(&self) -> Result<Index, SnapshotError> {
        let trailer = self.read_before(self.len, TRAILER_LEN)?;
        let (digest, len) = trailer.split_last_chunk().expect("the trailer ends in a length");
        let bytes = self.read_before(self.len - TRAILER_LEN, u64::from_le_bytes(*len))?;
        (codec::decode::<Index>(&bytes).ok())
            .filter(|index| {
                index_digest(&bytes).0 == digest
                    && index.bounds.len() > 1
                    && index.bounds.is_sorted()
            })
            .ok_or_else(|| self.damaged("its index does not match its hash"))
    }

    fn read_before(&self, end: u64, len: u64) -> Result<Vec<u8>, SnapshotError> {
        let start = end
            .checked_sub(len)
            .filter(|_| end <= self.len)
            .ok_or_else(|| self.damaged("it is cut short"))?;
        let mut bytes = vec![0; len as usize];
        let read = self.file.read_exact_at(&mut bytes, start);
        read.map(|()| bytes).map_err(|error| SnapshotError::Io { path: self.path.clone(), error })
    }

    fn damaged(&self, reason: impl ToString) -> SnapshotError {
        SnapshotError::Damaged { path: self.path.clone(), reason: reason.to_string() }
    }
}
