//! The accounts, with a chunk for each segment.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use serde::{Deserialize, Serialize};
use tallyrun_ledger::{MAX_IDS, Registry};
use tallyrun_protocol::{Account, Digest, codec};

use super::{Chunks, PartReader, Vetting, segment_chunk};
use crate::State;
use crate::accounts::{Accounts, accounts_in, segments_for, top_tree};
use crate::instructions::Instructions;
use crate::memory::Arena;
use crate::segment::{Image, Segment};

/// Execution has the accounts to itself for a whole block, so under load a snapshot gets a turn only between
/// two blocks. It then copies segments until it has this many accounts and securities in portfolios, which
/// takes some 10 ms, and encodes them while the next block runs.
const COPIES_PER_TURN: usize = 1 << 19;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Digests {
    pub count: u64,
    segments: Vec<Digest>,
}

impl Digests {
    pub(crate) fn of(state: &State) -> Self {
        Self { count: state.summary.accounts, segments: state.accounts.read().segment_roots() }
    }

    /// The count fixes the tree's depth, so that inner nodes cannot pass for segments. A list of
    /// another length has no root.
    pub(crate) fn root(&self) -> Option<Digest> {
        let is_whole = self.segments.len() == segments_for(self.count);
        is_whole.then(|| top_tree(self.segments.clone()).root())
    }
}

/// Nothing while an earlier snapshot shares the accounts.
pub(super) fn chunks(state: &mut State) -> Option<Chunks> {
    Arc::get_mut(&mut state.accounts)?.get_mut().set_preserving(true);
    let count = state.summary.accounts;
    let mut writer = Writer { accounts: state.accounts.clone(), count, copied: VecDeque::new() };
    Some(Box::new((0..segments_for(count)).map(move |segment| writer.encode(segment))))
}

/// While it exists, the accounts preserve what it has yet to copy.
struct Writer {
    accounts: Arc<RwLock<Accounts>>,
    count: u64,
    /// The next segments to be encoded.
    copied: VecDeque<Vec<Image>>,
}

impl Writer {
    /// The segments must be asked for in order.
    fn encode(&mut self, segment: usize) -> Vec<u8> {
        if self.copied.is_empty() {
            self.copy_from(segment);
        }
        let images = self.copied.pop_front().expect("it has just been copied");
        let bytes = images.iter().fold(Vec::with_capacity(16 * images.len()), |bytes, image| {
            codec::encode_into(bytes, &image.account())
        });
        segment_chunk::encode(&bytes, images.len())
    }

    fn copy_from(&mut self, first: usize) {
        let mut accounts = self.accounts.write();
        let mut copies = 0;
        for segment in first..segments_for(self.count) {
            let len = accounts_in(segment, self.count);
            let images = accounts.segment_mut(segment).take_preserved(len);
            copies += len + images.iter().map(Image::portfolio_len).sum::<usize>();
            self.copied.push_back(images);
            if copies >= COPIES_PER_TURN {
                break;
            }
        }
        RwLockWriteGuard::unlock_fair(accounts);
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.accounts.write().set_preserving(false);
    }
}

pub(super) struct Reader {
    digests: Digests,
    /// How many assets there are, which bounds the size of an account.
    assets: usize,
    arena: Arena,
    segments: Vec<OnceLock<Segment>>,
    /// Segments that bad chunks were read into. The arena takes nothing back, so they are reused.
    spare: Mutex<Vec<Segment>>,
}

impl Reader {
    pub(super) fn new(digests: &Digests, assets: usize) -> Self {
        Self {
            digests: digests.clone(),
            assets,
            arena: Arena::default(),
            segments: digests.segments.iter().map(|_| OnceLock::new()).collect(),
            spare: Mutex::default(),
        }
    }

    pub(super) fn finish(self, instructions: Instructions, registry: Registry) -> Accounts {
        let segments = self.segments.into_iter().filter_map(OnceLock::into_inner).collect();
        Accounts::new(self.digests.count, segments, instructions, registry, self.arena)
    }
}

impl PartReader for Reader {
    fn chunk_count(&self) -> usize {
        self.segments.len()
    }

    fn has(&self, nth: usize) -> bool {
        self.segments[nth].get().is_some()
    }

    fn vet(&self, nth: usize, vetting: &mut Vetting, start: &[u8]) -> bool {
        let len = accounts_in(nth, self.digests.count);
        vetting.advance(start, len, self.digests.segments[nth], self.assets)
    }

    fn add(&self, nth: usize, bytes: &[u8]) -> bool {
        let mut segment = self.spare.lock().pop().unwrap_or_else(|| Segment::new(&self.arena));
        let len = accounts_in(nth, self.digests.count);
        let root = self.digests.segments[nth];
        let accounts = segment_chunk::accounts(bytes, len, root);
        let is_true =
            accounts.and_then(|bytes| read_segment(&mut segment, len, bytes)) == Some(root);
        let unused = if is_true { self.segments[nth].set(segment).err() } else { Some(segment) };
        if let Some(mut segment) = unused {
            segment.clear();
            self.spare.lock().push(segment);
        }
        is_true
    }
}

/// Returns the segment's root, if the bytes are exactly `len` accounts.
fn read_segment(segment: &mut Segment, len: usize, mut bytes: &[u8]) -> Option<Digest> {
    for offset in 0..len as u16 {
        let account: Account;
        (account, bytes) = postcard::take_from_bytes(bytes).ok()?;
        if account.member.0 >= MAX_IDS
            || account.holdings.iter().any(|held| held.asset.0 >= MAX_IDS)
        {
            return None;
        }
        segment.insert(offset, &account);
    }
    segment.hash_all(len);
    bytes.is_empty().then(|| segment.root())
}
