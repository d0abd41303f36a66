//! Chooses the parts of a set, greedily, and by the ledger's exact rules.

use crate::{
    funds::Leg,
    lines::pair_of,
    service::{rank, serve_by_rank},
};

/// After so many turns a cut takes at least a thousandth of its leg. That doubles with every second turn, so that
/// cuts cannot circle for long.
const FINE_TURNS: u32 = 10;
const DOUBLINGS: u32 = 10;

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

    pub(crate) fn is_a_trade(&self) -> bool {
        self.leg.obligation.trade.is_some()
    }

    fn take(&mut self, part: u128, funds: &mut [i128]) {
        self.leg.apply(self.part, -1, funds);
        self.leg.apply(part, 1, funds);
        self.part = part;
    }

    /// Raises it to the largest part that the funds pay for without any other leg. Says whether it has grown.
    pub(crate) fn take_alone(&mut self, funds: &mut [i128]) -> bool {
        let had = self.part;
        if had < self.ration {
            self.take(0, funds);
            self.take(self.leg.affordable_part(self.ration, funds).max(had), funds);
        }
        self.part > had
    }
}

/// Where cash is short, cuts spread through a large set until little is left. So it first gets what each leg can
/// have alone, then what each tie, each ring and each security can, and last what takes several.
pub(crate) fn fill(set: &mut [Choice<'_>], funds: &mut [i128]) {
    let asset = |choice: &Choice<'_>| choice.leg.obligation.asset;
    serve_by_rank(set, funds);
    let tie = |choice: &Choice<'_>| choice.leg.is_tied.then(|| pair_of(choice.leg.obligation));
    if set.iter().any(|choice| choice.leg.is_tied) {
        set.sort_by_key(tie);
        let ties = set.chunk_by_mut(|one, next| tie(one) == tie(next));
        ties.filter(|nets| nets[0].leg.is_tied).for_each(|nets| trim(nets, funds));
    }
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
