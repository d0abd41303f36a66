//! The list of assets, and the proof of it.
//!
//! A user names an asset by its symbol and writes an amount with its decimals, so a false entry would
//! make that user sign another payment than it means.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Asset, Certified, Checkpoint, CheckpointProof, Digest, StateSummary,
    json::{Count, Decimal},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Listing {
    pub asset: Asset,
    #[serde(with = "Decimal")]
    pub supply: u64,
}

impl Listing {
    /// This gives the state's root its shape, so changing it makes a new version of the protocol.
    pub const PAGE_LEN: usize = 64;

    pub fn digest_of_page(page: &[Self]) -> Digest {
        Digest::of("asset-page", &page)
    }

    pub fn digest_of_all(pages: impl Iterator<Item = Digest>) -> Digest {
        Digest::of_bytes("assets", Vec::from_iter(pages.map(|page| page.0)).as_flattened())
    }
}

/// What a registry's digest is the hash of. It includes a bound on the registry's size, so that a
/// validator which fetches one from a peer knows beforehand how much it may have to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RegistryOutline {
    /// All but the assets.
    pub content: Digest,
    pub assets: Digest,
    #[serde(with = "Count")]
    pub max_bytes: u64,
}

impl RegistryOutline {
    pub fn content_of(bytes: &[u8]) -> Digest {
        Digest::of_bytes("registry-content", bytes)
    }

    pub fn digest(&self) -> Digest {
        Digest::of("registry", self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedAssets {
    /// All that there are, by id. No two have one symbol, and only their supplies ever change.
    pub listings: Vec<Listing>,
    pub registry: RegistryOutline,
    pub summary: StateSummary,
    pub proof: CheckpointProof,
}

impl CertifiedAssets {
    /// By id.
    pub fn assets(self) -> Vec<Asset> {
        self.listings.into_iter().map(|listing| listing.asset).collect()
    }
}

impl Certified for CertifiedAssets {
    fn proof(&self) -> &CheckpointProof {
        &self.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.proof
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        let pages = self.listings.chunks(Listing::PAGE_LEN).map(Listing::digest_of_page);
        self.summary.root() == checkpoint.state_root
            && self.registry.digest() == self.summary.registry
            && Listing::digest_of_all(pages) == self.registry.assets
    }
}
