//! The ids of the envelopes that could still come again, with a chunk for each page.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Digest, Timestamp};

use super::{Chunks, PartReader, Patches};
use crate::State;
use crate::change_log::ChangeLog;
use crate::seen::{self, Page, Seen};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Digests {
    pages: Vec<Digest>,
}

impl Digests {
    pub(crate) fn of(state: &State) -> Self {
        Self { pages: state.seen.page_digests().to_vec() }
    }

    pub(crate) fn root(&self) -> Digest {
        seen::digest_of(&self.pages)
    }
}

pub(super) fn chunks(state: &State) -> Chunks {
    Box::new(state.seen.pages().into_iter().map(|page| page.bytes().to_vec()))
}

/// Only the last pages have changed, and the patch of each is the whole page.
pub(super) fn patches(state: &State, log: &ChangeLog) -> Patches {
    let added: usize = log.blocks.iter().map(|block| block.seen).sum();
    let keys = Vec::from_iter(state.seen.page_digests().iter().map(key_of));
    let last = keys.into_iter().zip(state.seen.pages()).rev().take(added / seen::PAGE_LEN + 2);
    Box::new(last.map(|(key, page)| (key, page.bytes().to_vec())))
}

/// A member chooses what is in a page, and could make two agree in 64 bits.
fn key_of(page: &Digest) -> u128 {
    u128::from_le_bytes(page.0.as_chunks().0[0])
}

pub(super) struct Reader {
    digests: Digests,
    pages: Vec<OnceLock<Page>>,
}

impl Reader {
    pub(super) fn new(digests: &Digests) -> Self {
        let pages = digests.pages.iter().map(|_| OnceLock::new()).collect();
        Self { digests: digests.clone(), pages }
    }

    pub(super) fn finish(self, time: Timestamp) -> Seen {
        Seen::from_pages(self.pages.into_iter().filter_map(OnceLock::into_inner), time)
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
        seen::page_digest(bytes) == self.digests.pages[nth]
    }

    fn add(&self, nth: usize, bytes: &[u8]) -> bool {
        let is_true = self.check(nth, bytes);
        if is_true {
            self.pages[nth].get_or_init(|| Page::from_bytes(bytes));
        }
        is_true
    }

    fn keys(&self) -> Vec<u128> {
        self.digests.pages.iter().map(key_of).collect()
    }

    fn patched(&self, _nth: usize, contents: &[u8], patches: &[Vec<u8>]) -> Option<Vec<u8>> {
        Some(patches.last().map_or(contents, Vec::as_slice).to_vec())
    }
}
