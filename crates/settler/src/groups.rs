//! Decides which obligations share an envelope, and which envelopes have the first call on the funds.

use std::{collections::VecDeque, hash::BuildHasher};

use foldhash::{HashMap, HashSet, quality::RandomState};
use tallyrun_protocol::{Digest, Obligation};

use crate::{
    cover::{Pair, pair_of},
    funds::Funds,
    pass::Tactic,
    rings::Search,
    trim::{Choice, serve_by_rank, trim},
};

#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub id: Digest,
    /// The most that it is to get. From 1 on that is all.
    pub share: f64,
    pub ring: Option<usize>,
}

/// An obligation, and its share.
type Chosen<'a> = (&'a Obligation, f64);

pub(crate) fn group<'a>(
    mut chosen: Vec<Chosen<'a>>,
    mut funds: Funds<'a>,
    tactic: Tactic,
) -> VecDeque<Vec<Candidate>> {
    let shuffle = RandomState::default();
    chosen.sort_by_cached_key(|(obligation, _)| shuffle.hash_one(obligation.id));
    let mut groups = VecDeque::<Vec<Candidate>>::new();
    let mut add = |family: &[Chosen<'_>], ring| {
        for kin in family.chunks(tactic.group) {
            let candidates =
                kin.iter().map(|&(&Obligation { id, .. }, share)| Candidate { id, share, ring });
            match groups.back_mut().filter(|last| last.len() + kin.len() <= tactic.group) {
                Some(last) => last.extend(candidates),
                None => groups.push_back(candidates.collect()),
            }
        }
    };
    add(&take_first_served(&mut chosen, &mut funds), None);
    if let Some(search) = tactic.rings {
        for (number, ring) in
            take_rings(&mut chosen, &mut funds, search, tactic.group).iter().enumerate()
        {
            add(ring, Some(number));
        }
    }
    let family = |&(obligation, _): &Chosen<'_>| {
        if tactic.by_pairs || funds.ties.on(obligation).is_some() {
            shuffle.hash_one(pair_of(obligation))
        } else {
            shuffle.hash_one(obligation.asset)
        }
    };
    chosen.sort_by_cached_key(family);
    chosen.chunk_by(|one, next| family(one) == family(next)).for_each(|kin| add(kin, None));
    groups
}

/// The trades that by their rank get funds which do not suffice for all trades, in that order.
fn take_first_served<'a>(chosen: &mut Vec<Chosen<'a>>, funds: &mut Funds<'a>) -> Vec<Chosen<'a>> {
    let trades = chosen.iter().filter(|(obligation, _)| obligation.trade.is_some());
    let mut choices = Vec::from_iter(
        trades.filter_map(|&(trade, share)| Some(Choice::new(funds.leg(trade)?, share))),
    );
    let scarce = serve_by_rank(&mut choices, &mut funds.sure);
    choices.retain(|choice| choice.leg.moves(choice.part).any(|flow| scarce.contains(&flow.from)));
    let served = Vec::from_iter(choices.iter().map(|choice| (choice.leg.obligation, 1.0)));
    take_out(chosen, served.iter());
    served
}

/// The rings of which something can settle without any other leg than the nets that are tied to theirs.
fn take_rings<'a>(
    chosen: &mut Vec<Chosen<'a>>,
    funds: &mut Funds<'a>,
    search: Search,
    most_legs: usize,
) -> Vec<Vec<Chosen<'a>>> {
    let ties = funds.ties;
    let is_tied = |&(net, _): &Chosen<'a>| ties.on(net).is_some();
    let mut tied = HashMap::<Pair, Vec<_>>::default();
    for net in chosen.iter().copied().filter(is_tied) {
        tied.entry(pair_of(net.0)).or_default().push(net);
    }
    let mut rings = Vec::new();
    for places in search.rings(chosen.iter().map(|&(obligation, _)| obligation)) {
        let mut ring = Vec::from_iter(places.into_iter().map(|place| chosen[place]));
        let choice = |&(obligation, share): &Chosen<'a>, funds: &mut Funds<'a>| {
            Some(Choice::new(funds.leg(obligation)?, share))
        };
        // Funds that are there go round by themselves.
        let needs_the_ring = |leg| {
            choice(leg, funds).is_some_and(|it| it.leg.affordable_part(it.ration, &funds.sure) == 0)
        };
        if !ring.iter().all(needs_the_ring) {
            continue;
        }
        let pairs =
            HashSet::from_iter(ring.extract_if(.., |net| is_tied(net)).map(|net| pair_of(net.0)));
        // Another ring may have taken them.
        let Some(nets) = pairs.iter().map(|pair| tied.get(pair)).collect::<Option<Vec<_>>>() else {
            continue;
        };
        if !pairs.is_empty()
            && ring.len() + nets.iter().map(|nets| nets.len()).sum::<usize>() > most_legs
        {
            continue;
        }
        ring.extend(nets.into_iter().flatten());
        let mut set = Vec::from_iter(ring.iter().filter_map(|leg| choice(leg, funds)));
        trim(&mut set, &mut funds.sure);
        if set.iter().any(|choice| choice.part > 0) {
            pairs.iter().for_each(|pair| _ = tied.remove(pair));
            rings.push(ring);
        }
    }
    take_out(chosen, rings.iter().flatten());
    rings
}

fn take_out<'a: 'b, 'b>(chosen: &mut Vec<Chosen<'a>>, taken: impl Iterator<Item = &'b Chosen<'a>>) {
    let taken = HashSet::from_iter(taken.map(|(obligation, _)| obligation.id));
    chosen.retain(|(obligation, _)| !taken.contains(&obligation.id));
}
