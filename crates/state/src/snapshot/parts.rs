//! The parts of a snapshot: the accounts, the seen ids and the instructions.
//!
//! Each has a module with three things: the `Digests` that it adds to the manifest, the `chunks` that
//! it is written as, and a `Reader` that checks those and puts them together again. A part numbers its
//! chunks from 0, knows nothing of the others, and has no chunk while it is empty. This module lists
//! them in order, once for writing and once for reading.
//!
//! No rule bounds the size of a chunk, and a source may lie. So every kind of chunk is either short, or
//! proves as it goes that it is as long as it seems, as the manifest does by its preface and a segment
//! by the digests of its leaves. A new kind of chunk must do one or the other.

pub(super) mod accounts;
pub(super) mod instructions;
pub(super) mod seen;
mod segment_chunk;

use std::iter::FusedIterator;
use std::sync::Arc;

use tallyrun_protocol::{Checkpoint, Digest};

pub use self::segment_chunk::Vetting;
use super::Manifest;
use crate::State;

/// The most that a chunk may have which can be checked only as a whole.
const MAX_PLAIN_CHUNK_BYTES: usize = 4 << 20;

/// The chunks of one part as it was when the snapshot began, each encoded when it is asked for.
pub(super) type Chunks = Box<dyn FusedIterator<Item = Vec<u8>> + Send + Sync>;

/// Those of all parts, unless an earlier snapshot still exists.
pub(super) fn chunks_of(state: &mut State) -> Option<Vec<Chunks>> {
    Some(vec![accounts::chunks(state)?, seen::chunks(state), instructions::chunks(state)])
}

/// One part under construction. Every `nth` is below its `chunk_count`.
pub(super) trait PartReader {
    fn chunk_count(&self) -> usize;

    fn has(&self, nth: usize) -> bool;

    /// Whether these bytes, which go on, can be the beginning of the chunk.
    fn vet(&self, _nth: usize, _vetting: &mut Vetting, start: &[u8]) -> bool {
        start.len() <= MAX_PLAIN_CHUNK_BYTES
    }

    /// Keeps the chunk if it is true, and says whether it is. A repeated one changes nothing.
    fn add(&self, nth: usize, bytes: &[u8]) -> bool;
}

/// All parts under construction.
pub(super) struct Readers {
    accounts: accounts::Reader,
    seen: seen::Reader,
    instructions: instructions::Reader,
}

impl Readers {
    /// The manifest must have been checked.
    pub(super) fn new(manifest: &Manifest) -> Self {
        Self {
            accounts: accounts::Reader::new(&manifest.accounts, manifest.registry.assets().len()),
            seen: seen::Reader::new(&manifest.seen),
            instructions: instructions::Reader::new(&manifest.instructions),
        }
    }

    pub(super) fn list(&self) -> [&dyn PartReader; 3] {
        let Self { accounts, seen, instructions } = self;
        [accounts, seen, instructions]
    }

    /// No chunk may be missing.
    pub(super) fn finish(
        self,
        network: Digest,
        checkpoint: Checkpoint,
        manifest: Manifest,
    ) -> State {
        let Self { accounts, seen, instructions } = self;
        let registry = Arc::unwrap_or_clone(manifest.registry);
        let accounts = accounts.finish(instructions.finish(), registry);
        let seen = seen.finish(checkpoint.time);
        State::assemble(network, checkpoint, manifest.ancestry, accounts, seen)
    }
}
