//! The instructions that the ledger keeps, with a chunk for each page.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tallyrun_executor::Team;
use tallyrun_ledger::Kept;
use tallyrun_protocol::Digest;

use super::{Chunks, PartReader, Patches, page_patch};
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

pub(super) struct Reader {
    digests: Digests,
    pages: Vec<OnceLock<(Arc<Page>, PageTree)>>,
}

impl Reader {
    pub(super) fn new(digests: &Digests) -> Self {
        let pages = digests.pages.iter().map(|_| OnceLock::new()).collect();
        Self { digests: digests.clone(), pages }
    }

    pub(super) fn finish(self) -> Instructions {
        let shards = self.digests.pages.iter().map(|&(shard, _)| shard);
        let pages = self.pages.into_iter().filter_map(OnceLock::into_inner);
        Instructions::from_pages(shards.zip(pages).collect())
    }

    fn checked(&self, nth: usize, bytes: &[u8]) -> Option<(Arc<Page>, PageTree)> {
        let page = Page::from_bytes(bytes)?;
        let (tree, (_, root)) = (PageTree::new(page.leaves()), self.digests.pages[nth]);
        (tree.root() == root).then(|| (page.into(), tree))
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
        page_patch::apply::<Kept>(contents, patches)
    }
}
