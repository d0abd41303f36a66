//! What has changed since an earlier height, and its file.
//!
//! The chunks of that file are the manifest of the later state, the patches, and last a list of their
//! keys. Each but the manifest ends in a CRC-32. The state root would catch any damage too, but would not
//! tell which of many files has it.
//!
//! A patch has values and not differences, so a delta applies to the state at any height that it spans.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tallyrun_executor::Team;
use tallyrun_protocol::{Checkpoint, Digest, Height, codec};

use super::container::{Container, Draft, Magic};
use super::parts::{self, ChunkKey, Patches};
use super::{Manifest, Seal, SnapshotError};
use crate::State;
use crate::change_log::ChangeLog;

const MAGIC: &Magic = b"tallyrun-delta-1";

/// It owns all that it needs, so execution goes on while another thread saves it.
pub struct Delta {
    network: Digest,
    since: Height,
    checkpoint: Checkpoint,
    manifest: Manifest,
    parts: Vec<Patches>,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    since: Height,
    /// By rising key, each with its patch's index among the file's chunks.
    keys: Vec<(ChunkKey, u32)>,
}

impl Delta {
    pub(crate) fn begin(state: &State, log: &ChangeLog, team: Team<'_>) -> Self {
        Self {
            network: state.network,
            since: log.since,
            checkpoint: state.checkpoint,
            manifest: Manifest::of(state),
            parts: parts::patches_of(state, log, team),
        }
    }

    /// Makes the file's contents durable, but not its name. It calls `pause` after every few megabytes, and
    /// gives up if that fails.
    pub fn save(
        self,
        path: &Path,
        seal: Option<Seal>,
        mut pause: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut draft = Draft::with_magic(path, MAGIC, (self.network, self.checkpoint))?;
        draft.push(&self.manifest.to_bytes(), &mut pause)?;
        let mut push = |mut bytes: Vec<u8>| {
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            draft.push(&bytes, &mut pause)
        };
        let mut keys = Vec::new();
        for (patches, part) in self.parts.into_iter().zip(0..) {
            for (key, patch) in patches {
                keys.push(((part, key), keys.len() as u32 + 1));
                push(patch)?;
            }
        }
        keys.sort_unstable();
        push(codec::encode(&Contents { since: self.since, keys }))?;
        draft.finish(seal)
    }
}

/// A saved delta. It stays readable even if its file is deleted.
pub struct DeltaFile {
    pub(super) file: Container,
    contents: Contents,
}

impl DeltaFile {
    /// Reads and checks all but the manifest and the patches.
    pub fn open(path: &Path) -> Result<Self, SnapshotError> {
        let file = Container::open(path, MAGIC)?;
        let contents = codec::decode(&checked_chunk(&file, file.chunk_count() - 1)?);
        Ok(Self { contents: contents.map_err(|error| file.source.damaged(error))?, file })
    }

    pub fn path(&self) -> &Path {
        &self.file.source.path
    }

    pub fn bytes(&self) -> u64 {
        self.file.source.len
    }

    pub fn seal(&self) -> Option<&Seal> {
        self.file.index.seal.as_ref()
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.file.index.checkpoint
    }

    /// Whether it leads from the state at this height to a later one.
    pub fn follows(&self, height: Height) -> bool {
        (self.contents.since..self.file.index.checkpoint.height).contains(&height)
    }

    /// Nothing if that chunk has not changed.
    pub(super) fn patch(&self, key: ChunkKey) -> Option<Result<Vec<u8>, SnapshotError>> {
        let keys = &self.contents.keys;
        let (_, index) = keys[keys.binary_search_by_key(&key, |&(key, _)| key).ok()?];
        Some(checked_chunk(&self.file, index as usize))
    }
}

fn checked_chunk(file: &Container, index: usize) -> Result<Vec<u8>, SnapshotError> {
    let mut bytes = file.chunk(index)?;
    match bytes.split_last_chunk() {
        Some((rest, &checksum)) if crc32fast::hash(rest).to_le_bytes() == checksum => {
            bytes.truncate(rest.len());
            Ok(bytes)
        }
        _ => Err(file.source.damaged(format!("chunk {index} does not match its checksum"))),
    }
}
