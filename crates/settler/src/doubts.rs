//! Keeps a member from collecting a gain beside a loss that cannot be measured against it.
//!
//! A net without a price may be a loss of any size to either member, and so may a debt in another currency. **A set
//! pays a member a gain only if it also ends all such nets between the two,** but for those that the other member
//! alone fails. This only takes legs out of sets that keep the [cover](crate::cover), so it cannot weaken that.

use std::cell::LazyCell;

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{AccountId, AssetId, Digest, Mark, Obligation, Obligor, PartyId};

use crate::{
    cover::members_of,
    view::{Due, View},
    worth::Worth,
};

/// A member, and then its counterparty.
type Towards = (PartyId, PartyId);

#[derive(Default)]
pub(crate) struct Doubts {
    losses: HashMap<Towards, Vec<Loss>>,
    /// Only those that wait for a loss. A net of unknown value has one for each member.
    gains: HashMap<Digest, Vec<Gain>>,
    /// Those gains and what they wait for, and their members.
    nets: HashSet<Digest>,
    pairs: HashSet<[PartyId; 2]>,
}

/// The nets that may depend on each other: those of two members, in one currency or in all.
pub(crate) type Kin = ([PartyId; 2], Option<AssetId>);

struct Loss {
    net: Digest,
    /// The cover protects it from the gains in this currency.
    covered_in: Option<AssetId>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Gain {
    of: Towards,
    currency: AssetId,
    /// A sale without a price waits for no other exchange, or one missing share would stop a thin market.
    is_a_sale: bool,
}

impl Doubts {
    pub(crate) fn of(view: &View) -> Self {
        let mut balances = HashMap::<(Towards, AssetId), i128>::default();
        for (net, own, other, value) in sides(view) {
            *balances.entry(((own.member, other.member), net.obligation.currency)).or_default() +=
                value;
        }
        let prospects = LazyCell::new(|| Prospects::of(view));
        let (mut doubts, mut gains) = (Self::default(), HashMap::<Gain, Vec<Digest>>::default());
        for (Due { obligation: net, worth }, own, other, value) in sides(view) {
            let (of, currency) = ((own.member, other.member), net.currency);
            let (is_unpriced, is_unknown) = (*worth == Worth::Unpriced, *worth == Worth::Unknown);
            let is_a_sale = is_unpriced && (net.cash > 0) == (own == net.low);
            if value > 0 || is_unknown || is_a_sale {
                gains.entry(Gain { of, currency, is_a_sale }).or_default().push(net.id);
            }
            if is_unpriced || is_unknown || value < 0 && balances[&(of, currency)] < 0 {
                let covered_in = (!is_unpriced).then_some(currency);
                doubts.losses.entry(of).or_default().push(Loss { net: net.id, covered_in });
            }
        }
        gains.retain(|&gain, _| doubts.awaited_by(gain).next().is_some());
        for of in HashSet::from_iter(gains.keys().map(|gain| gain.of)) {
            let counts = |loss: &Loss| !prospects.excuses(of.0, &view.due[&loss.net].obligation);
            doubts.losses.entry(of).or_default().retain(counts);
        }
        let mut concerned = HashSet::default();
        gains.retain(|&gain, _| doubts.awaited_by(gain).next().is_some());
        for (gain, nets) in gains {
            concerned.extend(doubts.awaited_by(gain).chain(nets.iter().copied()));
            doubts.pairs.insert(members_of(&view.due[&nets[0]].obligation));
            nets.into_iter().for_each(|net| doubts.gains.entry(net).or_default().push(gain));
        }
        Self { nets: concerned, ..doubts }
    }

    pub(crate) fn concern(&self, net: &Obligation) -> bool {
        self.nets.contains(&net.id)
    }

    pub(crate) fn kin_of(&self, net: &Obligation) -> Kin {
        let members = members_of(net);
        (members, (!self.pairs.contains(&members)).then_some(net.currency))
    }

    /// The gains that this set may not pay. Each of its legs comes with whether it ends its obligation.
    pub(crate) fn forbid(
        &self,
        legs: impl Iterator<Item = (Digest, bool)> + Clone,
    ) -> HashSet<Digest> {
        let ends = |(net, is_whole): (Digest, bool)| is_whole.then_some(net);
        let ended = LazyCell::new(|| HashSet::from_iter(legs.clone().filter_map(ends)));
        let mut waits = HashMap::<Gain, bool>::default();
        let mut must_wait = |&gain: &Gain| {
            let find_out = || self.awaited_by(gain).any(|loss| !ended.contains(&loss));
            *waits.entry(gain).or_insert_with(find_out)
        };
        let nets = legs.clone().map(|(net, _)| net);
        nets.filter(|net| self.gains.get(net).into_iter().flatten().any(&mut must_wait)).collect()
    }

    fn awaited_by(&self, gain: Gain) -> impl Iterator<Item = Digest> {
        let is_awaited = move |loss: &&Loss| {
            loss.covered_in.map_or(!gain.is_a_sale, |currency| currency != gain.currency)
        };
        self.losses.get(&gain.of).into_iter().flatten().filter(is_awaited).map(|loss| loss.net)
    }
}

/// Each net that is not known to be fair, for each of its sides: that side, the other, and what it gives the first.
fn sides(view: &View) -> impl Iterator<Item = (&Due, Obligor, Obligor, i128)> {
    view.odd_nets().flat_map(|net| {
        let (Obligation { low, high, .. }, value) =
            (net.obligation, net.worth.value(&net.obligation));
        [(net, low, high, value), (net, high, low, -value)]
    })
}

/// What each account gets if all that is due settles. By that measure a house that only passes things on lacks
/// nothing, even before its sellers have delivered.
struct Prospects<'a> {
    view: &'a View,
    gains: HashMap<(AccountId, AssetId), i128>,
}

impl<'a> Prospects<'a> {
    fn of(view: &'a View) -> Self {
        let mut gains = HashMap::<_, i128>::default();
        for Due { obligation, .. } in view.due.values().map(Box::as_ref) {
            for (side, asset, gain) in obligation.gains(obligation.remaining()) {
                let sum = gains.entry((side.account, asset)).or_default();
                *sum = sum.saturating_add(gain);
            }
        }
        Self { view, gains }
    }

    /// Whether the net's other member has given it up, or fails it alone.
    fn excuses(&self, member: PartyId, net: &Obligation) -> bool {
        let [own, other] =
            if net.low.member == member { [net.low, net.high] } else { [net.high, net.low] };
        other.mark == Mark::Stopped || self.fails(other, net) && !self.fails(own, net)
    }

    fn fails(&self, side: Obligor, net: &Obligation) -> bool {
        let accounts = &self.view.accounts;
        let lacks = |asset| {
            self.gains[&(side.account, asset)]
                < -i128::from(accounts.available(side.account, asset))
        };
        let mut moves = net.gains(net.remaining());
        side.mark == Mark::Stopped
            || !accounts.is_open(side.account)
            || moves.any(|(giver, asset, gain)| giver == side && gain < 0 && lacks(asset))
    }
}
