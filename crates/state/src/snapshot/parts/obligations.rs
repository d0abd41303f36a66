//! The obligations, with a chunk for each page.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use tallyrun_executor::{Engine, Team};
use tallyrun_ledger::Owed;
use tallyrun_protocol::{Digest, codec};

use super::{Chunks, PartReader, Patches, page_patch};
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

pub(super) struct Reader {
    digests: Digests,
    pages: Vec<OnceLock<HashedPage>>,
}

impl Reader {
    pub(super) fn new(digests: &Digests) -> Self {
        let pages = digests.pages.iter().map(|_| OnceLock::new()).collect();
        Self { digests: digests.clone(), pages }
    }

    pub(super) fn finish(self) -> Obligations {
        let shards = self.digests.pages.iter().map(|&(shard, _)| shard);
        let pages = self.pages.into_iter().filter_map(OnceLock::into_inner);
        // A page takes as long to index as a few thousand accounts take to build.
        let builders = crate::builders(self.digests.pages.len() as u64 * 4_096);
        Obligations::from_pages(shards.zip(pages), builders.team(usize::MAX))
    }

    fn checked(&self, nth: usize, bytes: &[u8]) -> Option<HashedPage> {
        let (_, root) = self.digests.pages[nth];
        HashedPage::from_bytes(bytes).filter(|page| page.tree.root() == root)
    }
}

impl PartReader for Reader {
    fn chunk_count(&self) -> usize {
        self.pages.len()
    }

    fn has(&self, nth: usize) -> bool {
        self.pages[nth].get().is_some()
    }

    fn check(&self, nth: usize, bytes: &[u8]) -> bool {
        self.checked(nth, bytes).is_some()
    }

    fn add(&self, nth: usize, bytes: &[u8]) -> bool {
        self.checked(nth, bytes).map(|page| self.pages[nth].get_or_init(|| page)).is_some()
    }

    fn keys(&self) -> Vec<u128> {
        page_patch::keys(&self.digests.pages)
    }

    fn patched(&self, _nth: usize, contents: &[u8], patches: &[Vec<u8>]) -> Option<Vec<u8>> {
        page_patch::apply::<Owed>(contents, patches)
    }
}
