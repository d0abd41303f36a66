//! What a transaction moves if it settles. The ledger, the export and the audit all go by this.

#![deny(clippy::wildcard_enum_match_arm)]

use crate::{AccountId, AssetId, PledgeRelease, Side, Transaction};

/// A delivery, and the payment against it if there is one. Both move, or neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Legs {
    pub delivery: Leg,
    pub payment: Option<Leg>,
}

/// One movement of one asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    pub from: Endpoint,
    pub to: Endpoint,
    pub asset: AssetId,
    pub amount: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Account(AccountId),
    /// An issue adds to the asset's supply, and a redemption takes from it.
    Supply,
    /// The account that the other side's instruction names. The ending of either tells which.
    Counterparty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Amount {
    Units(u64),
    /// All that the sender can spend at that point. The result's [`swept`](crate::EnvelopeResult::swept) tells how much.
    WholeBalance,
}

impl Transaction {
    /// Nothing, for a kind that does not itself say what it moves.
    #[inline(always)]
    pub fn legs(&self) -> Option<Legs> {
        use Amount::{Units, WholeBalance};
        use Endpoint::{Account, Counterparty, Supply};
        let (from, to, asset, amount, cash) = match *self {
            Self::Transfer { from, to, asset, quantity } => {
                (Account(from), Account(to), asset, Units(quantity), None)
            }
            Self::Trade { from, to, asset, quantity, cash } => {
                (Account(from), Account(to), asset, Units(quantity), Some(cash))
            }
            Self::Sweep { from, to, asset } => {
                (Account(from), Account(to), asset, WholeBalance, None)
            }
            Self::Instruct(ref own) => {
                let (from, to) = match own.side {
                    Side::Deliver => (Account(own.account), Counterparty),
                    Side::Receive => (Counterparty, Account(own.account)),
                };
                (from, to, own.asset, Units(own.quantity), Some(own.cash))
            }
            Self::Issue { to, asset, quantity } => {
                (Supply, Account(to), asset, Units(quantity), None)
            }
            Self::Redeem { from, asset, quantity } => {
                (Account(from), Supply, asset, Units(quantity), None)
            }
            // It comes out of what is held. One that goes back to its own account moves nothing.
            Self::Release(ref release) if release.to != release.account => {
                let PledgeRelease { account, to, asset, quantity, .. } = **release;
                (Account(account), Account(to), asset, Units(quantity), None)
            }
            Self::Line(_)
            | Self::RequireLines(_)
            | Self::AppointPoster(_)
            | Self::Prices(_)
            | Self::Pledge(_)
            | Self::Release(_) => return None,
            Self::Cancel(_)
            | Self::OpenAccount { .. }
            | Self::Freeze { .. }
            | Self::Unfreeze { .. }
            | Self::CreateAsset { .. }
            | Self::Propose { .. }
            | Self::RotateKey { .. }
            | Self::GrantMandate { .. }
            | Self::RevokeMandate { .. }
            | Self::Approve { .. }
            | Self::Withdraw { .. }
            | Self::SetRecoveryKey { .. }
            | Self::ReplaceCredentials { .. }
            | Self::DeclareProtocol { .. } => return None,
            // What a `settle` moves is in the postings of its events.
            Self::Book(_)
            | Self::Settle(_)
            | Self::Waive(_)
            | Self::Appoint(_)
            | Self::InstructDated(_) => return None,
            Self::Turn(_) | Self::Once(_) | Self::Withhold(_) | Self::RequireConsent(_) => {
                return None;
            }
        };
        let pay = |cash| Leg { from: to, to: from, asset: AssetId::CASH, amount: Units(cash) };
        Some(Legs { delivery: Leg { from, to, asset, amount }, payment: cash.map(pay) })
    }

    /// Whether, if it settles, it has an amount among its envelope's [`swept`](crate::EnvelopeResult::swept).
    #[inline]
    pub fn sweeps(&self) -> bool {
        self.legs().is_some_and(|legs| legs.delivery.amount == Amount::WholeBalance)
    }
}

impl Legs {
    /// The accounts that the transaction itself names, the one that delivers first.
    #[inline]
    pub fn accounts(self) -> impl Iterator<Item = AccountId> {
        // The payment goes back between the same two.
        let Leg { from, to, .. } = self.delivery;
        from.account().into_iter().chain(to.account())
    }
}

impl Endpoint {
    #[inline]
    pub fn account(self) -> Option<AccountId> {
        match self {
            Self::Account(account) => Some(account),
            Self::Supply | Self::Counterparty => None,
        }
    }
}

impl Amount {
    /// Nothing, if only the result tells.
    #[inline]
    pub fn units(self) -> Option<u64> {
        match self {
            Self::Units(units) => Some(units),
            Self::WholeBalance => None,
        }
    }
}
