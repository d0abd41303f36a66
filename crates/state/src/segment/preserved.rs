//! The accounts of a segment as they were when a snapshot began.

use super::{ACCOUNTS, Image};

/// A list and a bitmap, since a map would miss the cache for each account that a block touches.
pub(super) struct Preserved {
    has: Box<[u64; ACCOUNTS / 64]>,
    /// In the order in which the accounts first changed.
    pub images: Vec<(u16, Image)>,
}

impl Preserved {
    pub(super) fn new() -> Self {
        Self { has: Box::new([0; _]), images: Vec::new() }
    }

    #[inline]
    pub(super) fn lacks(&self, offset: u16) -> bool {
        self.has[usize::from(offset / 64)] & 1 << (offset % 64) == 0
    }

    pub(super) fn add(&mut self, offset: u16, image: Image) {
        self.has[usize::from(offset / 64)] |= 1 << (offset % 64);
        self.images.push((offset, image));
    }
}
