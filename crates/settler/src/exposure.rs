//! Keeps a member from collecting its gains and leaving its losses.
//!
//! A trade's own obligation is an exchange at an agreed price. A net need not be: who buys and sells the same
//! shares is left with a bare payment. If the settler paid such gains whenever the payer had the funds, a member
//! could empty the clearing house and then fail its other nets.
//!
//! So each *lopsided* net has a value, and those between two members add up to what one of them owes the other on
//! balance. A set may move value only towards that creditor, and no more than that sum. The planner treats it as
//! one more balance that must not fall short.

use foldhash::{HashMap, HashSet};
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
        let mut markets = HashSet::default();
        let mut votes = HashMap::<(Market, PartyId), HashMap<PartyId, f64>>::default();
        for net in nets {
            markets.insert(market_of(net));
            if is_an_exchange(net) && !self.0.contains_key(&market_of(net)) {
                let (price, [low, high]) = (net.cash as f64 / net.quantity as f64, net.sides());
                for (own, other) in [(low, high), (high, low)] {
                    votes
                        .entry((market_of(net), own.member))
                        .or_default()
                        .insert(other.member, price);
                }
            }
        }
        self.0.retain(|market, _| markets.contains(market));
        let mut polls =
            Vec::from_iter(votes.into_iter().filter(|(_, votes)| votes.len() >= LEAST_VOTES));
        polls.sort_by_key(|(_, votes)| votes.len());
        for ((market, _), votes) in polls {
            let mut prices = Vec::from_iter(votes.into_values());
            prices.sort_unstable_by(f64::total_cmp);
            self.0.insert(market, prices[prices.len() / 2]);
        }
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
