//! One pass over all that is due, a round of envelopes at a time.

use std::collections::VecDeque;

use foldhash::{HashMap, HashMapExt, HashSet};
use tallyrun_protocol::{
    AccountId, Entry, Height, Obligation, SettlementLeg, SettlementSet, Timestamp, Transaction,
};
use tokio::time::Instant;

use crate::budget::Budget;
use crate::claims::{Claim, Claims};
use crate::funds::{Flow, Funds, Position};
use crate::groups::{Candidate, group};
use crate::lines::{LineId, Pair, pair_of};
use crate::rationing::Rationing;
use crate::rings::Search;
use crate::service::rank;
use crate::setbacks::{Setbacks, Way};
use crate::trim::{Choice, fill};
use crate::view::View;

/// The usual legs of one envelope. A block takes little of its heaviest lanes unless the others have as much, so
/// a few large envelopes can hold up their lanes for a second.
const SMALL_GROUP: usize = 240;
/// The most, which leaves an envelope work for [the most keys](crate::Settler::MAX_KEYS).
pub(crate) const LARGE_GROUP: usize = 950;

/// Shares are rough, and a hundredth that is left out for that reason is too small a part to follow by itself.
const LEEWAY: f64 = 1.02;

/// What goes into one envelope.
pub(crate) struct Parcel {
    /// They run in this order.
    pub sets: Vec<Set>,
    pub claims: Vec<Claim>,
    /// The last block that the settler had seen.
    pub planned_at: Height,
    pub authority_read_at: Timestamp,
}

impl Parcel {
    pub(crate) fn entries(&self) -> Vec<Entry> {
        self.sets.iter().map(|set| Entry::new(Transaction::Settle(set.terms()))).collect()
    }
}

pub(crate) struct Set {
    /// Each as it was planned with, and its part. 0 is all of it.
    pub legs: Vec<(Obligation, u64)>,
    /// The accounts that give more of something than they get.
    pub payers: HashSet<AccountId>,
    /// The lines from whose room it takes.
    pub lines: Vec<LineId>,
    /// Whether it is one leg, or only legs that are tied to each other.
    pub is_alone: bool,
}

impl Set {
    pub(crate) fn work(&self) -> u64 {
        Transaction::Settle(self.terms()).work(1)
    }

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
    groups: VecDeque<Vec<Candidate>>,
    /// Whether some net is to get less than all.
    pub holds_back: bool,
}

/// How a pass goes about it.
#[derive(Clone, Copy)]
pub(crate) struct Tactic {
    pub group: usize,
    /// A ring is most often in one security, so as a rule those stay together. Otherwise pairs of members do,
    /// whose debts in different securities offset. Tied nets always go by pairs. The order is new each time.
    pub by_pairs: bool,
    pub rings: Option<Search>,
    pub rations: bool,
}

impl Tactic {
    /// Large groups and the search for rings are for what the last pass has hardly lessened.
    pub(crate) fn of_pass(number: usize, due_before: usize, due: usize) -> Self {
        let is_stuck = (due_before - due_before / 20..=2 * due_before).contains(&due);
        Self {
            group: if is_stuck { LARGE_GROUP } else { SMALL_GROUP },
            by_pairs: is_stuck && number.is_multiple_of(3),
            rings: is_stuck.then_some(Search::ALL[number % Search::ALL.len()]),
            rations: true,
        }
    }
}

impl Pass {
    pub(crate) fn new<'a>(
        view: &View,
        tactic: Tactic,
        underway: impl Iterator<Item = &'a Parcel>,
        may_settle: impl Fn(&Obligation) -> bool,
    ) -> Self {
        let mut ready = Vec::from_iter(view.obligations().filter(|&due| may_settle(due)));
        drop_broken_ties(&mut ready, view);
        let shares = if tactic.rations { ration(&ready, view) } else { vec![1.0; ready.len()] };
        let holds_back = shares.iter().any(|&share| share < 1.0);
        let sent = underway.flat_map(|parcel| &parcel.sets).flat_map(|set| &set.legs);
        let sent = HashSet::from_iter(sent.map(|(obligation, _)| obligation.id));
        let chosen = ready.into_iter().zip(shares);
        let chosen =
            chosen.filter(|&(obligation, share)| share > 0.0 && !sent.contains(&obligation.id));
        let no_claims = Claims::default();
        let groups = group(chosen.collect(), Funds::new(view, &no_claims), tactic);
        Self { groups, holds_back }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.groups.is_empty()
    }

    /// The obligations of the next round.
    pub(crate) fn next<'a>(
        &self,
        envelopes: usize,
        view: &'a View,
    ) -> impl Iterator<Item = &'a Obligation> {
        let candidates = self.groups.iter().take(envelopes).flatten();
        candidates.filter_map(|candidate| view.find(&candidate.id))
    }

    /// Envelopes may commit in any order, so none counts on what another brings in.
    pub(crate) fn round(
        &mut self,
        view: &View,
        setbacks: &Setbacks,
        underway: &Claims,
        budget: &mut Budget,
        envelopes: usize,
    ) -> Vec<Parcel> {
        let mut funds = Funds::new(view, underway);
        let mut parcels = Vec::new();
        for group in self.groups.drain(..envelopes.min(self.groups.len())) {
            let sets = plan(&group, view, &mut funds, setbacks, budget);
            if !sets.is_empty() {
                let parcel = reserve(sets, &mut funds, view);
                parcel.sets.iter().for_each(|set| budget.charge(set));
                parcels.push(parcel);
            }
        }
        parcels
    }
}

/// Leaves out the tied nets of which not all can be in one set.
fn drop_broken_ties(ready: &mut Vec<&Obligation>, view: &View) {
    let mut counts = HashMap::<Pair, usize>::default();
    for net in ready.iter().filter(|net| view.is_tied(net)) {
        *counts.entry(pair_of(net)).or_default() += 1;
    }
    counts.retain(|&pair, &mut count| count == view.nets.count(pair) && count <= LARGE_GROUP);
    ready.retain(|net| !view.is_tied(net) || counts.contains_key(&pair_of(net)));
}

/// Each one's share. A trade's own obligation is never held back, since its members wait for that one.
fn ration(ready: &[&Obligation], view: &View) -> Vec<f64> {
    let no_claims = Claims::default();
    let mut funds = Funds::new(view, &no_claims);
    let mut rationing = Rationing::default();
    let mut shares = vec![1.0; ready.len()];
    let mut rationed = Vec::new();
    for (net, share) in ready.iter().zip(&mut shares).filter(|(net, _)| net.trade.is_none()) {
        if let Some(leg) = funds.leg(net) {
            let waited =
                net.due_since.map_or(0, |since| view.time.day().saturating_sub(since.day()));
            rationing.add(&leg, waited);
            rationed.push(share);
        }
    }
    for (share, found) in rationed.into_iter().zip(rationing.shares(&funds.sure)) {
        *share = found * LEEWAY;
    }
    shares
}

/// One set, and then each of those that are kept out of sets, with its ring or the nets that are tied to it.
fn plan<'a>(
    group: &[Candidate],
    view: &'a View,
    funds: &mut Funds<'a>,
    setbacks: &Setbacks,
    budget: &Budget,
) -> Vec<Vec<Choice<'a>>> {
    let now = Instant::now();
    let mut together = Vec::new();
    let mut apart = Vec::new();
    let mut rings = HashMap::<usize, Vec<_>>::default();
    let mut tied = HashMap::<Pair, Vec<_>>::default();
    for &Candidate { id, share, ring } in group {
        let due = view.find(&id).filter(|due| budget.allows(due));
        let Some(leg) = due.and_then(|due| funds.leg(due)) else { continue };
        let choice = Choice { ring, ..Choice::new(leg, share) };
        match (setbacks.way(choice.leg.obligation, now), ring) {
            (Way::InASet, _) => together.push(choice),
            (Way::Alone, Some(ring)) => rings.entry(ring).or_default().push(choice),
            (Way::Alone, None) if choice.leg.is_tied => {
                tied.entry(pair_of(choice.leg.obligation)).or_default().push(choice);
            }
            (Way::Alone, None) => apart.push(choice),
            (Way::NotYet, _) => {}
        }
    }
    apart.sort_by_cached_key(rank);
    let mut kept = keep_for(&apart, &together, &mut funds.sure);
    let sets = [together].into_iter().chain(apart.into_iter().map(|choice| vec![choice]));
    let chosen = |mut set: Vec<Choice<'a>>| {
        let rooms = set.iter().flat_map(|choice| choice.leg.rooms_it_makes());
        let rooms_before = Vec::from_iter(rooms.map(|place| (place, funds.sure[place])));
        fill(&mut set, &mut funds.sure);
        for (place, before) in rooms_before {
            funds.sure[place] = funds.sure[place].min(before);
        }
        kept.drain(..).for_each(|flow| funds.sure[flow.from] += flow.amount as i128);
        set.retain(|choice| choice.part > 0);
        (!set.is_empty()).then_some(set)
    };
    sets.chain(rings.into_values()).chain(tied.into_values()).filter_map(chosen).collect()
}

/// Takes out of the funds what the legs that go alone get by their rank, so that the set before them leaves it.
fn keep_for(apart: &[Choice<'_>], together: &[Choice<'_>], funds: &mut [i128]) -> Vec<Flow> {
    if apart.is_empty() {
        return Vec::new();
    }
    let all = apart.iter().map(|it| (it, true)).chain(together.iter().map(|it| (it, false)));
    let mut all = Vec::from_iter(all);
    all.sort_by_cached_key(|(choice, _)| rank(choice));
    let (mut kept, mut of_the_set) = (Vec::new(), Vec::new());
    for (Choice { leg, ration, .. }, is_apart) in all {
        for flow in leg.moves(leg.affordable_part(*ration, funds)) {
            funds[flow.from] -= flow.amount as i128;
            if is_apart { &mut kept } else { &mut of_the_set }.push(flow);
        }
    }
    of_the_set.iter().for_each(|flow| funds[flow.from] += flow.amount as i128);
    kept
}

/// Takes the envelope's gains out of the funds again, and sets aside the most that it needs at any point.
fn reserve(planned: Vec<Vec<Choice<'_>>>, funds: &mut Funds<'_>, view: &View) -> Parcel {
    #[derive(Default)]
    struct Course {
        gain: i128,
        need: i128,
    }
    let mut courses = HashMap::<usize, Course>::default();
    let mut sets = Vec::new();
    for set in planned {
        let mut gains = HashMap::<usize, i128>::with_capacity(2 * set.len());
        for flow in set.iter().flat_map(|choice| choice.leg.moves(choice.part)) {
            *gains.entry(flow.from).or_default() -= flow.amount as i128;
            *gains.entry(flow.to).or_default() += flow.amount as i128;
        }
        courses.reserve(gains.len());
        let mut payers = HashSet::default();
        let mut lines = Vec::new();
        for (place, gain) in gains {
            match funds.positions[place] {
                Position::Balance(account, _) => payers.extend((gain < 0).then_some(account)),
                Position::Room(line) if gain < 0 => lines.push(line),
                Position::Room(_) | Position::Void => continue,
                Position::TokensOut(_) | Position::TokensBack(_) => {
                    assert_eq!(gain, 0, "a set has all nets of a tie, or none");
                    continue;
                }
            }
            let course = courses.entry(place).or_default();
            course.gain += gain;
            course.need = course.need.max(-course.gain);
        }
        let pair = pair_of(set[0].leg.obligation);
        let is_tied =
            |Choice { leg, .. }: &Choice<'_>| leg.is_tied && pair_of(leg.obligation) == pair;
        let is_alone = set.len() == 1 || set.iter().all(is_tied);
        let leg = |Choice { leg, part, .. }: Choice<'_>| {
            (*leg.obligation, if part == leg.size { 0 } else { part as u64 })
        };
        sets.push(Set { legs: set.into_iter().map(leg).collect(), payers, lines, is_alone });
    }
    let mut claims = Vec::new();
    for (place, Course { gain, need }) in courses {
        funds.sure[place] -= gain + need;
        claims.extend((need > 0).then(|| (funds.positions[place], need)));
    }
    Parcel { sets, claims, planned_at: view.height, authority_read_at: view.authority_read_at }
}
