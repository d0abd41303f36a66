//! How an account is hashed. Validators keep accounts in this very form, and hash them in place.
//!
//! A record has 64 bytes, with integers little-endian:
//!
//! | Bytes  | Up to four securities             | More than four      |
//! |--------|-----------------------------------|---------------------|
//! | 0..4   | the member                        | the same            |
//! | 4      | 1 if frozen, 2 if consent needed  | the same            |
//! | 5      | how many securities               | 255                 |
//! | 8..16  | cash                              | the same            |
//! | 16..64 | a 12-byte slot for each, in order | their digest, first |
//!
//! The cash and the securities are what the account can spend. What it has on hold of an asset, be it
//! cash, counts as one more security, whose id is the asset's plus [`HELD`].
//!
//! All other bytes are zero. A leaf of the accounts' tree is the plain BLAKE3 hash of four
//! consecutive records, in which an account that does not exist is all zeros.

use crate::{Account, AssetId, Digest, Holding, codec::byte_array};

pub const PER_LEAF: usize = 4;
/// The most securities that a record holds itself.
pub const INLINE: usize = 4;
/// Stands for the number of securities when there are more.
pub const MANY: u8 = u8::MAX;
/// The most securities that are hashed in one piece.
pub const PAGE: usize = 20;
/// How many ways more than that are split.
pub const BRANCHES: usize = 8;

/// Marks a slot as what is held of an asset.
pub const HELD: u32 = 1 << 31;

pub const FLAGS_AT: usize = 4;
pub const COUNT_AT: usize = 5;
pub const CASH_AT: usize = 8;
pub const SECURITIES_AT: usize = 16;

pub const FROZEN: u8 = 1;
pub const NEEDS_CONSENT: u8 = 2;

#[inline]
pub fn flags(frozen: bool, needs_consent: bool) -> u8 {
    u8::from(frozen) * FROZEN + u8::from(needs_consent) * NEEDS_CONSENT
}

byte_array!(Record, 64);

impl Record {
    /// Nothing, if no ledger could hold this account.
    pub fn of(account: &Account) -> Option<Self> {
        let is_sound = |list: &[Holding]| {
            list.is_sorted_by(|a, b| a.asset < b.asset)
                && list.iter().all(|it| it.amount > 0 && it.asset.0 < HELD.into())
        };
        let Account { holdings, held, .. } = account;
        if !is_sound(holdings)
            || !is_sound(held)
            || held.iter().any(|it| it.amount > account.balance(it.asset))
        {
            return None;
        }
        let securities = holdings.iter().filter(|it| it.asset != AssetId::CASH);
        let available =
            securities.map(|it| slot(it.asset.0 as u32, it.amount - account.on_hold(it.asset)));
        let on_hold = held.iter().map(|it| slot(it.asset.0 as u32 | HELD, it.amount));
        let slots = Vec::from_iter(available.filter(|it| amount_in(it) > 0).chain(on_hold));

        let mut bytes = [0; 64];
        bytes[..FLAGS_AT].copy_from_slice(&u32::try_from(account.member.0).ok()?.to_le_bytes());
        bytes[FLAGS_AT] = flags(account.frozen, account.needs_consent);
        bytes[CASH_AT..SECURITIES_AT]
            .copy_from_slice(&account.available(AssetId::CASH).to_le_bytes());
        if slots.len() <= INLINE {
            bytes[COUNT_AT] = slots.len() as u8;
            bytes[SECURITIES_AT..][..size_of_val(&slots[..])].copy_from_slice(slots.as_flattened());
        } else {
            bytes[COUNT_AT] = MANY;
            bytes[SECURITIES_AT..][..32].copy_from_slice(&securities_digest(&slots, 0).0);
        }
        Some(Self(bytes))
    }
}

/// A security's id in four bytes, then the amount held in eight.
pub type Slot = [u8; 12];

#[inline]
pub fn slot(asset: u32, amount: u64) -> Slot {
    let mut slot = [0; 12];
    slot[..4].copy_from_slice(&asset.to_le_bytes());
    slot[4..].copy_from_slice(&amount.to_le_bytes());
    slot
}

#[inline]
pub fn asset_in(&[a, b, c, d, ..]: &Slot) -> u32 {
    u32::from_le_bytes([a, b, c, d])
}

#[inline]
pub fn amount_in(&[_, _, _, _, amount @ ..]: &Slot) -> u64 {
    u64::from_le_bytes(amount)
}

/// Which way a security goes at this depth: its id's octal digits, the lowest first.
#[inline]
pub fn branch_of(asset: u32, depth: u32) -> usize {
    (asset >> (depth * BRANCHES.ilog2())) as usize % BRANCHES
}

pub fn hash(bytes: &[u8]) -> Digest {
    Digest(blake3::hash(bytes).into())
}

/// A page of slots, filled up with zeros to the size of a leaf so that both can be hashed in batches.
#[inline]
pub fn padded(page: &[Slot]) -> [u8; 256] {
    let mut bytes = [0; _];
    bytes[..size_of_val(page)].copy_from_slice(page.as_flattened());
    bytes
}

/// The hash of a page, or of the digests of the branches, so that one change to a large account
/// rehashes little of it. A page ends in 16 zeros or more, which no digest can be made to.
fn securities_digest(slots: &[Slot], depth: u32) -> Digest {
    if slots.len() <= PAGE {
        return hash(&padded(slots));
    }
    let mut branches: [Vec<Slot>; BRANCHES] = Default::default();
    for slot in slots {
        branches[branch_of(asset_in(slot), depth)].push(*slot);
    }
    hash(branches.map(|branch| securities_digest(&branch, depth + 1).0).as_flattened())
}
