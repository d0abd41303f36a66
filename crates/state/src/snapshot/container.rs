//! The file of a snapshot or a delta: a magic string, the chunks, an index, the index's hash and its length.
//!
//! The hash guards the index, and the state root in the index guards the chunks.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Checkpoint, Digest, codec};

use super::{Manifest, Seal};

/// Ends in the format's version, which is one digit.
pub(super) type Magic = [u8; 16];

const TRAILER_LEN: u64 = 32 + 8;
/// Syncing as it goes keeps a file from holding up the log's syncs with one large flush.
const SYNC_EVERY_BYTES: u64 = 4 << 20;
const BUFFER_BYTES: usize = 128 << 10;

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("cannot use the snapshot {}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("{} is not a snapshot, or its beginning is damaged", .0.display())]
    Format(PathBuf),
    #[error(
        "the snapshot {} is of version {found}, and this software reads only version {known}; use \
         the release that wrote it, or a newer release",
        path.display()
    )]
    UnknownVersion { path: PathBuf, found: char, known: char },
    #[error("the snapshot {} is damaged: {reason}", path.display())]
    Damaged { path: PathBuf, reason: String },
    #[error("the snapshot {} belongs to another network", .0.display())]
    WrongNetwork(PathBuf),
}

impl SnapshotError {
    pub fn path(&self) -> &Path {
        match self {
            Self::Io { path, .. }
            | Self::Format(path)
            | Self::UnknownVersion { path, .. }
            | Self::Damaged { path, .. }
            | Self::WrongNetwork(path) => path,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Index {
    pub network: Digest,
    pub checkpoint: Checkpoint,
    /// Where each chunk starts, and where the last one ends.
    pub bounds: Vec<u64>,
    /// Absent until the checkpoint has been certified.
    pub seal: Option<Seal>,
}

impl Index {
    /// The bytes that follow the last chunk.
    pub(super) fn with_trailer(&self) -> Vec<u8> {
        let index = codec::encode(self);
        [&index[..], &index_digest(&index).0, &(index.len() as u64).to_le_bytes()].concat()
    }
}

fn index_digest(index: &[u8]) -> Digest {
    Digest::of_bytes("snapshot-index", index)
}

/// A file that is being written, a chunk at a time.
pub struct Draft {
    file: BufWriter<File>,
    index: Index,
    written: u64,
    synced: u64,
}

impl Draft {
    pub(super) fn with_magic(
        path: &Path,
        magic: &Magic,
        (network, checkpoint): (Digest, Checkpoint),
    ) -> io::Result<Self> {
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, File::create(path)?);
        file.write_all(magic)?;
        let written = magic.len() as u64;
        let index = Index { network, checkpoint, bounds: vec![written], seal: None };
        Ok(Self { file, index, written, synced: 0 })
    }

    /// Calls `pause` after every few megabytes, and fails if that does.
    pub fn push(&mut self, chunk: &[u8], pause: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.file.write_all(chunk)?;
        self.written += chunk.len() as u64;
        self.index.bounds.push(self.written);
        if self.written - self.synced < SYNC_EVERY_BYTES {
            return Ok(());
        }
        self.file.flush()?;
        self.file.get_ref().sync_data()?;
        self.synced = self.written;
        pause()
    }

    /// Makes the contents durable, but not the name.
    pub fn finish(mut self, seal: Option<Seal>) -> io::Result<()> {
        assert!(seal.iter().all(|seal| *seal.checkpoint() == self.index.checkpoint));
        self.file.write_all(&Index { seal, ..self.index }.with_trailer())?;
        self.file.flush()?;
        self.file.get_ref().sync_all()
    }
}

/// An open file, which stays readable even if it is deleted.
pub(super) struct Container {
    pub source: Source,
    pub index: Index,
}

impl Container {
    /// Reads and checks the index alone.
    pub(super) fn open(path: &Path, magic: &Magic) -> Result<Self, SnapshotError> {
        let unusable = |error| SnapshotError::Io { path: path.into(), error };
        let file = File::open(path).map_err(unusable)?;
        let source =
            Source { len: file.metadata().map_err(unusable)?.len(), file, path: path.into() };
        source.check_magic(magic)?;
        Ok(Self { index: source.read_index()?, source })
    }

    pub(super) fn chunk_count(&self) -> usize {
        self.index.bounds.len() - 1
    }

    /// Unchecked.
    pub(super) fn chunk(&self, index: usize) -> Result<Vec<u8>, SnapshotError> {
        let Some(&[start, end, ..]) = self.index.bounds.get(index..) else {
            return Err(self.source.damaged("a chunk is missing"));
        };
        self.source.read_before(end, end - start)
    }
}

pub(super) struct Source {
    file: File,
    pub len: u64,
    pub path: PathBuf,
}

impl Source {
    fn check_magic(&self, expected: &Magic) -> Result<(), SnapshotError> {
        let magic = self.read_before(size_of::<Magic>() as u64, size_of::<Magic>() as u64)?;
        let (&version, name) = magic.split_last().expect("the magic is not empty");
        let &[.., known] = expected;
        if !expected.starts_with(name) || !version.is_ascii_digit() {
            return Err(SnapshotError::Format(self.path.clone()));
        }
        match (version ^ known).count_ones() {
            0 => Ok(()),
            // No hash covers the magic, so only the rest can show that this is a flipped bit.
            1 if self.has_sound_manifest() => Err(self.damaged("a bit of its version is flipped")),
            _ => Err(SnapshotError::UnknownVersion {
                path: self.path.clone(),
                found: version.into(),
                known: known.into(),
            }),
        }
    }

    /// Whether the index and the manifest are whole, and laid out as in this version.
    fn has_sound_manifest(&self) -> bool {
        self.read_index().is_ok_and(|index| {
            let end = index.bounds[1];
            let bytes = self.read_before(end, end.saturating_sub(size_of::<Magic>() as u64));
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

    pub(super) fn read_before(&self, end: u64, len: u64) -> Result<Vec<u8>, SnapshotError> {
        let start = end
            .checked_sub(len)
            .filter(|_| end <= self.len)
            .ok_or_else(|| self.damaged("it is cut short"))?;
        let mut bytes = vec![0; len as usize];
        let read = self.file.read_exact_at(&mut bytes, start);
        read.map(|()| bytes).map_err(|error| SnapshotError::Io { path: self.path.clone(), error })
    }

    pub(super) fn damaged(&self, reason: impl ToString) -> SnapshotError {
        SnapshotError::Damaged { path: self.path.clone(), reason: reason.to_string() }
    }
}
