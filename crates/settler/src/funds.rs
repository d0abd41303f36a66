//! A round's balances in one list, and obligations as what they move between those.

use foldhash::HashMap;
use tallyrun_protocol::{AccountId, Amounts, AssetId, Digest, Obligation, PartyId};

use crate::claims::Claims;
use crate::cover::{Pair, Stake, Tie, Ties, pair_of};
use crate::view::View;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Position {
    Balance(AccountId, AssetId),
    /// What the set pays of this member's losses, less what it takes from its cover. Each set begins with none.
    Credit(Pair, PartyId),
    /// A token, which this net takes and the one before it in its [ring](Tie::AllOrNone) gives.
    Link(Digest),
    /// Credit comes from here, and goes here. It is never short.
    Void,
}

pub(crate) struct Funds<'a> {
    view: &'a View,
    pub ties: &'a Ties,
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
    /// Such a leg must name its size.
    pub is_tied: bool,
    /// Of the quantity and the cash, and then what its tie takes and what it gives.
    pub flows: [Flow; 4],
}

/// What all of a leg moves from one place in the funds to another.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flow {
    pub from: usize,
    pub to: usize,
    pub amount: u128,
    /// It would be so much more, but for the surplus of a cover.
    spared: u128,
}

impl<'a> Funds<'a> {
    pub(crate) fn new(view: &'a View, ties: &'a Ties, underway: &'a Claims) -> Self {
        let places = HashMap::default();
        Self { view, ties, underway, places, positions: Vec::new(), sure: Vec::new() }
    }

    /// Nothing if an account is frozen, if it is too large, or if its tie makes it wait.
    pub(crate) fn leg(&mut self, obligation: &'a Obligation) -> Option<Leg<'a>> {
        let &Obligation { low, high, asset, currency, quantity, cash, .. } = obligation;
        let largest = quantity.unsigned_abs().max(cash.unsigned_abs());
        // One that has come to nothing is settled too, to end it.
        let size = obligation.remaining().size().max(1);
        let tie = self.ties.on(obligation);
        if !self.view.accounts.is_open(low.account)
            || !self.view.accounts.is_open(high.account)
            || largest >> 112 > 0
            || tie.is_some() && size > u128::from(u64::MAX)
        {
            return None;
        }
        let [takes, gives] =
            tie.map_or(Some(Default::default()), |tie| self.flows_of(tie, obligation))?;
        let flows = [
            self.flow([low, high].map(|side| Position::Balance(side.account, asset)), quantity),
            self.flow([high, low].map(|side| Position::Balance(side.account, currency)), cash),
            takes,
            gives,
        ];
        let is_small = |flow: &Flow| flow.amount + flow.spared <= u128::from(u64::MAX);
        let is_divisible = !obligation.whole
            && flows.iter().all(is_small)
            && !matches!(tie, Some(Tie::AllOrNone { .. }));
        Some(Leg { obligation, size, is_divisible, is_tied: tie.is_some(), flows })
    }

    fn flows_of(&mut self, tie: Tie, net: &Obligation) -> Option<[Flow; 2]> {
        let credit = |member| Position::Credit(pair_of(net), member);
        let ((from, takes), (to, gives), spared) = match tie {
            Tie::Value(Stake { gainer, loser, covers, surplus, pays }) => {
                ((credit(gainer), covers - surplus), (credit(loser), pays), surplus)
            }
            Tie::AllOrNone { next } => ((Position::Link(net.id), 1), (Position::Link(next), 1), 0),
            Tie::NotYet => return None,
        };
        Some([
            Flow { spared, ..self.flow([from, Position::Void], takes as i128) },
            self.flow([Position::Void, to], gives as i128),
        ])
    }

    /// The leg's set is complete. It may fail by itself, so no other may count on what it pays of losses.
    pub(crate) fn drop_credit(&mut self, leg: &Leg<'_>) {
        let [.., gives] = leg.flows;
        if gives.amount > 0 {
            self.sure[gives.to] = 0;
        }
    }

    fn flow(&mut self, ends: [Position; 2], amount: i128) -> Flow {
        if amount == 0 {
            return Flow::default();
        }
        let [one, other] = ends.map(|end| self.place(end));
        let (from, to) = if amount > 0 { (one, other) } else { (other, one) };
        Flow { from, to, amount: amount.unsigned_abs(), spared: 0 }
    }

    fn place(&mut self, position: Position) -> usize {
        *self.places.entry(position).or_insert_with(|| {
            let funds = match position {
                Position::Balance(id, asset) => self.view.accounts.available(id, asset).into(),
                Position::Credit(..) | Position::Link(_) => 0,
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
        let mut flows = self.flows;
        if part < self.size {
            let allowed =
                (part > 0).then(|| self.obligation.part(part as u64).expect("the part is allowed"));
            let Amounts { quantity, cash } = allowed.unwrap_or_default();
            flows[0].amount = quantity.unsigned_abs();
            flows[1].amount = cash.unsigned_abs();
            let Flow { amount, spared, .. } = flows[2];
            let taken = ((amount + spared) * part).div_ceil(self.size);
            flows[2].amount = taken.saturating_sub(if 2 * part > self.size { spared } else { 0 });
            flows[3].amount = flows[3].amount * part / self.size;
        }
        flows.into_iter().filter(|flow| flow.amount > 0)
    }

    /// With a `sign` of -1 it takes the part back.
    pub(crate) fn apply(&self, part: u128, sign: i128, funds: &mut [i128]) {
        for Flow { from, to, amount, .. } in self.moves(part) {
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

    /// The largest part up to `most` that the funds pay for without any other leg.
    pub(crate) fn affordable_part(&self, most: u128, funds: &[i128]) -> u128 {
        let largest = |with_the_surplus: bool| {
            let limits = self.moves(self.size).map(|flow| {
                let spared = if with_the_surplus { flow.spared as i128 } else { 0 };
                self.parts_for(flow, funds[flow.from] + spared).0
            });
            self.allowed_part(limits.fold(most, u128::min))
        };
        Some(largest(true)).filter(|part| 2 * part > self.size).unwrap_or_else(|| largest(false))
    }

    /// The part that moves so much of the flow, rounded down and rounded up, if it is spared nothing.
    pub(crate) fn parts_for(&self, flow: Flow, amount: i128) -> (u128, u128) {
        let (amount, all) = (amount.max(0).unsigned_abs(), flow.amount + flow.spared);
        if amount >= all {
            (self.size, self.size)
        } else if self.is_divisible {
            (amount * self.size / all, (amount * self.size).div_ceil(all))
        } else {
            (0, if amount > 0 { self.size } else { 0 })
        }
    }
}
