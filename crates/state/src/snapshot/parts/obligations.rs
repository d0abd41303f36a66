//! The obligations, with a chunk for each page.

use serde::{Deserialize, Serialize};
use tallyrun_executor::{Engine, Team};
use tallyrun_ledger::Owed;
use tallyrun_protocol::{Digest, codec};

use super::{Chunks, Patches, page_patch, paged};
use crate::State;
use crate::change_log::ChangeLog;
use crate::obligations::{self, HashedPage, Obligations, PageRoot};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Digests {
    pages: Vec<PageRoot>,
}

impl Digests {
    pub(crate) fn of(state: &State) -> Self {
        Self { pages: state.accounts.read().obligations.page_roots() }
    }

    pub(crate) fn root(&self) -> Option<Digest> {
        obligations::digest_of(&self.pages)
    }
}

pub(super) fn chunks(state: &State) -> Chunks {
    let pages = state.accounts.read().obligations.share_pages();
    Box::new(pages.into_iter().map(|lines| codec::encode(&lines)))
}

pub(super) fn patches(state: &State, log: &ChangeLog, team: Team<'_>) -> Patches {
    let blocks = Vec::from_iter(log.blocks.iter().map(|block| &block.obligations[..]));
    let obligations = &state.accounts.read().obligations;
    page_patch::encode(&blocks, team, |shard, slot, out| {
        codec::encode_into(out, obligations.line(shard, slot))
    })
}

pub(super) type Reader = paged::Reader<HashedPage>;

impl Reader {
    pub(super) fn of(digests: &Digests) -> Self {
        Self::new(digests.pages.clone())
    }

    pub(super) fn finish(self) -> Obligations {
        let pages = Vec::from_iter(self.into_pages());
        // A page takes as long to index as a few thousand accounts take to build.
        let builders = crate::builders(pages.len() as u64 * 4_096);
        Obligations::from_pages(pages, builders.team(usize::MAX))
    }
}

impl paged::Page for HashedPage {
    type Line = Owed;

    fn from_chunk(bytes: &[u8]) -> Option<Self> {
        Self::from_bytes(bytes)
    }

    fn root(&self) -> Digest {
        self.tree.root()
    }
}
