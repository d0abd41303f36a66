//! A block's notices as they are stored.
//!
//! The two endings of a settled trade are in the same block, and say nearly the same. So the terms are
//! stored once, with the deliverer's. That nearly halves the results of matched trades, and each height can still be
//! read by itself.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tallyrun_executor::{Team, prefetch_unaligned};
use tallyrun_protocol::{
    AccountId, AssetId, End, Ending, Instruction, Notice, PartyId, Reference, Side, Timestamp,
    TradeId, codec,
};

/// The fewest notices that are worth handing to a thread.
const LEAST_PIECE: usize = 8;
/// Of a packed ending, with some to spare.
const USUAL_BYTES: usize = 48;

/// A notice is stored as its number of endings, itself without them, and then one of these for each.
#[derive(Serialize, Deserialize)]
enum Packed<E = Ending, R = Reference, T = TradeId> {
    Whole(E),
    Delivered(Own<R>, Terms<T>),
    Received(Own<R>),
}

/// The same bytes, written from texts that stay where they are.
type Packing<'a> = Packed<&'a Ending, &'a Reference, &'a TradeId>;

/// What one side of a settled trade does not share with the other.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Own<R = Reference> {
    /// Of the transaction that settled it, by which the two sides find each other.
    index: u32,
    /// From the block's time, modulo 2^64.
    validity_ms: u64,
    hold: bool,
    reference: R,
}

/// What the sides share, but for who the deliverer is.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Terms<T = TradeId> {
    receiver: PartyId,
    from: AccountId,
    to: AccountId,
    asset: AssetId,
    quantity: u64,
    cash: u64,
    trade: T,
}

/// Who delivered, and on which terms.
type Shared<'a> = (PartyId, Terms<&'a TradeId>);

/// The parts of a settled ending.
#[inline(always)]
fn split(ending: &Ending, time: Timestamp) -> Option<(Own<&Reference>, Shared<'_>)> {
    let End::Settled { index, other_account } = ending.end else { return None };
    let Instruction {
        member,
        side,
        account,
        counterparty,
        asset,
        quantity,
        cash,
        ref trade,
        valid_until,
        hold,
    } = ending.instruction;
    let validity_ms = valid_until.0.wrapping_sub(time.0);
    let ((deliverer, from), (receiver, to)) =
        own_first(side, (member, account), (counterparty, other_account));
    let terms = Terms { receiver, from, to, asset, quantity, cash, trade };
    Some((Own { index, validity_ms, hold, reference: &ending.reference }, (deliverer, terms)))
}

fn join(side: Side, own: Own, (deliverer, terms): (PartyId, Terms), time: Timestamp) -> Ending {
    let Own { index, validity_ms, hold, reference } = own;
    let Terms { receiver, from, to, asset, quantity, cash, trade } = terms;
    let valid_until = Timestamp(time.0.wrapping_add(validity_ms));
    let ((member, account), (counterparty, other_account)) =
        own_first(side, (deliverer, from), (receiver, to));
    let instruction = Instruction {
        member,
        side,
        account,
        counterparty,
        asset,
        quantity,
        cash,
        trade,
        valid_until,
        hold,
    };
    Ending { instruction, reference, end: End::Settled { index, other_account } }
}

/// Turns the deliverer and the receiver into this side and the other, and back.
fn own_first<T>(side: Side, first: T, second: T) -> (T, T) {
    if side == Side::Deliver { (first, second) } else { (second, first) }
}

/// In pieces, which follow one another.
pub(super) fn pack(notices: &[Notice], time: Timestamp, team: Team<'_>) -> Vec<Vec<u8>> {
    let pieces = team.split(notices.len(), LEAST_PIECE);
    let deliveries = Deliveries::new(notices, time);
    team.map(pieces.clone(), |piece| piece.for_each(|notice| deliveries.note(notice)));
    team.map(pieces, |piece| {
        let endings: usize = notices[piece.clone()].iter().map(Notice::items).sum();
        notices[piece].iter().fold(
            Vec::with_capacity(USUAL_BYTES * endings),
            |mut bytes, notice| {
                let bare = Notice { endings: Vec::new(), events: notice.events.clone(), ..*notice };
                bytes = codec::encode_into(bytes, &(notice.endings.len(), bare));
                notice.endings.iter().for_each(|ending| deliveries.prefetch(ending));
                let packed = notice.endings.iter().map(|ending| deliveries.pack(ending));
                packed.fold(bytes, |bytes, packed| codec::encode_into(bytes, &packed))
            },
        )
    })
}

/// Where the deliverer's ending of each settled trade is, by the trade's index.
///
/// Two indexes can share a place. Then one of those trades is stored whole.
struct Deliveries<'a> {
    notices: &'a [Notice],
    time: Timestamp,
    places: Vec<AtomicU32>,
}

impl<'a> Deliveries<'a> {
    fn new(notices: &'a [Notice], time: Timestamp) -> Self {
        let endings: usize = notices.iter().map(|notice| notice.endings.len()).sum();
        let places = (0..(2 * endings).next_power_of_two()).map(|_| AtomicU32::new(u32::MAX));
        Self { notices, time, places: places.collect() }
    }

    fn place(&self, index: u32) -> &AtomicU32 {
        &self.places[index as usize & (self.places.len() - 1)]
    }

    fn note(&self, notice: usize) {
        let Notice { member, endings, .. } = &self.notices[notice];
        for (nth, Ending { instruction, end, .. }) in (0..Notice::MAX_ENDINGS).zip(endings) {
            if let End::Settled { index, .. } = *end
                && (instruction.side, instruction.member) == (Side::Deliver, *member)
            {
                self.place(index).store((notice * Notice::MAX_ENDINGS + nth) as u32, Relaxed);
            }
        }
    }

    fn get(&self, index: u32) -> Option<&Ending> {
        let place = self.place(index).load(Relaxed) as usize;
        self.notices.get(place / Notice::MAX_ENDINGS)?.endings.get(place % Notice::MAX_ENDINGS)
    }

    /// A receiver's ending is compared with one that lies anywhere in the block.
    fn prefetch(&self, ending: &Ending) {
        if let (Side::Receive, End::Settled { index, .. }) = (ending.instruction.side, ending.end) {
            self.get(index).inspect(|&delivery| prefetch_unaligned(delivery));
        }
    }

    #[inline]
    fn pack(&self, ending: &'a Ending) -> Packing<'a> {
        let packed = split(ending, self.time).and_then(|(own, shared)| {
            let delivery = self.get(own.index)?;
            if ending.instruction.side == Side::Deliver {
                return std::ptr::eq(delivery, ending).then_some(Packed::Delivered(own, shared.1));
            }
            let (other, its_shared) = split(delivery, self.time)?;
            (other.index == own.index && its_shared == shared).then_some(Packed::Received(own))
        });
        packed.unwrap_or(Packed::Whole(ending))
    }
}

pub(super) fn unpack(mut bytes: &[u8], time: Timestamp) -> Option<Vec<Notice>> {
    let mut packed = Vec::new();
    while !bytes.is_empty() {
        let (count, notice): (usize, Notice);
        ((count, notice), bytes) = postcard::take_from_bytes(bytes).ok()?;
        let mut endings = Vec::with_capacity(count.min(Notice::MAX_ENDINGS));
        for _ in 0..count {
            let (ending, rest) = postcard::take_from_bytes::<Packed>(bytes).ok()?;
            endings.push(ending);
            bytes = rest;
        }
        packed.push((notice, endings));
    }
    let mut deliveries = HashMap::default();
    for (notice, endings) in &packed {
        for ending in endings {
            if let Packed::Delivered(own, terms) = ending {
                deliveries.insert(own.index, (notice.member, terms));
            }
        }
    }
    let unpack_ending = |member, ending: &Packed| match *ending {
        Packed::Whole(ending) => Some(ending),
        Packed::Delivered(own, terms) => Some(join(Side::Deliver, own, (member, terms), time)),
        Packed::Received(own) => {
            let &(deliverer, &terms) = deliveries.get(&own.index)?;
            Some(join(Side::Receive, own, (deliverer, terms), time))
        }
    };
    let unpack_notice = |(notice, endings): &(Notice, Vec<Packed>)| {
        let mut notice = Notice { endings: Vec::with_capacity(endings.len()), ..notice.clone() };
        for ending in endings {
            notice.endings.push(unpack_ending(notice.member, ending)?);
        }
        Some(notice)
    };
    packed.iter().map(unpack_notice).collect()
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroUsize;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tallyrun_executor::{Engine, Executor};

    use super::*;

    const TIME: Timestamp = Timestamp(1_800_000_000_000);

    /// Of 2,000 settled trades. So many endings in a hundred are changed, mostly as no ledger would.
    fn notices(odd_percent: u32, dice: &mut ChaCha8Rng) -> Vec<Notice> {
        let empty = |member| Notice {
            member: PartyId(member),
            number: 7,
            endings: Vec::new(),
            events: Vec::new(),
        };
        let mut notices = Vec::from_iter((0..40).map(empty));
        for index in 0..2_000 {
            let [deliverer, receiver] = [(); 2].map(|()| PartyId(dice.random_range(0..40)));
            let [from, to] = [(); 2].map(|()| AccountId(dice.random_range(0..25_000_000)));
            let trade = format!("TRADE-{index:010}").parse().unwrap();
            let terms =
                Terms { receiver, from, to, asset: AssetId(9), quantity: 5, cash: 900, trade };
            for side in [Side::Deliver, Side::Receive] {
                let (validity_ms, reference) = (dice.random_range(0..9_000), Reference::default());
                let own = Own { index, validity_ms, hold: dice.random(), reference };
                let mut ending = join(side, own, (deliverer, terms), TIME);
                let notice = &mut notices[ending.instruction.member.0 as usize];
                match dice.random_ratio(odd_percent, 100).then(|| dice.random_range(0..6)) {
                    Some(0) => ending.end = End::Expired,
                    Some(1) => ending.end = End::Settled { index: index / 2, other_account: to },
                    Some(2) => {
                        ending.end = End::Settled { index: index + 8_192, other_account: from }
                    }
                    Some(3) => ending.instruction.member = PartyId(99),
                    Some(4) => ending.instruction.cash += 1,
                    Some(_) => ending.instruction.valid_until = Timestamp(dice.random()),
                    None => {}
                }
                notice.endings.push(ending);
            }
        }
        notices
    }

    #[test]
    fn any_notices_come_back_as_they_were_and_those_of_settled_trades_take_about_half() {
        let dice = &mut ChaCha8Rng::seed_from_u64(0);
        let executor = Executor::new(3).with_grain(NonZeroUsize::MIN);
        for odd_percent in [0, 5, 50, 100] {
            let notices = notices(odd_percent, dice);
            let bytes = pack(&notices, TIME, executor.team(3)).concat();
            assert!(odd_percent > 0 || 100 * bytes.len() <= 55 * codec::encoded_len(&notices));
            assert!(unpack(&bytes, TIME) == Some(notices));
        }
    }
}
