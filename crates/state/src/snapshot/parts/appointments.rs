//! The appointments, with a chunk for each page.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Appointment, Digest, codec};

use super::{Chunks, PartReader, Patches};
use crate::{State, appointments};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Digests {
    pages: Vec<Digest>,
}

impl Digests {
    pub(crate) fn of(state: &State) -> Self {
        Self { pages: appointments::page_digests(&state.registry) }
    }

    pub(crate) fn root(&self) -> Option<Digest> {
        appointments::digest_of(&self.pages)
    }
}

pub(super) fn chunks(state: &State) -> Chunks {
    Box::new(appointments::pages(&state.registry).into_iter())
}

/// Every delta has them whole, as it has the registry.
pub(super) fn patches(state: &State) -> Patches {
    Box::new((0..).zip(appointments::pages(&state.registry)))
}

pub(super) struct Reader {
    digests: Digests,
    pages: Vec<OnceLock<Vec<Appointment>>>,
}

impl Reader {
    pub(super) fn new(digests: &Digests) -> Self {
        let pages = digests.pages.iter().map(|_| OnceLock::new()).collect();
        Self { digests: digests.clone(), pages }
    }

    pub(super) fn finish(self) -> impl Iterator<Item = Appointment> {
        self.pages.into_iter().filter_map(OnceLock::into_inner).flatten()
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
        appointments::page_digest(bytes) == self.digests.pages[nth]
    }

    fn add(&self, nth: usize, bytes: &[u8]) -> bool {
        let decoded = || codec::decode(bytes).expect("a state had these bytes");
        self.check(nth, bytes).then(|| self.pages[nth].get_or_init(decoded)).is_some()
    }

    fn keys(&self) -> Vec<u128> {
        (0..).take(self.pages.len()).collect()
    }

    fn patched(&self, _nth: usize, contents: &[u8], patches: &[Vec<u8>]) -> Option<Vec<u8>> {
        Some(patches.last().map_or(contents, Vec::as_slice).to_vec())
    }
}
