//! The instructions that the ledger keeps, with a chunk for each page.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tallyrun_protocol::Digest;

use super::{Chunks, PartReader};
use crate::State;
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
}

impl PartReader for Reader {
    fn chunk_count(&self) -> usize {
        self.pages.len()
    }

    fn has(&self, nth: usize) -> bool {
        self.pages[nth].get().is_some()
    }

    fn add(&self, nth: usize, bytes: &[u8]) -> bool {
        let (_, root) = self.digests.pages[nth];
        let Some(page) = Page::from_bytes(bytes) else { return false };
        let tree = PageTree::new(page.leaves());
        let is_true = tree.root() == root;
        if is_true {
            self.pages[nth].get_or_init(|| (page.into(), tree));
        }
        is_true
    }
}
