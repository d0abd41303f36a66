//! The order of service: where funds do not suffice for all trades, earlier days come first, and then the largest.

use std::{cmp::Reverse, collections::BTreeSet};

use foldhash::HashSet;
use tallyrun_protocol::{Digest, Obligation};

use crate::{
    funds::Flow,
    queues::{NEVER, Queues},
    trim::Choice,
};

/// A cent could go round a ring of trades for ever, so they are tried again only so often for each leg of the set.
const WAKINGS: usize = 32;

/// The latest day's and then the smallest are the last to be served, and the first to be cut. A dated payment has
/// no cash, and is as large as its quantity.
pub(crate) fn rank(choice: &Choice<'_>) -> (u64, Reverse<u128>, Digest) {
    let &Obligation { id, settle_at, quantity, cash, .. } = choice.leg.obligation;
    (settle_at.day(), Reverse(if cash == 0 { quantity } else { cash }.unsigned_abs()), id)
}

/// Sorts the legs by rank, and gives each what it can have alone. What a leg brings in goes first to the earlier
/// trades that lack it. Returns where trades have lacked funds.
pub(crate) fn serve_by_rank(set: &mut [Choice<'_>], funds: &mut [i128]) -> HashSet<usize> {
    set.sort_by_cached_key(rank);
    let mut scarce = HashSet::default();
    let mut waiting = Waiting { wakings_left: WAKINGS * set.len(), ..Waiting::default() };
    for newest in 0..set.len() {
        let Choice { leg, part, ration, .. } = &set[newest];
        if set[newest].is_a_trade() && part < ration {
            let short = leg.moves(leg.size).filter(|flow| funds[flow.from] < flow.amount as i128);
            scarce.extend(short.map(|flow| flow.from));
        }
        waiting.serve(newest, &mut set[newest], false, funds);
        while let Some((earlier, place)) = waiting.next(funds) {
            waiting.serve(earlier, &mut set[earlier], true, funds);
            waiting.look_at(place, funds);
        }
    }
    scarce
}

/// The trades that have had their turn, and lack something. Each goes by its number in the set.
#[derive(Default)]
struct Waiting {
    queues: Queues,
    /// The places that have gained, each after the trade that was the first there when it was last looked at.
    woken: BTreeSet<(usize, usize)>,
    wakings_left: usize,
}

impl Waiting {
    fn serve(&mut self, number: usize, choice: &mut Choice<'_>, waits: bool, funds: &mut [i128]) {
        let has_grown = choice.take_alone(funds);
        if waits || choice.is_a_trade() && choice.part < choice.ration {
            for (place, need) in needs(choice, funds) {
                self.queues.set(place, number, need);
            }
        }
        for flow in choice.leg.funds.iter().filter(|flow| has_grown && flow.amount > 0) {
            self.look_at(flow.to, funds);
        }
    }

    fn look_at(&mut self, place: usize, funds: &[i128]) {
        self.woken.extend(self.queues.first(place, funds[place]).map(|first| (first, place)));
    }

    /// The first trade that the funds can now help, and the place where they are.
    fn next(&mut self, funds: &[i128]) -> Option<(usize, usize)> {
        while self.wakings_left > 0 {
            let (trade, place) = self.woken.pop_first()?;
            if self.queues.first(place, funds[place]) == Some(trade) {
                self.wakings_left -= 1;
                return Some((trade, place));
            }
            self.look_at(place, funds);
        }
        None
    }
}

/// For each place that the trade pays from, the funds at which it is worth trying again. Where it plainly lacks
/// something, it waits for that alone.
fn needs(choice: &Choice<'_>, funds: &[i128]) -> impl Iterator<Item = (usize, i128)> {
    let &Choice { ref leg, part, ration, .. } = choice;
    let paid = || leg.funds.into_iter().filter(|flow| flow.amount > 0);
    let lacked = paid().find(|&flow| funds[flow.from] < leg.least_step(flow, part));
    let need = move |flow: Flow| match lacked {
        _ if part >= ration => NEVER,
        Some(lacked) if lacked.from == flow.from => leg.least_step(flow, part),
        None if funds[flow.from] < flow.amount as i128 => funds[flow.from] + 1,
        _ => NEVER,
    };
    paid().map(move |flow| (flow.from, need(flow)))
}
