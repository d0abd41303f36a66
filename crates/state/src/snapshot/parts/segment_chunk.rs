//! The chunk that holds a segment of accounts, and how it is checked before it has all arrived.
//!
//! A segment is usually about 200 KB, but nothing limits how many assets its accounts hold. Whoever
//! fetches one cannot just wait for its end, since a liar's has none. So a long chunk begins with the
//! digests of the segment's leaves. Those prove themselves against the segment's root, and then prove
//! the accounts, four at a time, as they arrive.

use tallyrun_protocol::record::{self, PER_LEAF, Record};
use tallyrun_protocol::{Account, Digest, Holding};

use super::MAX_PLAIN_CHUNK_BYTES;
use crate::{hashing, segment};

/// The first byte says what follows: the accounts alone, or the leaves' digests and the accounts.
const PLAIN: u8 = 0;
const WITH_LEAVES: u8 = 1;

/// From the canonical bytes of `len` accounts, one after another.
pub(super) fn encode(accounts: &[u8], len: usize) -> Vec<u8> {
    if accounts.len() < MAX_PLAIN_CHUNK_BYTES {
        return [&[PLAIN], accounts].concat();
    }
    let (mut chunk, mut rest, mut records) = (vec![WITH_LEAVES], accounts, Vec::new());
    for nth in 1..=len {
        let account: Account;
        (account, rest) = postcard::take_from_bytes(rest).expect("they were just encoded");
        records.push(Record::of(&account).expect("the ledger holds this account"));
        if nth == len || records.len() == PER_LEAF {
            chunk.extend(leaf(&std::mem::take(&mut records)).0);
        }
    }
    chunk.extend(accounts);
    chunk
}

/// The accounts' bytes, unless what comes before them is false.
pub(super) fn accounts(chunk: &[u8], len: usize, root: Digest) -> Option<&[u8]> {
    match chunk.split_first()? {
        (&PLAIN, accounts) if accounts.len() < MAX_PLAIN_CHUNK_BYTES => Some(accounts),
        (&WITH_LEAVES, rest) => {
            let (leaves, accounts) = rest.split_at_checked(leaves_bytes(len))?;
            (root_of(leaves) == root).then_some(accounts)
        }
        _ => None,
    }
}

/// How far a chunk that is still arriving has been checked.
#[derive(Default)]
pub struct Vetting {
    /// How many accounts have been read, and how many bytes they took.
    accounts: usize,
    bytes: usize,
    /// Of the accounts in the leaf that is not yet complete.
    records: Vec<Record>,
}

impl Vetting {
    /// Whether `start` can be the beginning of the true chunk. All of it is then proven, except for
    /// the length of a plain chunk, or four accounts that hold at most `assets` assets each.
    pub(super) fn advance(
        &mut self,
        start: &[u8],
        len: usize,
        root: Digest,
        assets: usize,
    ) -> bool {
        if start.len() <= MAX_PLAIN_CHUNK_BYTES {
            return true;
        }
        let Some(all) = accounts(start, len, root).filter(|_| start[0] == WITH_LEAVES) else {
            return false;
        };
        let leaves: &[[u8; 32]] = start[1..][..leaves_bytes(len)].as_chunks().0;
        // An asset's id takes at most five bytes, and an amount ten. Each asset can also be on hold.
        let max_account_bytes = 2 * size_of::<Account>() + 2 * assets * size_of::<Holding>();
        while self.accounts < len {
            let unread = &all[self.bytes..];
            let next = &unread[..unread.len().min(max_account_bytes)];
            let Ok((account, rest)) = postcard::take_from_bytes::<Account>(next) else {
                return unread.len() < max_account_bytes;
            };
            let Some(record) = Record::of(&account) else { return false };
            self.records.push(record);
            self.bytes += next.len() - rest.len();
            self.accounts += 1;
            if (self.accounts == len || self.records.len() == PER_LEAF)
                && leaf(&std::mem::take(&mut self.records)).0
                    != leaves[(self.accounts - 1) / PER_LEAF]
            {
                return false;
            }
        }
        self.bytes == all.len()
    }
}

fn leaves_bytes(len: usize) -> usize {
    32 * len.div_ceil(PER_LEAF)
}

fn leaf(records: &[Record]) -> Digest {
    let mut bytes = [[0; 64]; PER_LEAF];
    bytes.iter_mut().zip(records).for_each(|(bytes, record)| *bytes = record.0);
    record::hash(bytes.as_flattened())
}

fn root_of(leaves: &[u8]) -> Digest {
    let leaves = Vec::from_iter(leaves.as_chunks().0.iter().copied().map(Digest));
    (0..segment::HEIGHT).fold(leaves, |level, _| hashing::parents(&level))[0]
}
