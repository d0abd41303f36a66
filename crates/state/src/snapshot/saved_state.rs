//! The state that a snapshot and its deltas add up to.
//!
//! It is loaded and served a chunk at a time: the snapshot's chunk, and then each delta's patch for it. So
//! the states in between are never built, and a peer gets the very chunks that a snapshot at the last
//! delta's height would have, and checks them in the same way.

use std::sync::Arc;

use foldhash::HashMap;
use tallyrun_protocol::Digest;

use super::parts::{ChunkKey, PartReader};
use super::{ChunkError, DeltaFile, Rebuild, SnapshotError, SnapshotFile};
use crate::State;

pub struct SavedState {
    base: Arc<SnapshotFile>,
    deltas: Vec<Arc<DeltaFile>>,
    /// Of the snapshot's state. Nothing is ever added to it.
    first: Rebuild,
    /// The index of each of the snapshot's chunks.
    indexes: HashMap<ChunkKey, usize>,
    last: Rebuild,
    /// Of the last state's chunks after the manifest.
    keys: Vec<ChunkKey>,
}

impl SavedState {
    /// Each delta must [follow](DeltaFile::follows) what comes before it. Checks the two manifests.
    pub fn new(
        network: Digest,
        base: Arc<SnapshotFile>,
        deltas: Vec<Arc<DeltaFile>>,
    ) -> Result<Self, SnapshotError> {
        let first = Rebuild::from_file(&base.file, network)?;
        let last =
            Rebuild::from_file(deltas.last().map_or(&base.file, |last| &last.file), network)?;
        let (indexes, keys) = (first.keys().zip(1..).collect(), last.keys().collect());
        Ok(Self { base, deltas, first, indexes, last, keys })
    }

    /// Builds the state, checking every chunk against the last checkpoint. A patch has a checksum, so a
    /// chunk that does not match is reported as the snapshot's damage.
    pub fn load(self) -> Result<State, SnapshotError> {
        self.last.with_each_chunk(|index| {
            self.with_layers(index, |part, nth, contents, patches| {
                part.add_patched(nth, contents, patches).then_some(())
            })
        })?;
        self.last.finish().map_err(|error| self.base.file.source.damaged(error))
    }

    /// The manifest is the first of them.
    pub fn chunk_count(&self) -> usize {
        1 + self.keys.len()
    }

    /// It is not checked against the state root. Nothing if there is no such chunk.
    pub fn chunk(&self, index: usize) -> Result<Option<Vec<u8>>, SnapshotError> {
        let chunk = match index {
            0 => self.deltas.last().map_or(&self.base.file, |last| &last.file).chunk(0),
            _ if index > self.keys.len() => return Ok(None),
            _ => self.with_layers(index, |part, nth, contents, patches| {
                part.patched(nth, contents, patches)
            }),
        };
        chunk.map(Some)
    }

    /// Checks a chunk against the last checkpoint. The snapshot is blamed only if it fails by itself.
    pub fn check(&self, index: usize) -> Result<(), SnapshotError> {
        let Some(key) = index.checked_sub(1).and_then(|nth| self.keys.get(nth)) else {
            return Ok(());
        };
        let base = &self.base.file;
        if let Some(&index) = self.indexes.get(key) {
            self.first
                .check(index, &base.chunk(index)?)
                .map_err(|error| base.source.damaged(error))?;
        }
        let Some(last) = self.deltas.last() else { return Ok(()) };
        let patched = self.with_layers(index, |part, nth, contents, patches| {
            Some(part.patched(nth, contents, patches))
        })?;
        let checked =
            patched.ok_or(ChunkError(index)).and_then(|chunk| self.last.check(index, &chunk));
        checked.map_err(|error| last.file.source.damaged(error))
    }

    fn with_layers<T>(
        &self,
        index: usize,
        join: impl FnOnce(&dyn PartReader, usize, &[u8], &[Vec<u8>]) -> Option<T>,
    ) -> Result<T, SnapshotError> {
        let key = self.keys[index - 1];
        let patches = self.deltas.iter().filter_map(|delta| delta.patch(key));
        let patches: Vec<_> = patches.collect::<Result<_, _>>()?;
        let in_base = self.indexes.get(&key).copied();
        let chunk = in_base.map_or(Ok(Vec::new()), |index| self.base.file.chunk(index))?;
        let contents = match in_base.and_then(|index| self.first.locate(index)) {
            Some((part, nth)) => part.contents(nth, &chunk),
            None => Some(&chunk[..]),
        };
        let (part, nth) = self.last.locate(index).expect("each key is of a chunk");
        (contents.and_then(|contents| join(part, nth, contents, &patches)))
            .ok_or_else(|| self.base.file.source.damaged(ChunkError(index)))
    }
}
