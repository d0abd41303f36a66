//! Finds rings among any number of fails.
//!
//! Trimming a large set can cut a ring for the sake of a chain that leads nowhere, and a ring's legs may not even
//! be in one set. So a walk follows the debts from account to account, drops each that ends blind, and takes out
//! each cycle that it closes. The debts come in a new order each time, so it finds other cycles each time.

use std::hash::Hash;

use foldhash::HashMap;
use tallyrun_protocol::Obligation;

/// What the legs of a ring have in common. The more it is, the fewer cycles are left that cannot settle.
#[derive(Clone, Copy)]
pub(crate) enum Search {
    Security,
    SecurityAndPrice,
    SecurityAndQuantity,
    Currency,
    CurrencyAndCash,
}

impl Search {
    pub(crate) const ALL: [Self; 5] = [
        Self::Security,
        Self::SecurityAndPrice,
        Self::SecurityAndQuantity,
        Self::Currency,
        Self::CurrencyAndCash,
    ];

    /// Each ring as places among these obligations. No two share one.
    pub(crate) fn rings<'a>(self, among: impl Iterator<Item = &'a Obligation>) -> Vec<Vec<usize>> {
        let debt = |&Obligation { low, high, asset, currency, quantity, cash, .. }: &Obligation| {
            let kind = match self {
                Self::Security => (asset, 0, 0),
                Self::SecurityAndPrice => {
                    let common = num_integer::gcd(quantity, cash).max(1);
                    (asset, quantity.abs() / common, cash.abs() / common)
                }
                Self::SecurityAndQuantity => (asset, quantity.abs(), 0),
                Self::Currency => (currency, 0, 0),
                Self::CurrencyAndCash => (currency, 0, cash.abs()),
            };
            let is_of_cash = matches!(self, Self::Currency | Self::CurrencyAndCash);
            let from_low: i128 = if is_of_cash { -cash } else { quantity };
            let sides = if from_low > 0 { [low, high] } else { [high, low] };
            (from_low != 0).then_some(sides.map(|side| (side.account, kind)))
        };
        cycles(among.map(debt))
    }
}

/// It takes each edge once.
fn cycles<Node: Copy + Eq + Hash>(
    edges: impl Iterator<Item = Option<[Node; 2]>>,
) -> Vec<Vec<usize>> {
    let mut numbers = HashMap::<Node, usize>::default();
    let mut exits = Vec::<Vec<(usize, usize)>>::new();
    for (edge, ends) in edges.enumerate() {
        let Some(ends) = ends else { continue };
        let [from, to] = ends.map(|node| {
            let next = numbers.len();
            *numbers.entry(node).or_insert(next)
        });
        exits.resize_with(numbers.len(), Vec::new);
        exits[from].push((edge, to));
    }
    let mut cycles = Vec::new();
    // Each node that the walk has left, with the edge by which, and each node's place in that.
    let (mut path, mut places) = (Vec::<(usize, usize)>::new(), vec![None; exits.len()]);
    for start in 0..exits.len() {
        let mut here = start;
        loop {
            if let Some(place) = places[here] {
                path[place..].iter().for_each(|&(node, _)| places[node] = None);
                cycles.push(path.drain(place..).map(|(_, edge)| edge).collect());
            } else if let Some((edge, next)) = exits[here].pop() {
                places[here] = Some(path.len());
                path.push((here, edge));
                here = next;
            } else if let Some((before, _)) = path.pop() {
                places[before] = None;
                here = before;
            } else {
                break;
            }
        }
    }
    cycles
}
