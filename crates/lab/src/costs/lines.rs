//! What a bench with lines has: a clearing house with all the lines and prices that one member can have.

use anyhow::Result;
use tallyrun_protocol::{
    AccountId, AssetId, Booking, Genesis, Line, LineTerms, Mandate, MandateLimits, Party, PartyId,
    Pledge, PriceList, PriceUpdate, Quotas, Quote, Role, SecretKey, Timestamp, Transaction,
    development::{ISSUER, VENUE, party_key},
};

use super::Bench;
use super::bench::{LAST_VENUE, START};

pub(super) const HOUSE: PartyId = PartyId(3);
/// So many of the debtors have a line. The others owe the house something of the most assets.
pub(super) const LINES: u64 = DEBTORS - 16;
const DEBTORS: u64 = Line::MAX_PER_MEMBER as u64;
/// How many it takes to post all prices.
pub(super) const PRICE_UPDATES: u64 = (PriceList::MAX_QUOTES / PriceUpdate::MAX_ASSETS) as u64;

pub(super) fn debtor(nth: u64) -> PartyId {
    PartyId(LAST_VENUE.0 + 1 + nth)
}

pub(super) fn debtor_key(nth: u64) -> SecretKey {
    party_key(PartyId(1_000_000 + nth))
}

pub(super) fn quote(asset: AssetId) -> Quote {
    Quote { asset, bid: u64::MAX / 2, ask: u64::MAX / 2, pledge_limit: u64::MAX }
}

pub(super) fn update(number: u64, quotes: Vec<Quote>) -> PriceUpdate {
    PriceUpdate {
        member: HOUSE,
        number,
        good_until: Timestamp(u64::MAX),
        quotes,
        remove: Vec::new(),
    }
}

/// The debtors' accounts follow one another from `first` on.
pub(super) fn pledge(first: u64, debtor: u64, asset: u64) -> Pledge {
    Pledge {
        account: AccountId(first + debtor),
        creditor: HOUSE,
        asset: AssetId(asset),
        quantity: 1,
    }
}

/// It loses its debtor a little, and so takes room.
pub(super) fn trade(first: u64, debtor: u64, security: u64) -> Booking {
    Booking {
        from: AccountId(first + debtor),
        to: AccountId(HOUSE.0),
        asset: AssetId(1 + security),
        quantity: 2,
        currency: AssetId::CASH,
        cash: 1,
        settle_at: START + Timestamp::DAY_MS,
    }
}

pub(super) fn admit_debtors(genesis: &mut Genesis) {
    genesis.quotas = Quotas { instructions: u64::MAX, ..genesis.quotas };
    for nth in 0..DEBTORS {
        let name = format!("debtor-{nth}").parse().expect("a valid name");
        genesis.parties.push(Party { name, role: Role::Member, key: debtor_key(nth).public() });
        let limits = MandateLimits::default();
        genesis.mandates.push(Mandate { member: debtor(nth), venue: VENUE, limits });
    }
}

impl Bench {
    /// Each line has obligations in `depth` securities and as many pledges, as far as a line can. The first has
    /// all the pledges that it can, whatever the depth.
    pub(super) fn open_lines(&mut self, depth: u64) -> Result<()> {
        let first = self.first_debtor_account();
        let open = |nth| (debtor_key(nth), vec![Transaction::OpenAccount { member: debtor(nth) }]);
        self.prepare_all((0..DEBTORS).map(open))?;
        let trades = |nth| {
            let count = if nth < LINES { depth } else { depth * PRICE_UPDATES - 1 };
            let book = |security| Transaction::Book(trade(first, nth, security).into());
            (party_key(VENUE), (0..count).map(book).collect())
        };
        self.prepare_all((0..DEBTORS).map(trades))?;

        let per_update = PriceUpdate::MAX_ASSETS as u64;
        let prices = (0..PRICE_UPDATES).map(|nth| {
            let quotes = (nth * per_update..(nth + 1) * per_update).map(AssetId).map(quote);
            Transaction::Prices(update(nth + 1, quotes.collect()).into())
        });
        let lines = (0..LINES).map(|nth| {
            let credit = Some(i128::MAX);
            Transaction::Line(
                LineTerms { member: HOUSE, other: debtor(nth), credit, existing: false }.into(),
            )
        });
        self.prepare_all([(party_key(HOUSE), prices.chain(lines).collect())])?;

        let most = Line::MAX_PLEDGES as u64;
        let pledges_of = |nth| {
            let assets = 0..if nth == 0 { most } else { depth.min(most) };
            assets.map(move |asset| Pledge { quantity: 1_000, ..pledge(first, nth, asset) })
        };
        let issue =
            |Pledge { account: to, asset, .. }| Transaction::Issue { to, asset, quantity: 2_000 };
        self.prepare_all([(
            party_key(ISSUER),
            (0..LINES).flat_map(pledges_of).map(issue).collect(),
        )])?;
        let pledged = |nth| {
            (
                debtor_key(nth),
                pledges_of(nth).map(|pledge| Transaction::Pledge(pledge.into())).collect(),
            )
        };
        self.prepare_all((0..LINES).map(pledged))
    }
}
