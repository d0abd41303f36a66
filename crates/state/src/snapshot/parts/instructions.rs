//! The instructions that the ledger keeps, with a chunk for each page.

use serde::{Deserialize, Serialize};
use tallyrun_executor::Team;
use tallyrun_ledger::Kept;
use tallyrun_protocol::Digest;
use triomphe::Arc;

use super::{Chunks, Patches, page_patch, paged};
use crate::State;
use crate::change_log::ChangeLog;
use crate::instructions::{self, Instructions, Page, PageRoot};
use crate::page_tree::PageTree;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Digests {
    pages: Vec<PageRoot>,
}

impl Digests {
    pub(crate) fn of(state: &State) -> Self {
        Self { pages: state.accounts.read().instructions.page_roots() }
    }

    pub(crate) fn root(&self) -> Digest {
        instructions::digest_of(&self.pages)
    }
}

pub(super) fn chunks(state: &State) -> Chunks {
    let pages = state.accounts.read().instructions.share_pages();
    Box::new(pages.into_iter().map(|page| page.to_bytes()))
}

pub(super) fn patches(state: &State, log: &ChangeLog, team: Team<'_>) -> Patches {
    let blocks = Vec::from_iter(log.blocks.iter().map(|block| &block.instructions[..]));
    let instructions = &state.accounts.read().instructions;
    page_patch::encode(&blocks, team, |shard, slot, out| instructions.encode(shard, slot, out))
}

pub(super) type Reader = paged::Reader<(Arc<Page>, PageTree)>;

impl Reader {
    pub(super) fn of(digests: &Digests) -> Self {
        Self::new(digests.pages.clone())
    }

    pub(super) fn finish(self) -> Instructions {
        Instructions::from_pages(self.into_pages().collect())
    }
}

impl paged::Page for (Arc<Page>, PageTree) {
    type Line = Kept;

    fn from_chunk(bytes: &[u8]) -> Option<Self> {
        let page = Page::from_bytes(bytes)?;
        let tree = PageTree::new(page.leaves());
        Some((page.into(), tree))
    }

    fn root(&self) -> Digest {
        self.1.root()
    }
}
