//! The parts of a snapshot: the accounts, the seen ids, the instructions, the obligations, the appointments, the guards
//! and the cover.
//!
//! Each has a module with four things: the `Digests` that it adds to the manifest, the `chunks` that
//! it is written as, the `patches` that it adds to a delta, and a `Reader` that checks those and puts them
//! together again. A part numbers its chunks from 0, knows nothing of the others, and has no chunk while it
//! is empty. This module lists them in order, once for each of the last three.
//!
//! No rule bounds the size of a chunk, and a source may lie. So every kind of chunk is either short, or
//! proves as it goes that it is as long as it seems, as the manifest does by its preface and a segment
//! by the digests of its leaves. A new kind of chunk must do one or the other.

pub(super) mod accounts;
pub(super) mod appointments;
pub(super) mod cover;
pub(super) mod guards;
pub(super) mod instructions;
pub(super) mod obligations;
mod page_patch;
mod paged;
pub(super) mod seen;
mod segment_chunk;
mod segment_patch;

use std::iter::FusedIterator;
use std::sync::Arc;

use tallyrun_executor::Team;
use tallyrun_protocol::{Checkpoint, Digest};

pub use self::segment_chunk::Vetting;
use super::Manifest;
use crate::State;
use crate::change_log::ChangeLog;

/// The most that a chunk may have which can be checked only as a whole.
const MAX_PLAIN_CHUNK_BYTES: usize = 4 << 20;

/// The chunks of one part as it was when the snapshot began, each encoded when it is asked for.
pub(super) type Chunks = Box<dyn FusedIterator<Item = Vec<u8>> + Send + Sync>;

/// Those of all parts, unless an earlier snapshot still exists.
pub(super) fn chunks_of(state: &mut State) -> Option<Vec<Chunks>> {
    Some(vec![
        accounts::chunks(state)?,
        seen::chunks(state),
        instructions::chunks(state),
        obligations::chunks(state),
        appointments::chunks(state),
        guards::chunks(state),
        cover::chunks(state),
    ])
}

/// Names a chunk in all states that have it, whatever its index there: the number of its part, and its
/// [key](PartReader::keys) in that.
pub(super) type ChunkKey = (u8, u128);

/// The patches of one part, each with its chunk's key.
pub(super) type Patches = Box<dyn Iterator<Item = (u128, Vec<u8>)> + Send + Sync>;

pub(super) fn patches_of(state: &State, log: &ChangeLog, team: Team<'_>) -> Vec<Patches> {
    vec![
        accounts::patches(log),
        seen::patches(state, log),
        instructions::patches(state, log, team),
        obligations::patches(state, log, team),
        appointments::patches(state),
        guards::patches(state, log, team),
        cover::patches(state, log),
    ]
}

/// One part under construction. Every `nth` is below its `chunk_count`.
pub(super) trait PartReader {
    fn chunk_count(&self) -> usize;

    fn has(&self, nth: usize) -> bool;

    /// Whether these bytes, which go on, can be the beginning of the chunk.
    fn vet(&self, _nth: usize, _vetting: &mut Vetting, start: &[u8]) -> bool {
        start.len() <= MAX_PLAIN_CHUNK_BYTES
    }

    /// Whether the chunk is true.
    fn check(&self, nth: usize, bytes: &[u8]) -> bool;

    /// Keeps the chunk if it is true, and says whether it is. A repeated one changes nothing.
    fn add(&self, nth: usize, bytes: &[u8]) -> bool;

    /// For each chunk, the name by which patches are filed.
    fn keys(&self) -> Vec<u128>;

    /// The chunk without whatever only proves its length.
    fn contents<'a>(&self, _nth: usize, chunk: &'a [u8]) -> Option<&'a [u8]> {
        Some(chunk)
    }

    /// The chunk, unchecked, from its `contents` in an earlier state and the patches since, oldest first.
    /// The contents are empty if that state lacked it. The first patch may repeat what they already have.
    fn patched(&self, nth: usize, contents: &[u8], patches: &[Vec<u8>]) -> Option<Vec<u8>>;

    fn add_patched(&self, nth: usize, contents: &[u8], patches: &[Vec<u8>]) -> bool {
        self.patched(nth, contents, patches).is_some_and(|bytes| self.add(nth, &bytes))
    }
}

/// All parts under construction.
pub(super) struct Readers {
    accounts: accounts::Reader,
    seen: seen::Reader,
    instructions: instructions::Reader,
    obligations: obligations::Reader,
    appointments: appointments::Reader,
    guards: guards::Reader,
    cover: cover::Reader,
}

impl Readers {
    /// The manifest must have been checked.
    pub(super) fn new(manifest: &Manifest) -> Self {
        Self {
            accounts: accounts::Reader::new(&manifest.accounts, manifest.registry.assets().len()),
            seen: seen::Reader::new(&manifest.seen),
            instructions: instructions::Reader::of(&manifest.instructions),
            obligations: obligations::Reader::of(&manifest.later.obligations),
            appointments: appointments::Reader::new(&manifest.later.appointments),
            guards: guards::Reader::of(&manifest.latest.guards),
            cover: cover::Reader::new(&manifest.latest.cover),
        }
    }

    pub(super) fn list(&self) -> [&dyn PartReader; 7] {
        let Self { accounts, seen, instructions, obligations, appointments, guards, cover } = self;
        [accounts, seen, instructions, obligations, appointments, guards, cover]
    }

    /// No chunk may be missing.
    pub(super) fn finish(
        self,
        network: Digest,
        checkpoint: Checkpoint,
        manifest: Manifest,
    ) -> State {
        let Self { accounts, seen, instructions, obligations, appointments, guards, cover } = self;
        let mut registry = Arc::unwrap_or_clone(manifest.registry);
        let obligations = obligations.finish();
        registry.restore_clearing(appointments.finish(), obligations.iter());
        registry.cover = cover.finish();
        let guards = guards.finish();
        registry.restore_series(guards.parties_of_series());
        let mut accounts = accounts.finish(instructions.finish(), registry);
        accounts.sums = obligations.sums();
        accounts.obligations = obligations;
        accounts.guards = guards;
        let seen = seen.finish(checkpoint.time);
        State::assemble(network, checkpoint, manifest.ancestry, accounts, seen)
    }
}
