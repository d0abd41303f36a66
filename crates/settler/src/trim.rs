//! Chooses the parts of a set, greedily, and by the ledger's exact rules.

use std::{cmp::Reverse, collections::BTreeSet};

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{Digest, Obligation};

use crate::funds::Leg;

/// After so many turns a cut takes at least a thousandth of its leg. That doubles with every second turn, so that
/// cuts cannot circle for long.
const FINE_TURNS: u32 = 10;
const DOUBLINGS: u32 = 10;
/// A cent could go round a ring of trades for ever, so they are tried again only so often for each leg of the set.
const WAKINGS: usize = 32;

/// A leg of a set that is being planned.
pub(crate) struct Choice<'a> {
    pub leg: Leg<'a>,
    /// So much of it is in the set. The funds are as they will be afterwards.
    pub part: u128,
    /// The most that it is to get, which the ledger allows as a part.
    pub ration: u128,
    /// The number of the [ring](crate::rings) that it was found in.
    pub ring: Option<usize>,
}

impl<'a> Choice<'a> {
    pub(crate) fn new(leg: Leg<'a>, share: f64) -> Self {
        let most = if share < 1.0 { (leg.size as f64 * share).round() as u128 } else { leg.size };
        Self { ration: leg.allowed_part(most), part: 0, leg, ring: None }
    }

    fn take(&mut self, part: u128, funds: &mut [i128]) {
        self.leg.apply(self.part, -1, funds);
        self.leg.apply(part, 1, funds);
        self.part = part;
    }

    /// Raises it to the largest part that the funds pay for without any other leg. Says whether it has grown.
    fn take_alone(&mut self, funds: &mut [i128]) -> bool {
        let had = self.part;
        if had < self.ration {
            self.take(0, funds);
            self.take(self.leg.affordable_part(self.ration, funds).max(had), funds);
        }
        self.part > had
    }
}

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
    let mut lacking = HashMap::<usize, Vec<usize>>::default();
    let (mut woken, mut wakings_left) = (BTreeSet::new(), WAKINGS * set.len());
    for newest in 0..set.len() {
        let leg = &set[newest].leg;
        let short = leg.moves(leg.size).filter(|flow| funds[flow.from] < flow.amount as i128);
        for flow in short.filter(|_| leg.obligation.trade.is_some()) {
            lacking.entry(flow.from).or_default().push(newest);
        }
        let mut next = Some(newest);
        while let Some(place) = next {
            let choice = &mut set[place];
            if choice.take_alone(funds) {
                let gains = choice.leg.moves(choice.leg.size);
                let waiting = gains.filter_map(|flow| lacking.get(&flow.to)).flatten();
                for &earlier in waiting.take(wakings_left) {
                    wakings_left -= 1;
                    woken.insert(earlier);
                }
            }
            next = woken.pop_first();
        }
    }
    lacking.into_keys().collect()
}

/// Where cash is short, cuts spread through a large set until little is left. So it first gets what each leg can
/// have alone, then what each ring and each security can, and last what takes several.
pub(crate) fn fill(set: &mut [Choice<'_>], funds: &mut [i128]) {
    let asset = |choice: &Choice<'_>| choice.leg.obligation.asset;
    serve_by_rank(set, funds);
    set.sort_by_key(|choice| choice.ring);
    let rings = set.chunk_by_mut(|one, next| one.ring == next.ring);
    rings.filter(|ring| ring[0].ring.is_some()).for_each(|ring| trim(ring, funds));
    set.sort_by_cached_key(|choice| (asset(choice), rank(choice)));
    set.chunk_by_mut(|one, next| asset(one) == asset(next)).for_each(|kin| trim(kin, funds));
    set.sort_by_cached_key(rank);
    trim(set, funds);
}

/// Raises each leg to its ration, and then cuts those that take from a position which is short, the last first,
/// until none is. None gets less than it had.
pub(crate) fn trim(set: &mut [Choice<'_>], funds: &mut [i128]) {
    let below_ration = set.iter_mut().filter(|choice| choice.part < choice.ration);
    let mut raised = Vec::from_iter(below_ration.map(|choice| (choice.part, choice)));
    raised.iter_mut().for_each(|(_, choice)| choice.take(choice.ration, funds));
    for turn in 0_u32.. {
        let halvings = turn.checked_sub(FINE_TURNS).map(|late| DOUBLINGS.saturating_sub(late / 2));
        let mut is_any_short = false;
        // The cuts that leave nobody else short come first.
        for must_be_harmless in [true, false] {
            for (had, choice) in raised.iter_mut().rev() {
                let Choice { ref leg, part, .. } = **choice;
                let short = leg.moves(leg.size).filter(|flow| funds[flow.from] < 0);
                let Some(needed) = short.map(|flow| leg.parts_for(flow, -funds[flow.from]).1).max()
                else {
                    continue;
                };
                is_any_short = true;
                let least = halvings.map_or(0, |halvings| leg.size >> halvings);
                let spare = leg.moves(leg.size).map(|flow| leg.parts_for(flow, funds[flow.to]).0);
                let most = if must_be_harmless { spare.min().unwrap_or(0) } else { part };
                let cut = needed.max(least).min(most);
                let smaller = leg.allowed_part(part.saturating_sub(cut)).max(*had);
                if (1..=most).contains(&(part - smaller)) {
                    choice.take(smaller, funds);
                }
            }
            raised.retain(|(had, choice)| choice.part > *had);
        }
        if !is_any_short {
            break;
        }
    }
}
