//! The series and the used ids, with a chunk for each page.

use serde::{Deserialize, Serialize};
use tallyrun_executor::Team;
use tallyrun_ledger::Registry;
use tallyrun_protocol::{Digest, GuardLine, codec};

use super::{Chunks, Patches, page_patch, paged};
use crate::State;
use crate::change_log::ChangeLog;
use crate::guards::{self, Guards, HashedPage};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Digests {
    pages: Vec<Digest>,
}

impl Digests {
    pub(crate) fn of(state: &State) -> Self {
        Self { pages: state.accounts.read().guards.page_roots() }
    }

    pub(crate) fn root(&self, registry: &Registry) -> Option<Digest> {
        guards::section_root(
            self.pages.len(),
            guards::top_tree(self.pages.clone()).root(),
            registry,
        )
    }
}

pub(super) fn chunks(state: &State) -> Chunks {
    let pages = state.accounts.read().guards.share_pages();
    Box::new(pages.into_iter().map(|lines| codec::encode(&lines)))
}

pub(super) fn patches(state: &State, log: &ChangeLog, team: Team<'_>) -> Patches {
    let blocks = Vec::from_iter(log.blocks.iter().map(|block| std::slice::from_ref(&block.guards)));
    let guards = &state.accounts.read().guards;
    page_patch::encode(&blocks, team, |_, slot, out| codec::encode_into(out, guards.line(slot)))
}

pub(super) type Reader = paged::Reader<HashedPage>;

impl Reader {
    pub(super) fn of(digests: &Digests) -> Self {
        Self::new(digests.pages.iter().map(|&root| (0, root)).collect())
    }

    pub(super) fn finish(self) -> Guards {
        Guards::from_pages(self.into_pages().map(|(_, page)| page))
    }
}

impl paged::Page for HashedPage {
    type Line = GuardLine;

    fn from_chunk(bytes: &[u8]) -> Option<Self> {
        Self::from_bytes(bytes)
    }

    fn root(&self) -> Digest {
        self.tree.root()
    }
}
