//! What each net is worth.
//!
//! A trade's own obligation is an exchange at an agreed price. A net need not be: who buys and sells the same
//! shares is left with a bare payment. Its value follows from the `due` events of its date and from nothing
//! else, so every settler finds the same, whenever it began and whatever has settled since.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tallyrun_protocol::{AssetId, Change, Digest, Notice, Obligation, PartyId, Timestamp};

/// A net is lopsided if one of its legs is worth this share less than the other, or more.
const TOLERANCE: f64 = 0.1;
/// With fewer, two members that trade with each other through a house would set the median.
const LEAST_VOTES: usize = 5;
/// No net's cash comes near it, and no sum of such values overflows.
const MOST_VALUE: i128 = 1 << 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Worth {
    Fair,
    /// What it gave `low` when it had this size.
    Lopsided {
        value: i128,
        size: u128,
    },
    /// An exchange in a security that has no price on its date.
    Unpriced,
    /// Not all `due` events of its date have been read.
    Unknown,
}

impl Worth {
    /// As far as it shows without a price.
    pub(crate) fn at_sight(obligation: &Obligation) -> Self {
        match obligation.quantity {
            _ if !is_a_net_of_two(obligation) => Self::Fair,
            0 => Self::at(obligation, None),
            _ => Self::Unknown,
        }
    }

    fn at(net: &Obligation, price: Option<f64>) -> Self {
        if price.is_none() && is_an_exchange(net) {
            return Self::Unpriced;
        }
        let (gets, gives) = (net.cash as f64, net.quantity as f64 * price.unwrap_or(0.0));
        let value = net.cash.saturating_sub(gives as i128).clamp(-MOST_VALUE, MOST_VALUE);
        if value == 0 || (gets - gives).abs() < TOLERANCE * gets.abs().max(gives.abs()) {
            return Self::Fair;
        }
        Self::Lopsided { value, size: net.remaining().size() }
    }

    /// What the rest of the net gives `low`.
    pub(crate) fn value(self, net: &Obligation) -> i128 {
        let Self::Lopsided { value, size } = self else { return 0 };
        let (whole, rest) = (value.unsigned_abs(), net.remaining().size());
        let roughly = || ((whole % size) as f64 / size as f64 * rest as f64) as u128;
        let fraction = (whole % size).checked_mul(rest).map_or_else(roughly, |it| it / size);
        value.signum() * (whole / size * rest + fraction) as i128
    }
}

fn is_a_net_of_two(obligation: &Obligation) -> bool {
    obligation.trade.is_none() && obligation.low.member != obligation.high.member
}

fn is_an_exchange(net: &Obligation) -> bool {
    net.quantity.signum() * net.cash.signum() > 0
}

/// Collects the nets that fall due, and values them once their date is complete.
#[derive(Default)]
pub(crate) struct Valuer {
    /// It has missed the events of earlier dates.
    first_date: Timestamp,
    /// All nets of this date and of earlier ones have fallen due.
    pub complete: Timestamp,
    falling: BTreeMap<Timestamp, Vec<Obligation>>,
    /// How many obligations have had their turn in this block.
    turns: usize,
}

impl Valuer {
    /// For the blocks that follow one of this time.
    pub(crate) fn after(time: Timestamp) -> Self {
        Self { first_date: time + 1, ..Self::default() }
    }

    pub(crate) fn note(&mut self, notice: &Notice) {
        let turns = notice.events.iter().filter(|event| event.index.is_none());
        for (change, obligation) in turns.filter_map(|event| event.obligation()) {
            // Both members get each event.
            if notice.member != obligation.low.member {
                continue;
            }
            self.turns += 1;
            if change == Change::Due {
                let date = obligation.settle_at;
                self.complete = self.complete.max(Timestamp(date.0.saturating_sub(1)));
                if date >= self.first_date && Worth::at_sight(obligation) == Worth::Unknown {
                    self.falling.entry(date).or_default().push(*obligation);
                }
            }
        }
    }

    /// The nets of the dates that a block of this time has completed.
    pub(crate) fn end_block(&mut self, time: Timestamp) -> Vec<(Digest, Worth)> {
        if std::mem::take(&mut self.turns) < Obligation::TURNS_PER_BLOCK {
            self.complete = time;
        }
        let mut valued = Vec::new();
        while let Some(date) = self.falling.first_entry().filter(|it| *it.key() <= self.complete) {
            let nets = date.remove();
            let mut markets = HashMap::<(AssetId, AssetId), Vec<&Obligation>>::default();
            for net in &nets {
                markets.entry((net.asset, net.currency)).or_default().push(net);
            }
            for market in markets.into_values() {
                let price = price(&market);
                valued.extend(market.into_iter().map(|net| (net.id, Worth::at(net, price))));
            }
        }
        valued
    }
}

struct Vote {
    about: PartyId,
    of: PartyId,
    net: Digest,
    price: f64,
}

/// The ledger knows no prices, so each is a median of one date's nets. They are those of the member with the
/// most counterparties, which is the house if there is one, and each counterparty has one vote.
fn price(market: &[&Obligation]) -> Option<f64> {
    let mut votes = Vec::new();
    for net in market.iter().filter(|net| is_an_exchange(net)) {
        let (low, high) = (net.low.member, net.high.member);
        let price = net.cash as f64 / net.quantity as f64;
        votes.extend([(low, high), (high, low)].map(|(about, of)| Vote {
            about,
            of,
            net: net.id,
            price,
        }));
    }
    votes.sort_unstable_by_key(|vote| (vote.about, vote.of, vote.net));
    votes.dedup_by_key(|vote| (vote.about, vote.of));
    let polls = votes.chunk_by_mut(|one, next| one.about == next.about);
    let poll = polls.max_by_key(|poll| poll.len()).filter(|poll| poll.len() >= LEAST_VOTES)?;
    poll.sort_unstable_by(|one, other| one.price.total_cmp(&other.price));
    Some(poll[poll.len() / 2].price)
}
