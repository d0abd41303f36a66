//! Decides which obligations share an envelope, and which envelopes have the first call on the funds.

use std::{collections::VecDeque, hash::BuildHasher};

use foldhash::{HashMap, HashSet, quality::RandomState};
use tallyrun_protocol::{Digest, Obligation};

use crate::{
    funds::Funds,
    lines::{Pair, pair_of},
    pass::{LARGE_GROUP, Tactic},
    rings::Search,
    service::serve_by_rank,
    trim::{Choice, trim},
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
    let mut add = |family: &[Chosen<'_>], ring, most_legs| {
        for kin in family.chunks(most_legs) {
            let candidates =
                kin.iter().map(|&(&Obligation { id, .. }, share)| Candidate { id, share, ring });
            match groups.back_mut().filter(|last| last.len() + kin.len() <= tactic.group) {
                Some(last) => last.extend(candidates),
                None => groups.push_back(candidates.collect()),
            }
        }
    };
    let (served, outranked) = take_first_served(&mut chosen, &mut funds);
    add(&served, None, tactic.group);
    if let Some(search) = tactic.rings {
        let rings = take_rings(&mut chosen, &mut funds, search, tactic.group);
        for (number, ring) in rings.iter().enumerate() {
            add(ring, Some(number), tactic.group);
        }
    }
    chosen.retain(|(obligation, _)| !outranked.contains(&obligation.id));
    let family = |&(obligation, _): &Chosen<'_>| {
        let is_tied = funds.view.is_tied(obligation);
        if tactic.by_pairs || is_tied {
            (shuffle.hash_one(pair_of(obligation)), is_tied)
        } else {
            (shuffle.hash_one(obligation.asset), is_tied)
        }
    };
    chosen.sort_by_cached_key(family);
    for kin in chosen.chunk_by(|one, next| family(one) == family(next)) {
        let (_, is_tied) = family(&kin[0]);
        add(kin, None, if is_tied { LARGE_GROUP } else { tactic.group });
    }
    groups
}

/// The trades that by their rank get funds which do not suffice for all trades, and the legs that bring those funds
/// in. Each is held to its part, since they may take several envelopes. Also returns the trades that get nothing of
/// such proceeds, which a later round of the pass would find unspent.
fn take_first_served<'a>(
    chosen: &mut Vec<Chosen<'a>>,
    funds: &mut Funds<'a>,
) -> (Vec<Chosen<'a>>, HashSet<Digest>) {
    let (choices, scarce) = serve_the_trades(chosen, funds);
    let trades = choices.iter().filter(|choice| choice.is_a_trade());
    let paid_from = trades.flat_map(|trade| trade.leg.moves(trade.part)).map(|flow| flow.from);
    let spent = HashSet::from_iter(paid_from.filter(|place| scarce.contains(place)));
    let paid_to =
        choices.iter().flat_map(|choice| choice.leg.moves(choice.part)).map(|flow| flow.to);
    let proceeds = HashSet::from_iter(paid_to.filter(|place| spent.contains(place)));

    let mut served = Vec::new();
    let mut outranked = HashSet::default();
    for choice @ &Choice { ref leg, part, .. } in &choices {
        let spends = |places: &HashSet<usize>| {
            choice.is_a_trade() && leg.moves(leg.size).any(|flow| places.contains(&flow.from))
        };
        let brings_proceeds = leg.moves(part).any(|flow| proceeds.contains(&flow.to));
        if part > 0 && spends(&spent) || brings_proceeds {
            served.push((leg.obligation, part as f64 / leg.size as f64));
        } else if spends(&proceeds) {
            outranked.insert(leg.obligation.id);
        }
    }
    take_out(chosen, served.iter());
    (served, outranked)
}

/// All trades by their rank, with the nets that bring in what they lack. Also returns where they have lacked funds.
fn serve_the_trades<'a>(
    chosen: &[Chosen<'a>],
    funds: &mut Funds<'a>,
) -> (Vec<Choice<'a>>, HashSet<usize>) {
    let trades = chosen.iter().filter(|(obligation, _)| obligation.trade.is_some());
    let mut choices = Vec::from_iter(trades.filter_map(|trade| choice(trade, funds)));
    let scarce = serve_by_rank(&mut choices, &mut funds.sure);
    if scarce.is_empty() {
        return (choices, scarce);
    }
    let nets = chosen.iter().filter(|(obligation, _)| obligation.trade.is_none());
    let helps = |net: &Choice<'_>| {
        !net.leg.is_tied && net.leg.moves(net.ration).any(|flow| scarce.contains(&flow.to))
    };
    let helpful = Vec::from_iter(nets.filter_map(|net| choice(net, funds)).filter(helps));
    if !helpful.is_empty() {
        choices.extend(helpful);
        serve_by_rank(&mut choices, &mut funds.sure);
    }
    (choices, scarce)
}

fn choice<'a>(&(obligation, share): &Chosen<'a>, funds: &mut Funds<'a>) -> Option<Choice<'a>> {
    Some(Choice::new(funds.leg(obligation)?, share))
}

/// The rings of which something can settle without any other leg than the nets that are tied to theirs.
fn take_rings<'a>(
    chosen: &mut Vec<Chosen<'a>>,
    funds: &mut Funds<'a>,
    search: Search,
    most_legs: usize,
) -> Vec<Vec<Chosen<'a>>> {
    let view = funds.view;
    let is_tied = |&(net, _): &Chosen<'a>| view.is_tied(net);
    let mut tied = HashMap::<Pair, Vec<_>>::default();
    for net in chosen.iter().copied().filter(is_tied) {
        tied.entry(pair_of(net.0)).or_default().push(net);
    }
    let mut rings = Vec::new();
    for places in search.rings(chosen.iter().map(|&(obligation, _)| obligation)) {
        let mut ring = Vec::from_iter(places.into_iter().map(|place| chosen[place]));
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
