//! The ids of the envelopes that could still come again, with a chunk for each page.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Digest, Timestamp};

use super::{Chunks, PartReader};
use crate::State;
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

    fn add(&self, nth: usize, bytes: &[u8]) -> bool {
        let is_true = seen::page_digest(bytes) == self.digests.pages[nth];
        if is_true {
            self.pages[nth].get_or_init(|| Page::from_bytes(bytes));
        }
        is_true
    }
}
