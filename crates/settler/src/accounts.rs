//! What the accounts of due obligations can spend. Each is read once, and then follows the chain.

use foldhash::HashMap;
use tallyrun_protocol::{Account, AccountId, AssetId, Height};

#[derive(Default)]
pub(crate) struct Accounts(HashMap<AccountId, Known>);

struct Known {
    /// Blocks up to this one were in it when it was read.
    read_at: Height,
    /// Whether it exists, and is not frozen.
    is_open: bool,
    available: HashMap<AssetId, u64>,
}

impl Accounts {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn knows(&self, id: AccountId) -> bool {
        self.0.contains_key(&id)
    }

    pub(crate) fn is_open(&self, id: AccountId) -> bool {
        self.0.get(&id).is_some_and(|known| known.is_open)
    }

    pub(crate) fn available(&self, id: AccountId, asset: AssetId) -> u64 {
        self.0.get(&id).and_then(|known| known.available.get(&asset)).copied().unwrap_or(0)
    }

    pub(crate) fn note(&mut self, id: AccountId, read_at: Height, account: Option<&Account>) {
        let available = account.into_iter().flat_map(|account| {
            account.holdings.iter().map(|holding| (holding.asset, account.available(holding.asset)))
        });
        let is_open = account.is_some_and(|account| !account.frozen);
        self.0.insert(id, Known { read_at, is_open, available: available.collect() });
    }

    /// The block at `height` has given this to the account. Says whether that is news of a known account.
    pub(crate) fn add(
        &mut self,
        height: Height,
        id: AccountId,
        asset: AssetId,
        gain: i128,
    ) -> bool {
        let Some(known) = self.0.get_mut(&id).filter(|known| known.read_at < height) else {
            return false;
        };
        // A block's movements do not come in their order, so only their sum is sure to fit.
        let available = known.available.entry(asset).or_default();
        *available = available.wrapping_add(gain as u64);
        true
    }

    /// The block has changed it in a way that only a new read tells. Says the same as [`Self::add`].
    pub(crate) fn outdate(&mut self, height: Height, id: AccountId) -> bool {
        let is_news = self.0.get(&id).is_some_and(|known| known.read_at < height);
        is_news && self.0.remove(&id).is_some()
    }
}
