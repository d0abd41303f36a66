//! The checker's own serial model of payments and instructions on the development genesis.
//!
//! It shares no code with the ledger, and holds only the balances that have been touched.

mod instructions;

use std::collections::HashMap;

use foldhash::fast::FixedState;
use tallyrun_protocol::{
    Account, AccountId, AssetId, Holding, Outcome, PartyId, Transaction,
    development::{MARKET_ACCOUNTS, MEMBERS, SECURITIES, VENUE},
};

use self::instructions::Instructions;

pub(crate) struct Model {
    accounts: u64,
    /// With what is held, by `account * (SECURITIES + 1) + asset`.
    balances: HashMap<u64, u64, FixedState>,
    instructions: Instructions,
}

/// One debit and its credit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Leg {
    pub from: AccountId,
    pub to: AccountId,
    pub asset: AssetId,
    /// Absent for the whole balance.
    pub amount: Option<u64>,
}

/// Empty for instructions, and for upkeep, which no member of the lab sends.
pub(crate) fn legs(transaction: &Transaction) -> impl Iterator<Item = Leg> + Clone + use<> {
    let leg = |from, to, asset, amount| Some(Leg { from, to, asset, amount });
    let legs = match *transaction {
        Transaction::Transfer { from, to, asset, quantity } => {
            [leg(from, to, asset, Some(quantity)), None]
        }
        Transaction::Trade { from, to, asset, quantity, cash } => {
            [leg(from, to, asset, Some(quantity)), leg(to, from, AssetId::CASH, Some(cash))]
        }
        Transaction::Sweep { from, to, asset } => [leg(from, to, asset, None), None],
        _ => [None, None],
    };
    legs.into_iter().flatten()
}

impl Model {
    pub(crate) fn new(accounts: u64) -> Self {
        Self { accounts, balances: HashMap::default(), instructions: Instructions::default() }
    }

    /// `index` is the transaction's in its block.
    pub(crate) fn execute_at(
        &mut self,
        signers: &[PartyId],
        transaction: &Transaction,
        index: u32,
    ) -> Outcome {
        match transaction {
            Transaction::Instruct(instruction) => self.instruct(signers, **instruction, index),
            Transaction::Cancel(cancellation) => self.cancel(signers, **cancellation, index),
            payment => self.execute(signers, payment),
        }
    }

    fn execute(&mut self, signers: &[PartyId], transaction: &Transaction) -> Outcome {
        let legs = legs(transaction);
        let by_venue = matches!(transaction, Transaction::Trade { .. }) && signers.contains(&VENUE);
        let signed = |leg: Leg| by_venue || signers.contains(&PartyId(leg.from.0 % MEMBERS));
        if legs.clone().any(|leg| leg.from.0.max(leg.to.0) >= self.accounts) {
            return Outcome::UnknownAccount;
        }
        if legs.clone().any(|leg| leg.asset.0 > SECURITIES) {
            return Outcome::UnknownAsset;
        }
        if legs.clone().next().is_none() || !legs.clone().all(signed) {
            return Outcome::Unauthorized;
        }
        self.shortfall(legs.clone()).unwrap_or_else(|| {
            legs.for_each(|leg| self.post(leg));
            Outcome::Settled
        })
    }

    /// The outcome, if one of the legs cannot be paid.
    fn shortfall(&self, mut legs: impl Iterator<Item = Leg>) -> Option<Outcome> {
        let short =
            legs.find(|leg| leg.amount.unwrap_or(0) > self.available(leg.from, leg.asset))?;
        Some(match short.asset {
            AssetId::CASH => Outcome::InsufficientCash,
            _ => Outcome::InsufficientSecurities,
        })
    }

    /// Moves without any check. The sums wrap, so that one who posts only the legs that touch some
    /// accounts still has those right, unless something is swept into them.
    pub(crate) fn post(&mut self, Leg { from, to, asset, amount }: Leg) {
        let amount = amount.unwrap_or_else(|| self.available(from, asset));
        for (account, change) in [(from, amount.wrapping_neg()), (to, amount)] {
            let balance =
                self.balances.entry(key(account, asset)).or_insert(opening(account, asset));
            *balance = balance.wrapping_add(change);
        }
    }

    pub(crate) fn account(&self, id: AccountId) -> Option<Account> {
        let holding = |asset| Holding { asset, amount: self.balance(id, asset) };
        let holdings = (0..=SECURITIES).map(AssetId).map(holding).filter(|held| held.amount > 0);
        let on_hold = |asset| Holding { asset, amount: self.on_hold(id, asset) };
        let held = (0..=SECURITIES).map(AssetId).map(on_hold).filter(|held| held.amount > 0);
        (id.0 < self.accounts).then(|| Account {
            member: PartyId(id.0 % MEMBERS),
            frozen: false,
            holdings: holdings.collect(),
            held: held.collect(),
        })
    }

    fn on_hold(&self, account: AccountId, asset: AssetId) -> u64 {
        self.instructions.held.get(&key(account, asset)).copied().unwrap_or(0)
    }

    fn available(&self, account: AccountId, asset: AssetId) -> u64 {
        self.balance(account, asset).wrapping_sub(self.on_hold(account, asset))
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> u64 {
        self.balances.get(&key(account, asset)).copied().unwrap_or(opening(account, asset))
    }
}

fn key(account: AccountId, asset: AssetId) -> u64 {
    account.0.wrapping_mul(SECURITIES + 1).wrapping_add(asset.0)
}

fn opening(account: AccountId, asset: AssetId) -> u64 {
    match (account.0 < MARKET_ACCOUNTS, asset.0) {
        (true, 0) => 1_000_000_000_000_000,
        (true, _) => 1_000_000_000,
        (false, 0) => 100_000_000,
        (false, security) if security == 1 + account.0 % SECURITIES => 1_000,
        (false, _) => 0,
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Outcome::*, development::opening_account};

    use super::*;
    use crate::{market::Market, trace::sender};

    fn trade(from: u64, to: u64, asset: u64, quantity: u64, cash: u64) -> Transaction {
        let (from, to, asset) = (AccountId(from), AccountId(to), AssetId(asset));
        Transaction::Trade { from, to, asset, quantity, cash }
    }

    #[test]
    fn the_outcome_is_the_first_that_applies_and_a_failure_changes_nothing() {
        let mut model = Model::new(1_000);
        for (signers, transaction, outcome) in [
            (&[][..], trade(20, 1_000, 1_001, 1, 1), UnknownAccount),
            (&[], trade(20, 21, 1_001, 1, 1), UnknownAsset),
            (&[PartyId(20)], trade(20, 21, 21, 1_001, 1), Unauthorized),
            (&[VENUE], trade(20, 21, 21, 1_001, u64::MAX), InsufficientSecurities),
            (&[VENUE], trade(20, 21, 21, 1_000, 100_000_001), InsufficientCash),
        ] {
            assert_eq!(model.execute(signers, &transaction), outcome);
        }
        for id in [0, 20, 21].map(AccountId) {
            assert_eq!(model.account(id), Some(opening_account(id)));
        }
        assert_eq!(model.execute(&[PartyId(20), PartyId(21)], &trade(20, 21, 21, 9, 5)), Settled);
        assert_eq!(model.account(AccountId(21)).unwrap().balance(AssetId(21)), 9);
    }

    /// With so few accounts, each is as busy as the busiest in a long run on millions.
    #[test]
    fn the_market_workload_does_not_run_dry() {
        let mut model = Model::new(Market::MIN_ACCOUNTS);
        let transactions = Market::new(Market::MIN_ACCOUNTS, 3).unwrap().take(5_000_000);
        let settled = transactions.filter(|tx| model.execute(&[sender(tx), VENUE], tx) == Settled);
        assert!(settled.count() > 4_750_000);
    }
}
