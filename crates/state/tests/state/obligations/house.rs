//! A clearing house with lines, for the tests of cover.
//!
//! The house is member 9, whose market account has plenty of everything. Cash is quoted at 1, and the share at
//! 95 to 105. Only cash may be pledged.

use super::*;

pub(super) const HOUSE: u64 = 9;
pub(super) const FOR_EVER: Timestamp = Timestamp(u64::MAX);

/// It requires lines, and has given members 20 and 21 one without credit.
pub(super) fn house() -> Chain {
    let mut chain = Chain::new(200, 2);
    chain.open_lines();
    chain
}

impl Chain {
    pub(super) fn open_lines(&mut self) {
        let cash = Quote { pledge_limit: u64::MAX, ..quote(0, 1, 1) };
        let rule = Transaction::RequireLines(LineRule { member: PartyId(HOUSE), on: true });
        let terms =
            [self.prices(&[cash, quote(SHARE, 95, 105)]), credit(20, 0), credit(21, 0), rule];
        self.expect(&[HOUSE], &terms, &[Settled; 4]);
    }

    /// The house's next update, which is good for ever.
    pub(super) fn prices(&self, quotes: &[Quote]) -> Transaction {
        self.prices_after(0, FOR_EVER, quotes)
    }

    /// The one that follows so many that are still on their way.
    pub(super) fn prices_after(
        &self,
        others: u64,
        good_until: Timestamp,
        quotes: &[Quote],
    ) -> Transaction {
        let member = PartyId(HOUSE);
        let number = self.state.registry().cover.prices(member).terms.number + others + 1;
        let (quotes, remove) = (quotes.to_vec(), Vec::new());
        Transaction::Prices(PriceUpdate { member, number, good_until, quotes, remove }.into())
    }

    pub(super) fn line(&self, debtor: u64) -> Option<Line> {
        self.state.registry().cover.line(PartyId(HOUSE), PartyId(debtor))
    }

    pub(super) fn cover(&self, debtor: u64) -> i128 {
        self.line(debtor).unwrap().cover.to_i128().unwrap()
    }

    pub(super) fn held(&self, account: u64, asset: u64) -> u64 {
        self.state.account(AccountId(account)).unwrap().on_hold(AssetId(asset))
    }

    /// Books them in a block during which the debtor has ample credit, and then leaves it none.
    pub(super) fn book_on_credit(&mut self, debtor: u64, trades: &[Booking]) {
        self.expect(&[HOUSE], &[credit(debtor, 1 << 100)], &[Settled]);
        let books = Vec::from_iter(trades.iter().copied().map(book));
        self.expect(&[VENUE.0], &books, &vec![Matched; trades.len()]);
        self.expect(&[HOUSE], &[credit(debtor, 0)], &[Settled]);
    }
}

pub(super) fn quote(asset: u64, bid: u64, ask: u64) -> Quote {
    Quote { asset: AssetId(asset), bid, ask, pledge_limit: 0 }
}

pub(super) fn line(member: u64, other: u64, credit: Option<i128>) -> Transaction {
    let (member, other) = (PartyId(member), PartyId(other));
    Transaction::Line(LineTerms { member, other, credit, existing: false }.into())
}

pub(super) fn credit(debtor: u64, amount: i128) -> Transaction {
    line(HOUSE, debtor, Some(amount))
}

fn pledged(account: u64, asset: u64, quantity: u64) -> Pledge {
    Pledge {
        account: AccountId(account),
        creditor: PartyId(HOUSE),
        asset: AssetId(asset),
        quantity,
    }
}

pub(super) fn pledge(account: u64, asset: u64, quantity: u64) -> Transaction {
    Transaction::Pledge(pledged(account, asset, quantity).into())
}

/// Of cash.
pub(super) fn release(account: u64, quantity: u64) -> Transaction {
    release_to(account, account, quantity)
}

pub(super) fn release_to(account: u64, to: u64, quantity: u64) -> Transaction {
    let release = PledgeRelease { to: AccountId(to), ..pledged(account, 0, quantity).release() };
    Transaction::Release(release.into())
}

pub(super) fn close_out(defaulter: u64, survivor: u64) -> Decision {
    Decision::CloseOut { defaulter: PartyId(defaulter), survivor: PartyId(survivor) }
}

/// Two trades whose net is a bare payment to `gainer` on this date.
pub(super) fn payment(payer: u64, gainer: u64, cash: u64, settle_at: Timestamp) -> [Booking; 2] {
    [booking((gainer, payer), SHARE, 1, cash + 100), booking((payer, gainer), SHARE, 1, 100)]
        .map(|trade| Booking { settle_at, ..trade })
}
