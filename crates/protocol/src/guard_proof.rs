//! How series and used ids are hashed, and the proof that a party has one or has none.
//!
//! They are *lines* in numbered slots, four to a leaf of one tree. Each line names the next higher key that
//! is in use, and the highest names the lowest. So one line proves a key, or that all keys in a gap are free.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Certified, Checkpoint, CheckpointProof, Digest, Height, OnceId, PartyId, Series, SeriesName,
    StateSummary, UsedId, codec::byte_array, merkle, sections::Sections,
};

byte_array!(
    /// What a series or an id is filed under. Its last bit says which of the two it is.
    GuardKey,
    16
);

impl GuardKey {
    pub fn of_series(party: PartyId, name: &SeriesName) -> Self {
        Self::cut(Digest::of("series", &(party, name)), 0)
    }

    pub fn of_id(party: PartyId, id: &OnceId) -> Self {
        Self::cut(Digest::of("used-id", &(party, id)), 1)
    }

    fn cut(digest: Digest, last_bit: u8) -> Self {
        let mut key: [u8; 16] = *digest.0.first_chunk().expect("a digest is longer");
        key[15] = key[15] & !1 | last_bit;
        Self(key)
    }
}

/// What the ledger remembers for a guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum GuardRecord {
    Series(Series),
    UsedId(UsedId),
}

impl GuardRecord {
    pub fn series(self) -> Option<Series> {
        if let Self::Series(series) = self { Some(series) } else { None }
    }

    pub fn used_id(self) -> Option<UsedId> {
        if let Self::UsedId(used) = self { Some(used) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GuardLine {
    pub key: GuardKey,
    /// The next higher key in use, or the lowest if there is none.
    pub next: GuardKey,
    pub party: PartyId,
    pub record: GuardRecord,
}

/// The slots of one leaf.
pub type GuardLeaf = [Option<GuardLine>; 4];

impl GuardLine {
    pub fn digest_of_leaf(leaf: &GuardLeaf) -> Digest {
        Digest::of("guards", leaf)
    }

    /// Whether the key is this line's, or lies in the gap after it.
    fn covers(&self, key: GuardKey) -> bool {
        if self.key < self.next {
            self.key <= key && key < self.next
        } else {
            self.key <= key || key < self.next
        }
    }
}

/// Ties the record under a key, or the absence of one, to a state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GuardProof {
    pub key: GuardKey,
    /// The leaf with the line that covers the key. It is empty if the ledger has no line at all.
    pub leaf: GuardLeaf,
    /// From that leaf to the tree's root. Unused if it is empty.
    pub path: merkle::Path,
    /// How many pages of 256 leaves the tree has.
    pub pages: u32,
    /// What the summary's `instructions` is the hash of.
    pub sections: Sections,
    pub summary: StateSummary,
}

impl GuardProof {
    /// The count fixes the tree's shape, so that no inner node can pass for a page.
    pub fn section_root(pages: u32, tree_root: Digest) -> Digest {
        Digest::of("guard-pages", &(pages, tree_root))
    }

    pub fn record(&self) -> Option<GuardRecord> {
        self.leaf.iter().flatten().find(|line| line.key == self.key).map(|line| line.record)
    }

    /// The root of a state in which this is true, unless the proof contradicts itself.
    pub fn state_root(&self) -> Option<Digest> {
        let root = if self.leaf.iter().flatten().any(|line| line.covers(self.key)) {
            self.path.root(GuardLine::digest_of_leaf(&self.leaf))?
        } else {
            self.leaf.iter().all(Option::is_none).then_some(Digest::ZERO)?
        };
        let is_consistent = self.sections.root(Sections::GUARDS)
            == Some(Self::section_root(self.pages, root))
            && self.sections.digest() == self.summary.instructions;
        is_consistent.then(|| self.summary.root())
    }
}

/// A series or a used id, or that there is none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedGuard {
    pub state: GuardProof,
    pub proof: CheckpointProof,
}

impl CertifiedGuard {
    pub fn height(&self) -> Height {
        self.proof.checkpoint().height
    }

    /// It has zeros if the series has had no turn.
    pub fn series(&self) -> Series {
        self.state.record().and_then(GuardRecord::series).unwrap_or_default()
    }

    pub fn used_id(&self) -> Option<UsedId> {
        self.state.record()?.used_id()
    }
}

impl Certified for CertifiedGuard {
    fn proof(&self) -> &CheckpointProof {
        &self.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.proof
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        self.state.state_root() == Some(checkpoint.state_root)
    }
}
