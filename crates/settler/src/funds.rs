//! A round's balances in one list, and obligations as what they move between those.

use foldhash::HashMap;
use tallyrun_protocol::{AccountId, Amounts, AssetId, Obligation};

use crate::claims::Claims;
use crate::exposure::{Exposures, Pair, pair_of};
use crate::view::View;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Position {
    Balance(AccountId, AssetId),
    /// How much value the lower member of the pair, or else the higher, may still give the other.
    Exposure(Pair, bool),
}

pub(crate) struct Funds<'a> {
    view: &'a View,
    exposures: Exposures,
    underway: &'a Claims,
    places: HashMap<Position, usize>,
    pub positions: Vec<Position>,
    /// What each has at least, whichever of the other envelopes settle.
    pub sure: Vec<i128>,
}

/// An obligation as the planner sees it.
pub(crate) struct Leg<'a> {
    pub obligation: &'a Obligation,
    pub size: u128,
    is_divisible: bool,
    /// Of the quantity, the cash and the value.
    pub flows: [Flow; 3],
}

/// What all of a leg moves from one place in the funds to another.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flow {
    pub from: usize,
    pub to: usize,
    pub amount: u128,
}

/// Whether the exposure of its members to each other depends on it.
pub(crate) fn is_a_net_of_two(obligation: &Obligation) -> bool {
    obligation.trade.is_none() && obligation.low.member != obligation.high.member
}

impl<'a> Funds<'a> {
    pub(crate) fn new(view: &'a View, exposures: Exposures, underway: &'a Claims) -> Self {
        let places = HashMap::default();
        Self { view, exposures, underway, places, positions: Vec::new(), sure: Vec::new() }
    }

    /// Nothing if an account is frozen, or if a liar has made the obligation up.
    pub(crate) fn leg(&mut self, obligation: &'a Obligation) -> Option<Leg<'a>> {
        let &Obligation { low, high, asset, currency, quantity, cash, .. } = obligation;
        let largest = quantity.unsigned_abs().max(cash.unsigned_abs());
        if !self.view.accounts.is_open(low.account)
            || !self.view.accounts.is_open(high.account)
            || largest >> 112 > 0
        {
            return None;
        }
        let value = if is_a_net_of_two(obligation) {
            self.exposures.value(obligation, &self.view.prices)
        } else {
            0
        };
        let flows = [
            self.flow([low, high].map(|side| Position::Balance(side.account, asset)), quantity),
            self.flow([high, low].map(|side| Position::Balance(side.account, currency)), cash),
            self.flow(
                [false, true].map(|is_lower| Position::Exposure(pair_of(obligation), is_lower)),
                value,
            ),
        ];
        let is_divisible = !obligation.whole && largest <= u64::MAX.into();
        // One that has come to nothing is settled too, to end it.
        Some(Leg { obligation, size: obligation.remaining().size().max(1), is_divisible, flows })
    }

    fn flow(&mut self, ends: [Position; 2], amount: i128) -> Flow {
        if amount == 0 {
            return Flow::default();
        }
        let [one, other] = ends.map(|end| self.place(end));
        let (from, to) = if amount > 0 { (one, other) } else { (other, one) };
        Flow { from, to, amount: amount.unsigned_abs() }
    }

    fn place(&mut self, position: Position) -> usize {
        *self.places.entry(position).or_insert_with(|| {
            let funds = match position {
                Position::Balance(id, asset) => self.view.accounts.available(id, asset).into(),
                Position::Exposure(pair, true) => -self.exposures.total(pair),
                Position::Exposure(pair, false) => self.exposures.total(pair),
            };
            self.positions.push(position);
            self.sure.push((funds - self.underway.on(position)).max(0));
            self.positions.len() - 1
        })
    }
}

impl Leg<'_> {
    /// Each flow, with what this part moves of it. Here a part of 0 is nothing, and the ledger must allow any other.
    pub(crate) fn moves(&self, part: u128) -> impl Iterator<Item = Flow> + use<> {
        let mut flows = self.flows;
        if part < self.size {
            let allowed =
                (part > 0).then(|| self.obligation.part(part as u64).expect("the part is allowed"));
            let Amounts { quantity, cash } = allowed.unwrap_or_default();
            flows[0].amount = quantity.unsigned_abs();
            flows[1].amount = cash.unsigned_abs();
            flows[2].amount = flows[2].amount * part / self.size;
        }
        flows.into_iter().filter(|flow| flow.amount > 0)
    }

    /// With a `sign` of -1 it takes the part back.
    pub(crate) fn apply(&self, part: u128, sign: i128, funds: &mut [i128]) {
        for Flow { from, to, amount } in self.moves(part) {
            funds[from] -= sign * amount as i128;
            funds[to] += sign * amount as i128;
        }
    }

    /// The largest part that the ledger allows, up to `most`.
    pub(crate) fn allowed_part(&self, most: u128) -> u128 {
        if most >= self.size {
            return self.size;
        }
        let exact = self.size / num_integer::gcd(self.size, self.flows[1].amount);
        let is_allowed = |&part: &u128| {
            part > 0 && self.is_divisible && self.obligation.part(part as u64).is_some()
        };
        [most, most - most % exact].into_iter().find(is_allowed).unwrap_or(0)
    }

    /// The part that moves so much of the flow, rounded down and rounded up.
    pub(crate) fn parts_for(&self, flow: Flow, amount: i128) -> (u128, u128) {
        let amount = amount.max(0).unsigned_abs();
        if amount >= flow.amount {
            (self.size, self.size)
        } else if self.is_divisible {
            (amount * self.size / flow.amount, (amount * self.size).div_ceil(flow.amount))
        } else {
            (0, if amount > 0 { self.size } else { 0 })
        }
    }
}
