//! The appointments under the state root. The registry holds them, but its bytes are those of protocol 1.

use itertools::Itertools;
use tallyrun_ledger::Registry;
use tallyrun_protocol::{Digest, codec};

/// This gives the state's root its shape, and keeps a page short enough to be a chunk of a snapshot.
const PAGE: usize = 4_096;

/// The bytes of each.
pub(crate) fn pages(registry: &Registry) -> Vec<Vec<u8>> {
    let pages = registry.appointments().chunks(PAGE);
    pages.into_iter().map(|page| codec::encode(&Vec::from_iter(page))).collect()
}

pub(crate) fn page_digest(bytes: &[u8]) -> Digest {
    Digest::of_bytes("appointment-page", bytes)
}

pub(crate) fn page_digests(registry: &Registry) -> Vec<Digest> {
    pages(registry).iter().map(|page| page_digest(page)).collect()
}

/// Nothing while there are none.
pub(crate) fn digest_of(pages: &[Digest]) -> Option<Digest> {
    (!pages.is_empty()).then(|| Digest::of("appointments", pages))
}
