//! The list of assets, with their supplies.
//!
//! It can have half a million entries, and a block that changes it leaves the old list to its
//! readers. So copies share their pages, and only a page that has changed is copied and hashed.

use std::sync::{Arc, OnceLock};

use rpds::RedBlackTreeSetSync;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tallyrun_protocol::{Asset, AssetId, Digest, Listing, Symbol};

const PAGE_LEN: usize = Listing::PAGE_LEN;

#[derive(Clone, Debug, Default)]
pub(crate) struct Assets {
    /// All full but the last, which is not empty.
    pages: Vec<Arc<Page>>,
    symbols: RedBlackTreeSetSync<Symbol>,
}

#[derive(Clone, Debug, Default)]
struct Page {
    listings: Vec<Listing>,
    digest: OnceLock<Digest>,
}

impl Assets {
    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.symbols.size()
    }

    pub(crate) fn has_symbol(&self, symbol: Symbol) -> bool {
        self.symbols.contains(&symbol)
    }

    /// The asset, which must exist, and its supply.
    pub(crate) fn listing(&self, id: AssetId) -> &Listing {
        &self.pages[id.0 as usize / PAGE_LEN].listings[id.0 as usize % PAGE_LEN]
    }

    /// In the order of their ids.
    pub(crate) fn listings(&self) -> impl ExactSizeIterator<Item = &Listing> {
        (0..self.len()).map(|id| self.listing(AssetId(id as u64)))
    }

    pub(crate) fn supply_mut(&mut self, id: AssetId) -> &mut u64 {
        &mut self.edit(id.0 as usize / PAGE_LEN)[id.0 as usize % PAGE_LEN].supply
    }

    /// The asset's symbol must be new.
    pub(crate) fn push(&mut self, asset: Asset, supply: u64) {
        let id = self.len();
        self.symbols.insert_mut(asset.symbol);
        self.pages.resize_with(id / PAGE_LEN + 1, Arc::default);
        self.edit(id / PAGE_LEN).push(Listing { asset, supply });
    }

    pub(crate) fn pop(&mut self) -> Asset {
        let Listing { asset, .. } =
            self.edit(self.pages.len() - 1).pop().expect("no page is empty");
        self.symbols.remove_mut(&asset.symbol);
        self.pages.truncate(self.len().div_ceil(PAGE_LEN));
        asset
    }

    pub(crate) fn digest(&self) -> Digest {
        let digest_of =
            |page: &Arc<Page>| *page.digest.get_or_init(|| Listing::digest_of_page(&page.listings));
        Listing::digest_of_all(self.pages.iter().map(digest_of))
    }

    /// At least the length of their canonical bytes. No integer takes twice its size there.
    pub(crate) fn max_bytes(&self) -> u64 {
        (2 * size_of::<Listing>() * self.len()) as u64
    }

    fn edit(&mut self, page: usize) -> &mut Vec<Listing> {
        let page = Arc::make_mut(&mut self.pages[page]);
        page.digest.take();
        &mut page.listings
    }
}

impl Serialize for Assets {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.listings())
    }
}

impl<'de> Deserialize<'de> for Assets {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut assets = Self::default();
        for Listing { asset, supply } in Vec::<Listing>::deserialize(from)? {
            if assets.has_symbol(asset.symbol) {
                return Err(serde::de::Error::custom("two assets have one symbol"));
            }
            assets.push(asset, supply);
        }
        Ok(assets)
    }
}
