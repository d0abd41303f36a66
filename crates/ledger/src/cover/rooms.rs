//! The check of cover.
//!
//! A line's room is a scratch counter, which is made only if the block names the line's two members. It is debited
//! and never read, so while it suffices the order of the block's trades does not matter.

use tallyrun_executor::View;
use tallyrun_protocol::{Amounts, AssetId, Booking, Outcome, PartyId, Room, Worth};

use super::{Pair, Running};
use crate::movement::{Failure, require};
use crate::{Balance, Books};

/// For the pairs that the block names and that have any terms. The map is only ever searched.
#[derive(Clone, Debug, Default)]
pub(super) struct Rooms(foldhash::HashMap<Pair, Terms>);

#[derive(Clone, Copy, Debug)]
struct Terms {
    /// Why the two can make no dated trade, whatever it is worth.
    may_trade: Result<(), Outcome>,
    /// For each of the pair's ways that has a line, unless they are in a close-out.
    rooms: [Option<OpenRoom>; 2],
}

#[derive(Clone, Copy, Debug)]
struct OpenRoom {
    room: Room,
    /// What is left of it. Nothing if the creditor's prices have expired.
    left: Option<Balance>,
}

/// What a transaction takes from the line that a creditor gives to a debtor.
#[derive(Clone, Copy)]
pub(crate) struct Take {
    pub way: (PartyId, PartyId),
    pub worth: Worth,
}

/// Makes the counters of these two members' lines, unless they are there. It must come before each
/// transaction that could take from them.
pub(crate) fn open(books: &mut impl Books, pair: Pair) {
    let Running { now, before, rooms, has_terms, .. } = &books.registry().running;
    if !has_terms || pair.0[0] == pair.0[1] || rooms.0.contains_key(&pair) {
        return;
    }
    let is_closed_out = before.survivor(pair).is_some();
    let lacks_line = |way: (PartyId, PartyId)| {
        before.terms(way.0).requires_lines && !before.has_line(way.0, way.1)
    };
    let lines = pair.ways().map(|(creditor, debtor)| {
        let line = before.kept(creditor, debtor).filter(|line| line.credit.is_some())?;
        let is_current = before.terms(creditor).is_current(*now);
        (!is_closed_out).then(|| (Room::new(line.cover()), is_current))
    });
    let are_current = lines.iter().flatten().all(|&(_, is_current)| is_current);
    let may_trade = require(!is_closed_out, Outcome::ClosedOut)
        .and(require(!pair.ways().into_iter().any(lacks_line), Outcome::NoLine))
        .and(require(are_current, Outcome::PricesExpired));
    if may_trade.is_ok() && lines.iter().all(Option::is_none) {
        return;
    }
    let rooms = lines.map(|line| {
        let (room, is_current) = line?;
        Some(OpenRoom { room, left: is_current.then(|| books.scratch(room.units)) })
    });
    books.registry_mut().running.rooms.0.insert(pair, Terms { may_trade, rooms });
}

/// The last check of a `book`, or of a dated match. The members are the seller and the buyer.
#[inline]
pub(crate) fn admit_trade<B: Books>(
    view: &mut impl View<B, Failure>,
    (trade, members): (&Booking, [PartyId; 2]),
    position: u16,
) -> Result<(), Outcome> {
    let running = &view.store().registry().running;
    if !running.has_terms {
        return Ok(());
    }
    let Some(terms) = running.rooms.0.get(&Pair::of(members)) else { return Ok(()) };
    terms.may_trade?;
    let sale = Amounts { quantity: trade.quantity.into(), cash: trade.cash.into() };
    let debits = [0, 1].map(|creditor| {
        let OpenRoom { room, left } =
            terms.rooms[usize::from(members[creditor] > members[1 - creditor])]?;
        let prices =
            [trade.asset, trade.currency].map(|id| running.before.price(members[creditor], id));
        Some((left?, room.units_for(-sale.worth(1 - creditor, prices))))
    });
    for (left, units) in debits.into_iter().flatten().filter(|&(_, units)| units > 0) {
        view.debit(left, units, Failure { position, outcome: Outcome::Uncovered });
    }
    Ok(())
}

/// The last check of whatever else can lower a cover. There is at most one take for each line.
pub(crate) fn take<B: Books>(
    view: &mut impl View<B, Failure>,
    takes: &[Take],
    position: u16,
) -> Result<(), Outcome> {
    let rooms = &view.store().registry().running.rooms;
    let mut debits = Vec::new();
    for &Take { way: (creditor, debtor), worth } in takes {
        let terms = rooms.0.get(&Pair::of([creditor, debtor]));
        let open = terms.and_then(|terms| terms.rooms[usize::from(creditor > debtor)]);
        if let Some(OpenRoom { room, left }) = open.filter(|_| worth > Worth::ZERO) {
            debits.push((left.ok_or(Outcome::PricesExpired)?, room.units_for(worth)));
        }
    }
    for (left, units) in debits {
        view.debit(left, units, Failure { position, outcome: Outcome::Uncovered });
    }
    Ok(())
}

impl Take {
    pub(crate) fn pair(&self) -> Pair {
        Pair::of([self.way.0, self.way.1])
    }

    /// Adds up those that are of one line.
    pub(crate) fn merge(takes: &mut Vec<Self>) {
        takes.sort_unstable_by_key(|take| take.way);
        takes.dedup_by(|next, take| {
            let is_same = next.way == take.way;
            take.worth += if is_same { next.worth } else { Worth::ZERO };
            is_same
        });
    }
}

impl Running {
    /// Whether any transaction of this block can meet a check of cover.
    #[inline]
    pub(crate) fn has_terms(&self) -> bool {
        self.has_terms
    }

    /// What it takes from each line if these amounts leave an obligation with these members and assets.
    #[inline]
    pub(crate) fn takes(
        &self,
        members: [PartyId; 2],
        assets: [u32; 2],
        amounts: Amounts,
    ) -> impl Iterator<Item = Take> {
        (0..2).filter_map(move |side| {
            let way = (members[side], members[1 - side]);
            self.before.has_line(way.0, way.1).then(|| {
                let prices = assets.map(|id| self.before.price(way.0, AssetId(id.into())));
                Take { way, worth: amounts.worth(1 - side, prices) }
            })
        })
    }
}
