//! The steps that every kind of settlement is made of, and how one fails.

use tallyrun_executor::View;
use tallyrun_protocol::{AccountId, AssetId, Outcome, PartyId, record::HELD};

use crate::{Balance, Books};

/// The first transaction of a group that could not settle, and why.
#[derive(Clone, Copy)]
pub(crate) struct Failure {
    /// In the envelope.
    pub position: u16,
    pub outcome: Outcome,
}

#[inline]
pub(crate) fn debit<B: Books>(
    view: &mut impl View<B, Failure>,
    balance: Balance,
    amount: u64,
    position: u16,
) {
    let outcome = if u64::from(balance.asset() & !HELD) == AssetId::CASH.0 {
        Outcome::InsufficientCash
    } else {
        Outcome::InsufficientSecurities
    };
    view.debit(balance, amount, Failure { position, outcome });
}

/// Credits an account, unless that would open a holding for which `payer` has no room.
#[inline]
pub(crate) fn deliver<B: Books>(
    view: &mut impl View<B, Failure>,
    payer: PartyId,
    to: AccountId,
    asset: AssetId,
    amount: u64,
) -> Result<(), Outcome> {
    let balance = Balance::new(to, asset);
    if view.store().registry().record(payer).holdings_full && asset != AssetId::CASH && amount > 0 {
        require(view.read(balance) > 0, Outcome::HoldingsQuota)?;
    }
    view.credit(balance, amount);
    Ok(())
}

#[inline]
pub(crate) fn require(condition: bool, otherwise: Outcome) -> Result<(), Outcome> {
    if condition { Ok(()) } else { Err(otherwise) }
}
