//! A round's balances in one list, and obligations as what they move between those.

use ethnum::U256;
use foldhash::HashMap;
use tallyrun_protocol::{AccountId, Amounts, AssetId, Obligation};

use crate::claims::Claims;
use crate::lines::{LineId, Pair, Stake, pair_of};
use crate::ties::Tie;
use crate::view::View;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Position {
    Balance(AccountId, AssetId),
    /// What a line has room for. A loss makes room for a gain in its own set, and none for the next set.
    Room(LineId),
    /// The tokens of a pair's [tie](Tie), on their way from its first net to the others.
    TokensOut(Pair),
    TokensBack(Pair),
    /// Room and tokens come from here, and go here. It is never short.
    Void,
}

pub(crate) struct Funds<'a> {
    pub view: &'a View,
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
    pub is_tied: bool,
    /// Of the quantity and of the cash.
    pub funds: [Flow; 2],
    /// Of the lines that the two members give each other.
    rooms: [(Flow, Stake); 2],
    /// What its tie takes, and what it gives.
    tokens: [Flow; 2],
}

/// What all of a leg moves from one place in the funds to another.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flow {
    pub from: usize,
    pub to: usize,
    pub amount: u128,
}

impl<'a> Funds<'a> {
    pub(crate) fn new(view: &'a View, underway: &'a Claims) -> Self {
        let places = HashMap::default();
        Self { view, underway, places, positions: Vec::new(), sure: Vec::new() }
    }

    /// Nothing if an account is frozen, if it is too large, or if its tie makes it wait.
    pub(crate) fn leg(&mut self, obligation: &'a Obligation) -> Option<Leg<'a>> {
        let &Obligation { low, high, asset, currency, quantity, cash, .. } = obligation;
        let view = self.view;
        let largest = quantity.unsigned_abs().max(cash.unsigned_abs());
        if !view.accounts.is_open(low.account)
            || !view.accounts.is_open(high.account)
            || largest >> 112 > 0
        {
            return None;
        }
        let funds = [
            self.flow([low, high].map(|side| Position::Balance(side.account, asset)), quantity),
            self.flow([high, low].map(|side| Position::Balance(side.account, currency)), cash),
        ];
        let pair = pair_of(obligation);
        let mut rooms = [Default::default(); 2];
        for (line, room) in view.lines.of(pair).zip(&mut rooms) {
            let stake = view.lines.stake(line, obligation)?;
            *room = (self.flow([Position::Room(line), Position::Void], stake.worth), stake);
        }
        let is_tied = view.is_tied(obligation);
        let tokens = if is_tied {
            self.tokens(view.nets.tie(obligation), pair)?
        } else {
            Default::default()
        };
        // One that has come to nothing is settled too, to end it.
        let size = obligation.remaining().size().max(1);
        let is_divisible = !obligation.whole && !is_tied && largest <= u128::from(u64::MAX);
        Some(Leg { obligation, size, is_divisible, is_tied, funds, rooms, tokens })
    }

    fn tokens(&mut self, tie: Tie, pair: Pair) -> Option<[Flow; 2]> {
        use Position::{TokensBack, TokensOut, Void};
        let (takes, gives, count) = match tie {
            Tie::First { others } => (TokensBack(pair), TokensOut(pair), others as i128),
            Tie::Other => (TokensOut(pair), TokensBack(pair), 1),
            Tie::NotYet => return None,
        };
        Some([self.flow([takes, Void], count), self.flow([Void, gives], count)])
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
                Position::Room(line) => self.view.lines.room(line, self.view.time),
                Position::TokensOut(_) | Position::TokensBack(_) => 0,
                Position::Void => i128::MAX / 2,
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
        let [mut quantity, mut cash] = self.funds;
        let mut rooms = self.rooms.map(|(flow, _)| flow);
        if (1..self.size).contains(&part) {
            let moved: Amounts = self.obligation.part(part as u64).expect("the part is allowed");
            quantity.amount = moved.quantity.unsigned_abs();
            cash.amount = moved.cash.unsigned_abs();
            for (flow, (_, stake)) in rooms.iter_mut().zip(self.rooms) {
                let (at_least, at_most) = share(flow.amount, part, self.size);
                flow.amount = match stake.worth {
                    1.. => at_most + stake.rounding,
                    _ => at_least.saturating_sub(stake.rounding),
                };
            }
        }
        let flows = [quantity, cash, rooms[0], rooms[1], self.tokens[0], self.tokens[1]];
        flows.into_iter().filter(move |flow| part > 0 && flow.amount > 0)
    }

    /// The places of the rooms to which it adds.
    pub(crate) fn rooms_it_makes(&self) -> impl Iterator<Item = usize> {
        self.rooms.iter().filter(|(_, stake)| stake.worth < 0).map(|(flow, _)| flow.to)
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
        if !self.is_divisible {
            return 0;
        }
        let exact = self.size / num_integer::gcd(self.size, self.funds[1].amount);
        let could_turn_into_a_gain = |part| {
            self.rooms.iter().any(|(flow, stake)| {
                stake.worth <= 0 && share(flow.amount, part, self.size).0 < stake.rounding
            })
        };
        let is_allowed = |&part: &u128| {
            part > 0
                && self.obligation.part(part as u64).is_some()
                && (part.is_multiple_of(exact) || !could_turn_into_a_gain(part))
        };
        [most, most - most % exact].into_iter().find(is_allowed).unwrap_or(0)
    }

    /// The largest part up to `most` that the funds pay for without any other leg.
    pub(crate) fn affordable_part(&self, most: u128, funds: &[i128]) -> u128 {
        let is_there = |flow: Flow| funds[flow.from] >= flow.amount as i128;
        if most >= self.size && self.moves(self.size).all(is_there) {
            return self.size;
        }
        let gains = self.rooms.iter().filter(|(_, stake)| stake.worth > 0);
        let rooms = gains.map(|&(flow, stake)| (flow, stake.rounding));
        let paid = self.funds.iter().filter(|flow| flow.amount > 0).map(|&flow| (flow, 0));
        let limit = |(flow, rounding): (Flow, u128)| {
            self.parts_for(flow, funds[flow.from] - rounding as i128).0
        };
        self.allowed_part(paid.chain(rooms).map(limit).fold(most.min(self.size - 1), u128::min))
    }

    /// Any larger part than this one moves at least so much more of the flow.
    pub(crate) fn least_step(&self, flow: Flow, part: u128) -> i128 {
        if !self.is_divisible {
            return flow.amount as i128;
        }
        let next = (part + 1).max(self.size.div_ceil(Obligation::MOST_PARTS)).min(self.size);
        let [moved, then] = [part, next].map(|part| share(flow.amount, part, self.size).1);
        (then - moved) as i128
    }

    /// The part that moves so much of the flow, rounded down and rounded up.
    pub(crate) fn parts_for(&self, flow: Flow, amount: i128) -> (u128, u128) {
        let amount = amount.max(0).unsigned_abs();
        if amount >= flow.amount {
            (self.size, self.size)
        } else if self.is_divisible {
            share(self.size, amount, flow.amount)
        } else {
            (0, if amount > 0 { self.size } else { 0 })
        }
    }
}

/// Of `amount`, rounded down and rounded up. `part` is at most `whole`.
fn share(amount: u128, part: u128, whole: u128) -> (u128, u128) {
    if let Some(product) = amount.checked_mul(part) {
        return (product / whole, product.div_ceil(whole));
    }
    let (quotient, rest) = (U256::from(amount) * U256::from(part)).div_rem(whole.into());
    (quotient.as_u128(), quotient.as_u128() + u128::from(rest > 0))
}
