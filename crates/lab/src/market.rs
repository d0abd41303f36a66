//! The `market` workload: 70% trades and 30% transfers, with 30% of the trades on one account.
//!
//! It keeps no state but its random numbers, so each member can draw its own share on any machine.
//! Nearly everything settles for as long as it runs, because every account restocks from the market
//! account in larger lots than it sells in, and at a rate in proportion to its sales.

use std::num::NonZeroU64;

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::{
    AccountId, AssetId, PartyId, Transaction,
    development::{MARKET_ACCOUNTS, MEMBERS, SECURITIES, security_of},
};

pub const MARKET_ACCOUNT: AccountId = AccountId(0);

/// Within a member, the account of rank `r` is drawn in proportion to `r^-0.9`: `1 - 1/10`.
const ZIPF_ROOT: i32 = 10;
/// A prime. Multiplying ranks by it scatters the busy accounts over the whole range.
const SCATTER: u64 = 2_654_435_761;

/// An endless stream of transactions, from all members or from one.
#[derive(Clone)]
pub struct Market {
    rng: ChaCha8Rng,
    books: Vec<Book>,
    /// The running total of the members' shares.
    busyness: Vec<f64>,
    sender: Option<PartyId>,
    /// Securities and buyers fall into so many classes, and an account buys only those of its own.
    classes: u64,
}

/// One member's ordinary accounts: `first`, and every hundredth after it.
#[derive(Clone, Copy)]
struct Book {
    first: u64,
    count: u64,
    zipf_span: f64,
}

impl Market {
    /// Every member needs an ordinary account.
    pub const MIN_ACCOUNTS: u64 = MARKET_ACCOUNTS + MEMBERS;

    pub fn new(accounts: u64, seed: u64) -> Result<Self> {
        ensure!(
            accounts >= Self::MIN_ACCOUNTS,
            "the market workload needs at least {} accounts",
            Self::MIN_ACCOUNTS
        );
        let book = |member: u64| {
            let first = if member < MARKET_ACCOUNTS { member + MEMBERS } else { member };
            let count = (accounts - first).div_ceil(MEMBERS);
            let zipf_span = (count as f64 + 1.0).powf(f64::from(ZIPF_ROOT).recip()) - 1.0;
            Book { first, count, zipf_span }
        };
        let busyness = (0..MEMBERS).scan(0.0, |total, member| {
            *total += Self::share(PartyId(member));
            Some(*total)
        });
        Ok(Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            books: (0..MEMBERS).map(book).collect(),
            busyness: busyness.collect(),
            sender: None,
            classes: 1,
        })
    }

    /// An account buys only so many securities from others, instead of all in time.
    pub fn with_portfolios_of(self, securities: Option<NonZeroU64>) -> Self {
        Self { classes: securities.map_or(1, |it| SECURITIES.div_ceil(it.get())), ..self }
    }

    /// Only what `member` sends, independent of every other member's stream.
    pub fn of_member(&self, member: PartyId) -> Self {
        let mut own = Self { sender: Some(member), ..self.clone() };
        own.rng.set_stream(1 + member.0);
        own
    }

    /// The part of all transactions that `member` sends: from 5.4% for the first to 0.54%.
    pub fn share(member: PartyId) -> f64 {
        let weight = |member: u64| (member as f64 + 1.0).sqrt().recip();
        weight(member.0) / (0..MEMBERS).map(weight).sum::<f64>()
    }

    pub fn draw(&mut self) -> Transaction {
        let member = self.sender.unwrap_or_else(|| self.any_member());
        let own = self.account_of(member);
        let asset = security_of(own);
        let (from, to, largest_lot) = match self.rng.random_range(0..1_000) {
            0..300 => {
                let (to, quantity) = (self.other_than(own), self.rng.random_range(1..=2_000));
                return Transaction::Transfer { from: own, to, asset: AssetId::CASH, quantity };
            }
            300..405 => (MARKET_ACCOUNT, own, 32),
            405..510 => (own, MARKET_ACCOUNT, 4),
            _ => (own, self.buyer_from(own), 4),
        };
        let quantity = self.rng.random_range(1..=largest_lot);
        let price = 100 + asset.0 % 200 + self.rng.random_range(0..10);
        Transaction::Trade { from, to, asset, quantity, cash: quantity * price }
    }

    fn any_member(&mut self) -> PartyId {
        let point: f64 = self.rng.random();
        PartyId((self.busyness.partition_point(|&total| total < point) as u64).min(MEMBERS - 1))
    }

    fn account_of(&mut self, member: PartyId) -> AccountId {
        let Book { first, count, zipf_span } = self.books[member.0 as usize];
        let rank = (1.0 + zipf_span * self.rng.random::<f64>()).powi(ZIPF_ROOT) as u64;
        AccountId(first + MEMBERS * ((rank + member.0).wrapping_mul(SCATTER) % count))
    }

    /// An account that is drawn as usual, or the nearest of its member's that buys this seller's security.
    fn buyer_from(&mut self, seller: AccountId) -> AccountId {
        let drawn = self.other_than(seller);
        let Book { first, count, .. } = self.books[(drawn.0 % MEMBERS) as usize];
        let (place, classes) = ((drawn.0 - first) / MEMBERS, self.classes.min(count));
        let group = (place / classes).min(count / classes - 1);
        let buyer = first + MEMBERS * (group * classes + security_of(seller).0 % classes);
        if buyer == seller.0 { drawn } else { AccountId(buyer) }
    }

    fn other_than(&mut self, own: AccountId) -> AccountId {
        loop {
            let member = self.any_member();
            let other = self.account_of(member);
            if other != own {
                return other;
            }
        }
    }
}

impl Iterator for Market {
    type Item = Transaction;

    fn next(&mut self) -> Option<Transaction> {
        Some(self.draw())
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Outcome, Timestamp, development};
    use tallyrun_rulebook::Rulebook;

    use super::*;
    use crate::trace::sender;

    /// With so few accounts, each is as busy as the busiest in a long run on millions.
    #[test]
    fn the_market_workload_does_not_run_dry() {
        let genesis = development::genesis(1, Market::MIN_ACCOUNTS, Timestamp(0));
        let mut rulebook = Rulebook::new(&genesis);
        let key = |id: PartyId| genesis.parties[id.0 as usize].key;
        let transactions = Market::new(Market::MIN_ACCOUNTS, 3).unwrap().take(5_000_000);
        let settled = transactions.filter(|transaction| {
            let signers = [key(sender(transaction)), key(development::VENUE)];
            rulebook.run_alone(transaction.clone(), &signers) == Outcome::Settled
        });
        assert!(settled.count() > 4_750_000);
    }

    #[test]
    fn seven_in_ten_are_trades_and_three_in_ten_of_those_touch_the_market_account() {
        let (mut trades, mut buys, mut sells) = (0, 0, 0);
        for transaction in Market::new(1_000_000, 1).unwrap().take(100_000) {
            assert_eq!(transaction.check(), Ok(()));
            if let Transaction::Trade { from, to, .. } = transaction {
                trades += 1;
                buys += u32::from(to == MARKET_ACCOUNT);
                sells += u32::from(from == MARKET_ACCOUNT);
            }
        }
        assert!((69_000..71_000).contains(&trades));
        assert!((10_000..11_000).contains(&buys) && (10_000..11_000).contains(&sells));
    }

    #[test]
    fn a_members_stream_holds_only_what_that_member_sends() {
        let market = Market::new(Market::MIN_ACCOUNTS, 2).unwrap();
        for member in (0..MEMBERS).map(PartyId) {
            assert!(market.of_member(member).take(100).all(|sent| sender(&sent) == member));
        }
    }

    #[test]
    fn with_portfolios_hardly_any_account_buys_more_securities_than_those() {
        let market = Market::new(50_000, 4).unwrap().with_portfolios_of(NonZeroU64::new(4));
        let mut bought = std::collections::BTreeSet::new();
        for transaction in market.take(3_000_000) {
            if let Transaction::Trade { from, to, asset, .. } = transaction
                && ![from, to].contains(&MARKET_ACCOUNT)
            {
                bought.insert((to, asset));
            }
        }
        assert!((100_000..201_000).contains(&bought.len()), "{}", bought.len());
    }
}
