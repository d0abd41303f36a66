//! The lines, prices and pledges, with a chunk for each member that has any.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tallyrun_ledger::{Cover, MemberCover};
use tallyrun_protocol::{CoverOutline, Digest, PartyId, codec};

use super::{Chunks, PartReader, Patches, Vetting};
use crate::State;
use crate::change_log::ChangeLog;

/// All the lines, pledges and prices that a member can have take 3 MiB. The rest is room for the counts of its mandates.
const MAX_CHUNK_BYTES: usize = 12 << 20;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Digests {
    members: Vec<(PartyId, Digest)>,
}

impl Digests {
    pub(crate) fn of(state: &State) -> Self {
        Self { members: state.registry.cover.digests() }
    }

    pub(crate) fn root(&self) -> Option<Digest> {
        CoverOutline::root(&self.members)
    }
}

pub(super) fn chunks(state: &State) -> Chunks {
    let members = Vec::from_iter(state.registry.cover.members().map(|(_, member)| member.clone()));
    Box::new(members.into_iter().map(|member| codec::encode(&*member)))
}

/// A member's patch is its whole chunk.
pub(super) fn patches(state: &State, log: &ChangeLog) -> Patches {
    let changed = BTreeSet::from_iter(log.blocks.iter().flat_map(|block| &block.cover));
    let members = state.registry.cover.members().filter(|(id, _)| changed.contains(id));
    let members = Vec::from_iter(members.map(|(id, member)| (id, Arc::clone(member))));
    Box::new(members.into_iter().map(|(id, member)| (id.0.into(), codec::encode(&*member))))
}

pub(super) struct Reader {
    digests: Digests,
    members: Vec<OnceLock<MemberCover>>,
}

impl Reader {
    pub(super) fn new(digests: &Digests) -> Self {
        let members = digests.members.iter().map(|_| OnceLock::new()).collect();
        Self { digests: digests.clone(), members }
    }

    pub(super) fn finish(self) -> Cover {
        let ids = self.digests.members.into_iter().map(|(id, _)| id);
        Cover::of(ids.zip(self.members.into_iter().filter_map(OnceLock::into_inner)))
    }

    fn checked(&self, nth: usize, bytes: &[u8]) -> Option<MemberCover> {
        let (id, digest) = self.digests.members[nth];
        let member = codec::decode::<MemberCover>(bytes).ok()?;
        // Decoding puts a map in order, and a chunk is passed on as it came.
        (member.digest(id) == digest && codec::encode(&member) == bytes).then_some(member)
    }
}

impl PartReader for Reader {
    fn chunk_count(&self) -> usize {
        self.members.len()
    }

    fn has(&self, nth: usize) -> bool {
        self.members[nth].get().is_some()
    }

    fn vet(&self, _nth: usize, _vetting: &mut Vetting, start: &[u8]) -> bool {
        start.len() <= MAX_CHUNK_BYTES
    }

    fn check(&self, nth: usize, bytes: &[u8]) -> bool {
        self.checked(nth, bytes).is_some()
    }

    fn add(&self, nth: usize, bytes: &[u8]) -> bool {
        self.checked(nth, bytes).map(|member| self.members[nth].get_or_init(|| member)).is_some()
    }

    fn keys(&self) -> Vec<u128> {
        self.digests.members.iter().map(|(id, _)| id.0.into()).collect()
    }

    fn patched(&self, _nth: usize, contents: &[u8], patches: &[Vec<u8>]) -> Option<Vec<u8>> {
        Some(patches.last().map_or(contents, Vec::as_slice).to_vec())
    }
}
