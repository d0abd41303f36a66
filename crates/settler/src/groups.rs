//! Decides which obligations share an envelope, and which envelopes have the first call on the funds.

use std::{collections::VecDeque, hash::BuildHasher};

use foldhash::{HashSet, quality::RandomState};
use tallyrun_protocol::{Digest, Obligation};

use crate::{
    cover::pair_of,
    funds::Funds,
    pass::Tactic,
    rings::Search,
    trim::{Choice, rank, trim},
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
        for (number, ring) in take_rings(&mut chosen, &mut funds, search).iter().enumerate() {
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
    choices.sort_by_cached_key(rank);
    let mut scarce = HashSet::default();
    for choice in &mut choices {
        let short = choice
            .leg
            .moves(choice.leg.size)
            .filter(|flow| funds.sure[flow.from] < flow.amount as i128);
        scarce.extend(short.map(|flow| flow.from));
        choice.take_alone(&mut funds.sure);
    }
    choices.retain(|choice| choice.leg.moves(choice.part).any(|flow| scarce.contains(&flow.from)));
    let served = Vec::from_iter(choices.iter().map(|choice| (choice.leg.obligation, 1.0)));
    take_out(chosen, served.iter());
    served
}

/// The rings of which something can settle without any other leg.
fn take_rings<'a>(
    chosen: &mut Vec<Chosen<'a>>,
    funds: &mut Funds<'a>,
    search: Search,
) -> Vec<Vec<Chosen<'a>>> {
    let mut rings = Vec::new();
    for places in search.rings(chosen.iter().map(|&(obligation, _)| obligation)) {
        let ring = Vec::from_iter(places.into_iter().map(|place| chosen[place]));
        let choice = |&(obligation, share): &Chosen<'a>| {
            Some(Choice::new(funds.leg(obligation).filter(|leg| !leg.is_tied)?, share))
        };
        let Some(mut set) = ring.iter().map(choice).collect::<Option<Vec<_>>>() else { continue };
        // Funds that are there go round by themselves.
        if set.iter().any(|choice| choice.leg.affordable_part(choice.ration, &funds.sure) > 0) {
            continue;
        }
        trim(&mut set, &mut funds.sure);
        rings.extend(set.iter().any(|choice| choice.part > 0).then_some(ring));
    }
    take_out(chosen, rings.iter().flatten());
    rings
}

fn take_out<'a: 'b, 'b>(chosen: &mut Vec<Chosen<'a>>, taken: impl Iterator<Item = &'b Chosen<'a>>) {
    let taken = HashSet::from_iter(taken.map(|(obligation, _)| obligation.id));
    chosen.retain(|(obligation, _)| !taken.contains(&obligation.id));
}
