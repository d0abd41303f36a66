//! Keeps a member from collecting its gains and leaving its losses.
//!
//! A trade's own obligation is an exchange at an agreed price. A net need not be: who buys and sells the same
//! shares is left with a bare payment. If the settler paid such gains whenever the payer had the funds, a member
//! could empty the clearing house and then fail its other nets.
//!
//! So each *lopsided* net has a value, and those between two members add up to what one of them owes the other on
//! balance. A set may move value only towards that creditor, and no more than that sum. The planner treats it as
//! one more balance that must not fall short.

use foldhash::HashMap;
use tallyrun_protocol::{AssetId, Obligation, PartyId, Timestamp};

/// A net is lopsided if one of its legs is worth this share less than the other, or more.
const TOLERANCE: f64 = 0.1;
/// With fewer, two members that trade with each other through a house would set the median.
const LEAST_VOTES: usize = 5;

/// Two members, the lower first, and a currency.
pub(crate) type Pair = (PartyId, PartyId, AssetId);

type Market = (AssetId, AssetId, Timestamp);

pub(crate) fn pair_of(&Obligation { low, high, currency, .. }: &Obligation) -> Pair {
    (low.member.min(high.member), low.member.max(high.member), currency)
}

fn market_of(net: &Obligation) -> Market {
    (net.asset, net.currency, net.settle_at)
}

fn is_an_exchange(net: &Obligation) -> bool {
    net.quantity.signum() * net.cash.signum() > 0
}

/// The ledger knows no prices, so each is a median of one date's nets. They are those of the member with the
/// most counterparties, which is the house if there is one, and each counterparty has one vote.
#[derive(Default)]
pub(crate) struct Prices(HashMap<Market, f64>);

impl Prices {
    /// A price stays as it was first found, since the nets that are left in the end are the odd ones.
    pub(crate) fn learn<'a>(&mut self, nets: impl Iterator<Item = &'a Obligation>) {
        let mut markets = HashMap::<Market, Vec<Vote>>::default();
        for net in nets {
            let votes = markets.entry(market_of(net)).or_default();
            if is_an_exchange(net) && !self.0.contains_key(&market_of(net)) {
                let price = net.cash as f64 / net.quantity as f64;
                votes.push(Vote { about: net.low.member, of: net.high.member, price });
                votes.push(Vote { about: net.high.member, of: net.low.member, price });
            }
        }
        self.0.retain(|market, _| markets.contains_key(market));
        let found =
            markets.into_iter().filter_map(|(market, votes)| Some((market, median(votes)?)));
        self.0.extend(found);
    }

    /// What the net gives `low`, which is 0 if it is fair. Nothing, for an exchange without a price.
    fn value(&self, net: &Obligation) -> Option<i128> {
        let Some(price) = self.0.get(&market_of(net)) else {
            return (!is_an_exchange(net)).then_some(net.cash);
        };
        let (gets, gives) = (net.cash as f64, net.quantity as f64 * price);
        let is_fair = (gets - gives).abs() < TOLERANCE * gets.abs().max(gives.abs());
        Some(if is_fair { 0 } else { (gets - gives) as i128 })
    }

    pub(crate) fn is_fair(&self, net: &Obligation) -> bool {
        self.value(net) == Some(0)
    }
}

struct Vote {
    about: PartyId,
    of: PartyId,
    price: f64,
}

fn median(mut votes: Vec<Vote>) -> Option<f64> {
    votes.sort_unstable_by_key(|vote| (vote.about, vote.of));
    votes.dedup_by_key(|vote| (vote.about, vote.of));
    let polls = votes.chunk_by_mut(|one, next| one.about == next.about);
    let poll = polls.max_by_key(|poll| poll.len()).filter(|poll| poll.len() >= LEAST_VOTES)?;
    poll.sort_unstable_by(|one, other| one.price.total_cmp(&other.price));
    Some(poll[poll.len() / 2].price)
}

/// All values are what the lower member of the pair gains.
#[derive(Default)]
pub(crate) struct Exposures {
    /// Of the nets that are known to be lopsided.
    certain: HashMap<Pair, i128>,
    totals: HashMap<Pair, i128>,
}

impl Exposures {
    /// `nets` has all that are due and not fair, even those that cannot settle.
    pub(crate) fn of<'a>(
        nets: impl Iterator<Item = &'a Obligation> + Clone,
        prices: &Prices,
    ) -> Self {
        let mut exposures = Self::default();
        for net in nets.clone() {
            *exposures.certain.entry(pair_of(net)).or_default() +=
                for_the_lower(net, prices.value(net).unwrap_or(0));
        }
        for net in nets {
            let value = exposures.value(net, prices);
            *exposures.totals.entry(pair_of(net)).or_default() += value;
        }
        exposures
    }

    /// Without a price, what a debtor sells counts as worthless: one share would otherwise disguise a payment.
    pub(crate) fn value(&self, net: &Obligation, prices: &Prices) -> i128 {
        if let Some(value) = prices.value(net) {
            return for_the_lower(net, value);
        }
        let paid = for_the_lower(net, net.cash);
        let owed = self.certain.get(&pair_of(net)).copied().unwrap_or(0);
        if paid.signum() == -owed.signum() { paid } else { 0 }
    }

    pub(crate) fn total(&self, pair: Pair) -> i128 {
        self.totals.get(&pair).copied().unwrap_or(0)
    }
}

/// No balance is larger than this lets a value be, and so no sum or product of them overflows.
fn for_the_lower(net: &Obligation, for_low: i128) -> i128 {
    let bounded = for_low.clamp(-i128::from(u64::MAX), u64::MAX.into());
    if net.low.member < net.high.member { bounded } else { -bounded }
}
