//! Debits and credits, and the holdings that they open and close.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tallyrun_protocol::{
    Account, AccountId, AssetId,
    Outcome::{self, *},
    PartyId,
    development::{MARKET_ACCOUNTS, SECURITIES},
};

use crate::{Place, Rulebook, need};

impl Rulebook {
    /// The first balance that the last block touched, if only in a group that failed, and that differs in
    /// what can be spent or in what is held.
    pub fn first_wrong_balance(
        &self,
        account: impl Fn(AccountId) -> Option<Account>,
    ) -> Option<Place> {
        let mut accounts = HashMap::default();
        let is_wrong = |&place: &Place| {
            let (id, asset) = place;
            let found = accounts.entry(id).or_insert_with(|| account(id)).as_ref();
            let found =
                found.map_or((0, 0), |found| (found.available(asset), found.on_hold(asset)));
            found != (self.balance(place), self.held(place))
        };
        self.touched.iter().copied().find(is_wrong)
    }

    pub(crate) fn count_holdings(&mut self) {
        let mut touched = BTreeMap::<Place, (u64, Option<PartyId>)>::new();
        let empty = std::mem::take(&mut self.empty);
        for (place, held, sender) in self.log.drain(..).filter(|(place, ..)| empty.contains(place))
        {
            let (_, first_sender) = touched.entry(place).or_insert((held, None));
            *first_sender = first_sender.or(sender);
        }
        let mut growth = vec![0; self.parties().len()];
        for (place, (before, sender)) in touched {
            let member = self.member(place.0).expect("only an account that exists has a balance");
            match (before > 0, self.balance(place) > 0) {
                (false, true) => growth[sender.unwrap_or(member).0 as usize] += 1,
                (true, false) => growth[member.0 as usize] -= 1,
                _ => {}
            }
        }
        for (party, growth) in self.registry.parties.iter_mut().zip(growth) {
            party.used.holdings = party.used.holdings.saturating_add_signed(growth);
        }
    }

    /// For pending instructions, and for pledges.
    pub(crate) fn held(&self, place: Place) -> u64 {
        self.instructions.held(place).wrapping_add(self.registry.cover.held(place))
    }

    pub(crate) fn is_full(&self, party: PartyId) -> bool {
        self.full.get(party.0 as usize) == Some(&true)
    }

    pub(crate) fn debit(&mut self, place: Place, amount: u64) -> Result<(), Outcome> {
        let held = self.balance(place);
        let short =
            if place.1 == AssetId::CASH { InsufficientCash } else { InsufficientSecurities };
        self.change(place, (held, held.checked_sub(amount).ok_or(short)?), None);
        Ok(())
    }

    pub(crate) fn credit(
        &mut self,
        place: Place,
        amount: u64,
        payer: PartyId,
        sender: Option<PartyId>,
    ) -> Result<(), Outcome> {
        let (held, is_full) = (self.balance(place), self.is_full(payer));
        need(!(is_full && held == 0 && amount > 0 && place.1 != AssetId::CASH), HoldingsQuota)?;
        self.change(place, (held, held + amount), sender.filter(|_| !is_full && amount > 0));
        Ok(())
    }

    pub(crate) fn change(
        &mut self,
        place: Place,
        (before, after): (u64, u64),
        sender: Option<PartyId>,
    ) {
        self.balances.insert(packed(place), after);
        self.log.push((place, before, sender));
        self.touched.push(place);
        if place.1 != AssetId::CASH && before.min(after) == 0 {
            self.empty.insert(place);
        }
    }

    pub(crate) fn balance(&self, place @ (account, asset): Place) -> u64 {
        self.balances.get(&packed(place)).copied().unwrap_or(match (account.0, asset.0) {
            (id, asset) if id >= self.generated_accounts || asset > SECURITIES => 0,
            (..MARKET_ACCOUNTS, 0) => 10_u64.pow(15),
            (..MARKET_ACCOUNTS, _) => 10_u64.pow(9),
            (_, 0) => 10_u64.pow(8),
            (id, security) => 1_000 * u64::from(security == 1 + id % SECURITIES),
        })
    }
}

/// The ids of all that exists fit 32 bits, and a long run touches many millions of balances.
pub(crate) fn packed((account, asset): Place) -> (u32, u32) {
    (account.0 as u32, asset.0 as u32)
}
