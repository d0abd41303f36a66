//! One pass over all that is due, a round of envelopes at a time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use foldhash::{HashMap, HashSet, quality::RandomState};
use tallyrun_protocol::{AccountId, Digest, Obligation, SettlementLeg, SettlementSet};
use tokio::time::Instant;

use crate::exposure::{Exposures, pair_of};
use crate::funds::{Funds, Leg, Position, is_a_net_of_two};
use crate::setbacks::{Setbacks, Way};
use crate::trim::{alone, trim};
use crate::view::View;

/// The legs of one envelope, which leaves it work for [the most keys](crate::Settler::MAX_KEYS).
const GROUP: usize = 950;

/// The sets of one envelope, which run in this order.
pub(crate) type Parcel = Vec<Set>;

pub(crate) struct Set {
    /// Each as it was planned with, and its part. 0 is all of it.
    pub legs: Vec<(Obligation, u64)>,
    /// The accounts that give more of something than they get.
    pub payers: HashSet<AccountId>,
}

impl Set {
    pub(crate) fn terms(&self) -> SettlementSet {
        let legs = self
            .legs
            .iter()
            .map(|&(Obligation { id, .. }, part)| SettlementLeg { obligation: id, part });
        SettlementSet { legs: legs.collect() }
    }
}

pub(crate) struct Pass {
    /// Each becomes one envelope.
    groups: VecDeque<Vec<Digest>>,
    /// The nets that count towards exposures.
    unfair: Vec<Digest>,
}

impl Pass {
    /// A ring is most often in one security, so those stay together. Every third pass goes by pairs of members
    /// instead, whose debts in different securities offset. The order is new each time.
    pub(crate) fn new(
        view: &mut View,
        number: usize,
        may_settle: impl Fn(&Obligation) -> bool,
    ) -> Self {
        // A member's losses may fall due a block after its gains.
        let is_ready = |obligation: &&Obligation| {
            obligation.trade.is_some() || obligation.settle_at <= view.complete
        };
        let ready = Vec::from_iter(view.due.values().map(|due| &due.obligation).filter(is_ready));
        let nets = ready.iter().copied().filter(|&obligation| is_a_net_of_two(obligation));
        view.prices.learn(nets.clone());
        let unfair = nets.filter(|net| !view.prices.is_fair(net)).map(|net| net.id).collect();

        let shuffle = RandomState::default();
        let family = |obligation: &Obligation| match number % 3 {
            0 => shuffle.hash_one(pair_of(obligation)),
            _ => shuffle.hash_one(obligation.asset),
        };
        let own = ready.into_iter().filter(|&obligation| may_settle(obligation));
        let mut order = Vec::from_iter(own.map(|obligation| {
            (family(obligation), shuffle.hash_one(obligation.id), obligation.id)
        }));
        order.sort_unstable();
        let mut groups = VecDeque::<Vec<Digest>>::new();
        for kin in
            order.chunk_by(|one, next| one.0 == next.0).flat_map(|family| family.chunks(GROUP))
        {
            let ids = kin.iter().map(|&(.., id)| id);
            match groups.back_mut().filter(|last| last.len() + kin.len() <= GROUP) {
                Some(last) => last.extend(ids),
                None => groups.push_back(ids.collect()),
            }
        }
        Self { groups, unfair }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.groups.is_empty()
    }

    pub(crate) fn accounts_to_read(&self, view: &View, envelopes: usize) -> HashSet<AccountId> {
        let next = self.groups.iter().take(envelopes).flat_map(|group| still_due(group, view));
        let accounts = next.flat_map(Obligation::sides).map(|side| side.account);
        accounts.filter(|&account| !view.knows_account(account)).collect()
    }

    /// Envelopes may commit in any order, so a round ends before one that needs what another brings in.
    pub(crate) fn round(
        &mut self,
        view: &View,
        setbacks: &Setbacks,
        envelopes: usize,
    ) -> Vec<Parcel> {
        let mut funds =
            Funds::new(view, Exposures::of(still_due(&self.unfair, view), &view.prices));
        let mut parcels = Vec::new();
        for _ in 0..envelopes {
            let Some(group) = self.groups.front() else { break };
            let sets = plan(still_due(group, view), &mut funds, setbacks);
            let Some(parcel) = reserve(sets, &mut funds) else { break };
            parcels.extend((!parcel.is_empty()).then_some(parcel));
            self.groups.pop_front();
        }
        parcels
    }
}

fn still_due<'a>(ids: &[Digest], view: &'a View) -> impl Iterator<Item = &'a Obligation> + Clone {
    ids.iter().filter_map(|id| Some(&view.due.get(id)?.obligation))
}

/// One set, then one for each security of what that leaves out, and then each of the rest that can settle alone.
fn plan<'a>(
    group: impl Iterator<Item = &'a Obligation>,
    funds: &mut Funds<'a>,
    setbacks: &Setbacks,
) -> Vec<Vec<(Leg<'a>, u128)>> {
    let (mut together, mut rest, now) = (Vec::new(), Vec::new(), Instant::now());
    for obligation in group {
        match setbacks.way(obligation, now) {
            Way::InASet => together.extend(funds.leg(obligation)),
            Way::Alone => rest.extend(funds.leg(obligation)),
            Way::NotYet => {}
        }
    }
    // The latest day's and then the smallest are the first to be cut.
    together.sort_by_key(|leg| {
        (leg.obligation.settle_at.day(), Reverse(leg.obligation.cash.unsigned_abs()))
    });
    let mut sets = Vec::new();
    let mut form_set = |legs: Vec<Leg<'a>>| {
        let parts = trim(&legs, &mut funds.planned);
        let (set, cut): (Vec<_>, Vec<_>) =
            legs.into_iter().zip(parts).partition(|&(_, part)| part > 0);
        sets.extend((!set.is_empty()).then_some(set));
        cut.into_iter().map(|(leg, _)| leg)
    };
    // Where cash is short, cuts spread through it until little is left. One security's legs need less of it.
    let mut by_asset = BTreeMap::<_, Vec<_>>::new();
    for leg in form_set(together) {
        by_asset.entry(leg.obligation.asset).or_default().push(leg);
    }
    let cut = Vec::from_iter(by_asset.into_values().flat_map(form_set));
    for leg in cut.into_iter().chain(rest) {
        let part = alone(&leg, &mut funds.planned);
        sets.extend((part > 0).then(|| vec![(leg, part)]));
    }
    sets
}

/// Sets aside the most that the envelope needs of each position at any point, if that is surely there.
fn reserve(sets: Vec<Vec<(Leg<'_>, u128)>>, funds: &mut Funds<'_>) -> Option<Parcel> {
    let mut so_far = HashMap::<usize, i128>::default();
    let mut needs = HashMap::<usize, i128>::default();
    let mut parcel = Vec::new();
    for set in sets {
        let mut gains = HashMap::<usize, i128>::default();
        for flow in set.iter().flat_map(|(leg, part)| leg.moves(*part)) {
            *gains.entry(flow.from).or_default() -= flow.amount as i128;
            *gains.entry(flow.to).or_default() += flow.amount as i128;
        }
        let mut payers = HashSet::default();
        for (place, gain) in gains {
            let (sum, need) = (so_far.entry(place).or_default(), needs.entry(place).or_default());
            *sum += gain;
            *need = (*need).max(-*sum);
            if let (Position::Balance(account, _), ..0) = (funds.positions[place], gain) {
                payers.insert(account);
            }
        }
        let leg = |(leg, part): (Leg<'_>, u128)| {
            (*leg.obligation, if part == leg.size { 0 } else { part as u64 })
        };
        parcel.push(Set { legs: set.into_iter().map(leg).collect(), payers });
    }
    if needs.iter().any(|(&place, &need)| funds.sure[place] < need) {
        return None;
    }
    needs.into_iter().for_each(|(place, need)| funds.sure[place] -= need);
    Some(parcel)
}
