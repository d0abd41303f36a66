//! What each transaction does. Nothing here does I/O, reads a clock or knows how accounts are kept.
//!
//! *Payments* (transfers, trades and sweeps) change balances only, and run on the executor's
//! threads. *Upkeep* changes what payments take for granted: which accounts, assets and keys there
//! are. It is rare, so it runs alone, between the payments before it and those after.
//!
//! A block goes through three steps: its envelopes are paid for (`bytes`), its transactions run
//! (`payment` and `upkeep`), and the holdings that it opened are counted (`holdings`).

mod assets;
mod block;
mod bytes;
mod changes;
mod governance;
mod holdings;
mod party;
mod payment;
mod registry;
mod upkeep;

use tallyrun_executor::Store;
use tallyrun_protocol::{AccountId, AssetId, PartyId};

pub use block::{Settlement, settle};
pub use bytes::{Allowance, Bill};
pub use holdings::HoldingChange;
pub use party::Holder;
pub use registry::{Registry, RegistryError, RegistryOutline};

/// How many accounts or parties there can be. All ids fit 32 bits.
pub const MAX_IDS: u64 = u32::MAX as u64;
/// How many assets there can be. A holding takes at most 13 bytes in a proof, so an account that was
/// sent some of every asset is still under 7 MB, which clients accept.
pub const MAX_ASSETS: u64 = 1 << 19;

/// Names what one account holds of one asset. Both exist, unless this is only a hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Balance(u64);

impl Balance {
    #[inline]
    pub fn new(account: AccountId, asset: AssetId) -> Self {
        Self(account.0 << 32 | asset.0)
    }

    #[inline]
    pub fn account(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline]
    pub fn asset(self) -> u32 {
        self.0 as u32
    }
}

/// What there is to an account besides its balances.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    pub member: PartyId,
    pub frozen: bool,
}

/// All that transactions read and change. The balances are the [`Store`]'s counters.
pub trait Books: Store<Key = Balance> {
    fn registry(&self) -> &Registry;

    fn registry_mut(&mut self) -> &mut Registry;

    /// The number of accounts, which is also the next one's id.
    fn accounts(&self) -> u64;

    fn standing(&self, account: AccountId) -> Option<Standing>;

    fn set_frozen(&mut self, account: AccountId, frozen: bool);

    fn open_account(&mut self, member: PartyId);

    /// Takes back the latest [`Books::open_account`] of this block. The account is empty.
    fn unopen_account(&mut self);

    /// Each time in this block that a holding was opened or emptied, in any order. Changes that
    /// cancel out may be left out.
    fn holding_changes(&self) -> impl Iterator<Item = HoldingChange>;
}
