//! Records to the canonical bytes of accounts and back.
//!
//! Going through an [`Account`] takes several times as long, so only one that has something on hold does.

use tallyrun_ledger::{MAX_IDS, Standing};
use tallyrun_protocol::record::{
    self, CASH_AT, COUNT_AT, HELD, INLINE, MANY, Record, SECURITIES_AT, Slot, amount_in, asset_in,
};
use tallyrun_protocol::{Account, PartyId, codec};

use super::{ACCOUNTS, CASH, Image, Segment, cash_in, standing_in};
use crate::memory::prefetch;
use crate::portfolio::Portfolio;
use crate::varint::{put_at, take};

/// How many accounts ahead a portfolio is asked for.
const AHEAD: usize = 16;
/// The most bytes of an account without its securities, and of each of those.
const MAX_BARE_BYTES: usize = 40;
const MAX_SLOT_BYTES: usize = 15;

impl Segment {
    /// The first `len` accounts. If it is preserving they are as they were when that started, and it stops.
    pub(crate) fn encode(&mut self, len: usize) -> Vec<u8> {
        let images = self.preserved.take().map(|preserved| preserved.images).unwrap_or_default();
        let mut preserved = Vec::from_iter(images.iter().map(|(offset, image)| (*offset, image)));
        preserved.sort_unstable_by_key(|&(offset, _)| std::cmp::Reverse(offset));
        let (mut out, mut spare) = (vec![0; 16 * len], Vec::new());
        let mut end = 0;
        for offset in 0..len as u16 {
            let later = |steps| ((usize::from(offset) + steps * AHEAD) % ACCOUNTS) as u16;
            prefetch(self.record(later(3)));
            self.portfolio(later(1)).inspect(|portfolio| portfolio.prefetch_top());
            end = match preserved.pop_if(|(changed, _)| *changed == offset) {
                Some((_, old)) => encode(&old.record, old.portfolio.as_deref(), &mut out, end),
                None => {
                    let slots = self.portfolio(offset).map(|all| all.sorted(&mut spare));
                    encode(self.record(offset), slots, &mut out, end)
                }
            };
        }
        out.truncate(end);
        out
    }

    /// Fills an empty segment, and returns how many accounts there were, which must be `most` at most.
    pub(crate) fn decode(&mut self, mut bytes: &[u8], most: usize) -> Option<usize> {
        let mut slots = Vec::new();
        for offset in 0..most as u16 {
            let start = bytes;
            if start.is_empty() {
                return Some(offset.into());
            }
            match take_plain(&mut bytes, &mut slots) {
                Some((standing, cash)) => self.fill(offset, standing, cash, &slots),
                None => {
                    let (account, len) = codec::decode_start::<Account>(start).ok()?;
                    Record::of(&account).filter(|_| account.member.0 < MAX_IDS)?;
                    self.insert(offset, &account);
                    bytes = &start[len..];
                }
            }
        }
        bytes.is_empty().then_some(most)
    }

    /// Fills a record that was empty. The slots must be by rising asset, and none empty.
    #[inline]
    pub(crate) fn fill(&mut self, offset: u16, standing: Standing, cash: u64, slots: &[Slot]) {
        self.set_standing(offset, standing);
        let record = self.record_mut(offset);
        record[CASH_AT..SECURITIES_AT].copy_from_slice(&cash.to_le_bytes());
        if slots.len() <= INLINE {
            record[COUNT_AT] = slots.len() as u8;
            let places = record[SECURITIES_AT..].as_chunks_mut().0;
            places.iter_mut().zip(slots).for_each(|(place, slot)| *place = *slot);
        } else {
            record[COUNT_AT] = MANY;
            self.portfolios.insert(offset, Portfolio::new(slots.to_vec()));
        }
    }
}

/// Writes from `at` on, and returns where it has ended. It lengthens `out` as needed, and may spoil the rest.
#[inline(always)]
fn encode(
    record: &[u8; 64],
    portfolio: Option<&[Slot]>,
    out: &mut Vec<u8>,
    mut at: usize,
) -> usize {
    let inline = || &record[SECURITIES_AT..].as_chunks().0[..record[COUNT_AT].into()];
    let slots = portfolio.unwrap_or_else(inline);
    if slots.last().is_some_and(|last| asset_in(last) >= HELD) {
        let image = Image { record: *record, portfolio: portfolio.map(Box::from) };
        let bytes = codec::encode(&image.account());
        with_room(out, at + bytes.len())[at..][..bytes.len()].copy_from_slice(&bytes);
        return at + bytes.len();
    }
    let out = with_room(out, at + MAX_BARE_BYTES + MAX_SLOT_BYTES * slots.len());
    let (standing, cash) = (standing_in(record), cash_in(record));
    put_at(out, &mut at, standing.member.0);
    put_at(out, &mut at, standing.flags().into());
    put_at(out, &mut at, slots.len() as u64 + u64::from(cash > 0));
    if cash > 0 {
        put_at(out, &mut at, CASH.into());
        put_at(out, &mut at, cash);
    }
    for slot in slots {
        put_at(out, &mut at, asset_in(slot).into());
        put_at(out, &mut at, amount_in(slot));
    }
    put_at(out, &mut at, 0);
    at
}

#[inline(always)]
fn with_room(out: &mut Vec<u8>, len: usize) -> &mut [u8] {
    if out.len() < len {
        out.resize(len + len / 4, 0);
    }
    out
}

/// An account with nothing on hold, and its cash. Its securities go into `slots`.
#[inline]
fn take_plain(bytes: &mut &[u8], slots: &mut Vec<Slot>) -> Option<(Standing, u64)> {
    let member = PartyId(take(bytes).filter(|&member| member < MAX_IDS)?);
    let flags = take(bytes).filter(|&flags| flags <= record::flags(true, true).into())?;
    let (mut cash, mut least) = (0, 0);
    slots.clear();
    for _ in 0..take(bytes)? {
        let asset = take(bytes).filter(|asset| (least..HELD.into()).contains(asset))?;
        let amount = take(bytes).filter(|&amount| amount > 0)?;
        least = asset + 1;
        match asset as u32 {
            CASH => cash = amount,
            asset => slots.push(record::slot(asset, amount)),
        }
    }
    (take(bytes)? == 0).then_some((Standing::with_flags(member, flags as u8), cash))
}
