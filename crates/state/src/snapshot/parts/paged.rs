//! The reader of any part whose shards are lists of pages, with a chunk for each page.

use std::sync::OnceLock;

use serde::de::DeserializeOwned;
use tallyrun_protocol::Digest;

use super::{PartReader, page_patch};

/// A page with its tree. Its chunk is the canonical bytes of a `Vec<Option<Line>>`.
pub(super) trait Page: Sized {
    type Line: DeserializeOwned;

    /// The bytes may be anybody's.
    fn from_chunk(bytes: &[u8]) -> Option<Self>;

    fn root(&self) -> Digest;
}

pub(super) struct Reader<P> {
    /// Each after the number of its page's shard.
    roots: Vec<(u8, Digest)>,
    pages: Vec<OnceLock<P>>,
}

impl<P: Page> Reader<P> {
    pub(super) fn new(roots: Vec<(u8, Digest)>) -> Self {
        Self { pages: roots.iter().map(|_| OnceLock::new()).collect(), roots }
    }

    /// Each after the number of its shard. None may be missing.
    pub(super) fn into_pages(self) -> impl Iterator<Item = (u8, P)> {
        let shards = self.roots.into_iter().map(|(shard, _)| shard);
        shards.zip(self.pages.into_iter().filter_map(OnceLock::into_inner))
    }

    fn checked(&self, nth: usize, bytes: &[u8]) -> Option<P> {
        P::from_chunk(bytes).filter(|page| page.root() == self.roots[nth].1)
    }
}

impl<P: Page> PartReader for Reader<P> {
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
        page_patch::keys(&self.roots)
    }

    fn patched(&self, _nth: usize, contents: &[u8], patches: &[Vec<u8>]) -> Option<Vec<u8>> {
        page_patch::apply::<P::Line>(contents, patches)
    }
}
