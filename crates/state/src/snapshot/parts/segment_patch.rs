//! The patch of a segment: the last value of each balance and standing that was written.
//!
//! An entry is the account's offset in two bytes, a code for the asset, and the amount. It costs the same
//! however much else the account holds.

use foldhash::{HashSet, HashSetExt};
use tallyrun_ledger::Standing;
use tallyrun_protocol::PartyId;

use crate::segment::{self, Segment};
use crate::shard::{Place, STANDING, Written};
use crate::varint::{put, take};

/// From what each block wrote in one shard. Each patch comes with the number of its segment.
pub(super) fn encode(blocks: &[&[Written]]) -> Vec<(u128, Vec<u8>)> {
    let mut done =
        HashSet::with_capacity(blocks.iter().map(|block| block.len()).sum::<usize>() / 2);
    let mut patches = Vec::<(u128, Vec<u8>)>::new();
    for &(balance, amount) in blocks.iter().copied().flatten().rev() {
        if done.insert(balance) {
            let Place { segment: nth, offset, .. } = Place::of(balance.account());
            if nth >= patches.len() {
                patches.resize(nth + 1, Default::default());
            }
            let (number, patch) = &mut patches[nth];
            *number = u128::from(balance.account()) / segment::ACCOUNTS as u128;
            patch.extend(offset.to_le_bytes());
            // So a standing, and what is held, take no more bytes than a plain asset.
            put(patch, balance.asset().rotate_left(1).wrapping_add(1).into());
            put(patch, amount);
        }
    }
    patches.retain(|(_, patch)| !patch.is_empty());
    patches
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
            let standing = Standing { member: PartyId(amount >> 1), frozen: amount & 1 == 1 };
            segment.set_standing(offset, standing);
        } else {
            segment.set_balance(offset, asset, amount);
        }
    }
    patch.is_empty().then_some(())
}
