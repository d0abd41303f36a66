//! The patch of a segment: the last value of each balance and standing that was written.
//!
//! An entry is the account's offset in two bytes, a code for the asset, and the amount. It costs the same
//! however much else the account holds.

use foldhash::{HashSet, HashSetExt};

use crate::segment::{self, Segment};
use crate::shard::{Place, STANDING, Written};
use crate::varint::{put, take};

/// From what each block wrote in one shard. Each patch comes with the number of its segment.
pub(super) fn encode(blocks: &[&[Written]]) -> Vec<(u128, Vec<u8>)> {
    // One segment at a time, so that the set of what is done stays in the cache.
    let mut segments = Vec::<Vec<Written>>::new();
    for &written @ (balance, _) in blocks.iter().copied().flatten() {
        let nth = Place::of(balance.account()).segment;
        if nth >= segments.len() {
            segments.resize(nth + 1, Vec::new());
        }
        segments[nth].push(written);
    }
    Vec::from_iter(segments.iter().filter_map(|written| {
        let (balance, _) = written.first()?;
        Some((u128::from(balance.account()) / segment::ACCOUNTS as u128, encode_one(written)))
    }))
}

fn encode_one(written: &[Written]) -> Vec<u8> {
    // Half of what is written is cash, which needs no hashing.
    let (mut cash_done, mut done) =
        ([false; segment::ACCOUNTS], HashSet::with_capacity(written.len() / 2));
    let mut patch = Vec::with_capacity(8 * written.len());
    for &(balance, amount) in written.iter().rev() {
        let offset = Place::of(balance.account()).offset;
        let is_last = match balance.asset() {
            segment::CASH => !std::mem::replace(&mut cash_done[usize::from(offset)], true),
            _ => done.insert(balance),
        };
        if is_last {
            patch.extend(offset.to_le_bytes());
            // So a standing, and what is held, take no more bytes than a plain asset.
            put(&mut patch, balance.asset().rotate_left(1).wrapping_add(1).into());
            put(&mut patch, amount);
        }
    }
    patch
}

/// Accounts from `len` on were opened and taken back, and are passed over.
pub(super) fn apply(mut patch: &[u8], segment: &mut Segment, len: usize) -> Option<()> {
    while let Some((&offset, rest)) = patch.split_first_chunk() {
        patch = rest;
        let offset = u16::from_le_bytes(offset);
        let asset = u32::try_from(take(&mut patch)?).ok()?.wrapping_sub(1).rotate_right(1);
        let amount = take(&mut patch)?;
        if usize::from(offset) >= len {
            continue;
        }
        if asset == STANDING {
            segment.set_standing(offset, crate::shard::unpack(amount));
        } else {
            segment.set_balance(offset, asset, amount);
        }
    }
    patch.is_empty().then_some(())
}
