//! Keeps a member from collecting its gains and leaving its losses.
//!
//! Between two members and in one currency, a member's gains have a fixed order. Its *cover* is the first of
//! them that add up to its losses, or else all. **A set takes no more from a member's cover than it pays of that
//! member's losses.** Its other gains are free. The last net of the cover may have a *surplus*, which is free to
//! a leg that takes more than half of that net.
//!
//! That holds however stale a plan is, and whoever else settles by this rule. Each set pays for what it takes,
//! so the cover only shrinks, and what a plan took to be free still is. A leg that is *tied* by the rule names
//! its size, so it moves what was planned or fails. And two legs of over half do not both fit into one net.

use std::cmp::Reverse;

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{AssetId, Digest, Obligation, PartyId};

use crate::{
    view::{Due, View},
    worth::Worth,
};

/// Two members, the lower first, and a currency.
pub(crate) type Pair = (PartyId, PartyId, AssetId);

pub(crate) fn pair_of(&Obligation { low, high, currency, .. }: &Obligation) -> Pair {
    (low.member.min(high.member), low.member.max(high.member), currency)
}

/// The lower first.
pub(crate) fn members_of(obligation: &Obligation) -> [PartyId; 2] {
    let (one, other, _) = pair_of(obligation);
    [one, other]
}

/// How a net depends on others of its pair.
#[derive(Clone, Copy)]
pub(crate) enum Tie {
    Value(Stake),
    /// Some value of the pair is not known. So all its nets that are not known to be fair settle whole in one
    /// set, or none does. They form a ring, in which each needs the next.
    AllOrNone {
        next: Digest,
    },
    /// Another net of the pair is due and may be a loss, but its date is not complete.
    NotYet,
}

#[derive(Clone, Copy)]
pub(crate) struct Stake {
    pub gainer: PartyId,
    pub loser: PartyId,
    /// All of its value if it is in the gainer's cover, and otherwise 0.
    pub covers: u128,
    /// So much of that is more than the cover needs.
    pub surplus: u128,
    /// What it pays of the loser's losses. It is 0 if the loser has no cover.
    pub pays: u128,
}

pub(crate) struct Ties(HashMap<Digest, Tie>);

impl Ties {
    /// Nets that cannot settle count too, such as stopped ones.
    pub(crate) fn of(view: &View) -> Self {
        let may_be_losses = view.odd_nets().filter(|net| net.worth != Worth::Unpriced);
        let concerned = HashSet::from_iter(may_be_losses.map(|net| pair_of(&net.obligation)));
        let mut pairs = HashMap::<Pair, Vec<&Due>>::default();
        for net in view.odd_nets().filter(|net| concerned.contains(&pair_of(&net.obligation))) {
            pairs.entry(pair_of(&net.obligation)).or_default().push(net);
        }
        let mut ties = Self(HashMap::default());
        for mut nets in pairs.into_values().filter(|nets| nets.len() > 1) {
            if nets.iter().any(|net| net.worth == Worth::Unknown) {
                let ids = nets.iter().map(|net| net.obligation.id);
                let links = ids.clone().cycle().skip(1).map(|next| Tie::AllOrNone { next });
                ties.0.extend(ids.zip(links));
            } else {
                // A new date's gains come first, so that they and not older free ones cover its losses.
                nets.sort_unstable_by_key(|Due { obligation: net, worth }| {
                    (*worth == Worth::Unpriced, Reverse(net.settle_at), net.quantity != 0, net.id)
                });
                ties.find_the_covers(&nets);
            }
        }
        let falling = HashSet::from_iter(view.falling_nets().map(pair_of));
        let waiting = view.odd_nets().filter(|net| falling.contains(&pair_of(&net.obligation)));
        ties.0.extend(waiting.map(|net| (net.obligation.id, Tie::NotYet)));
        ties
    }

    pub(crate) fn on(&self, obligation: &Obligation) -> Option<Tie> {
        self.0.get(&obligation.id).copied()
    }

    /// `nets` are one pair's, in the order of the cover.
    fn find_the_covers(&mut self, nets: &[&Due]) {
        let gains = Vec::from_iter(nets.iter().map(|net| Gain::of(net)).filter(|it| it.amount > 0));
        let mut uncovered = HashMap::<PartyId, u128>::default();
        for gain in gains.iter().filter(|gain| gain.is_a_loss) {
            *uncovered.entry(gain.loser).or_default() += gain.amount;
        }
        let gainers = HashSet::from_iter(gains.iter().map(|gain| gain.gainer));
        for Gain { net, gainer, loser, amount, is_a_loss } in gains {
            let losses = uncovered.entry(gainer).or_default();
            let covers = if *losses > 0 { amount } else { 0 };
            let surplus = covers.saturating_sub(*losses);
            *losses -= covers - surplus;
            let pays = if is_a_loss && gainers.contains(&loser) { amount } else { 0 };
            if covers > 0 || pays > 0 {
                self.0.insert(net, Tie::Value(Stake { gainer, loser, covers, surplus, pays }));
            }
        }
    }
}

struct Gain {
    net: Digest,
    gainer: PartyId,
    loser: PartyId,
    amount: u128,
    is_a_loss: bool,
}

impl Gain {
    /// One share could disguise a payment, so a sale without a price may be a gain of all its cash. That is only
    /// a suspicion: it holds the sale back, and is nobody's loss.
    fn of(Due { obligation: net, worth }: &Due) -> Self {
        let is_a_loss = *worth != Worth::Unpriced;
        let for_low = if is_a_loss { worth.value(net) } else { net.cash };
        let (low, high) = (net.low.member, net.high.member);
        let (gainer, loser) = if for_low > 0 { (low, high) } else { (high, low) };
        Self { net: net.id, gainer, loser, amount: for_low.unsigned_abs(), is_a_loss }
    }
}
