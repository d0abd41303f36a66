//! The accounts, with a chunk for each segment.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use serde::{Deserialize, Serialize};
use tallyrun_ledger::Registry;
use tallyrun_protocol::{Digest, merkle};

use super::{Chunks, PartReader, Patches, Vetting, segment_chunk, segment_patch};
use crate::State;
use crate::accounts::{Accounts, accounts_in, segments_for, top_tree};
use crate::change_log::ChangeLog;
use crate::instructions::Instructions;
use crate::memory::Arena;
use crate::segment::Segment;
use crate::shard::SHARDS;

/// Execution has the accounts to itself for a whole block, so under load a snapshot gets a turn only between
/// two blocks. It then encodes segments until it has this many bytes, which takes some 3 ms.
const BYTES_PER_TURN: usize = 3 << 20;
/// That would crawl while execution never rests. So a turn goes on for this part of the wait for it, up to a size.
const WAIT_PARTS: u32 = 8;
const MAX_BYTES_PER_TURN: usize = 48 << 20;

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
        is_whole.then(|| self.top_tree().root())
    }

    pub(crate) fn top_tree(&self) -> merkle::Tree {
        top_tree(self.segments.clone())
    }
}

/// Nothing while an earlier snapshot shares the accounts.
pub(super) fn chunks(state: &mut State) -> Option<Chunks> {
    Arc::get_mut(&mut state.accounts)?.get_mut().set_preserving(true);
    let count = state.summary.accounts;
    let mut writer = Writer { accounts: state.accounts.clone(), count, copied: VecDeque::new() };
    Some(Box::new((0..segments_for(count)).map(move |segment| writer.encode(segment))))
}

pub(super) fn patches(log: &ChangeLog) -> Patches {
    let blocks = Vec::from_iter(log.blocks.iter().map(|block| block.accounts.clone()));
    Box::new((0..SHARDS).flat_map(move |shard| {
        segment_patch::encode(&Vec::from_iter(blocks.iter().map(|block| &block[shard][..])))
    }))
}

/// While it exists, the accounts preserve what it has yet to copy.
struct Writer {
    accounts: Arc<RwLock<Accounts>>,
    count: u64,
    /// The accounts of the next segments.
    copied: VecDeque<Vec<u8>>,
}

impl Writer {
    /// The segments must be asked for in order.
    fn encode(&mut self, segment: usize) -> Vec<u8> {
        if self.copied.is_empty() {
            self.copy_from(segment);
        }
        let bytes = self.copied.pop_front().expect("it has just been copied");
        segment_chunk::encode(&bytes, accounts_in(segment, self.count))
    }

    #[expect(clippy::disallowed_methods, reason = "the length of a turn changes no byte")]
    fn copy_from(&mut self, first: usize) {
        let asked = Instant::now();
        let mut accounts = self.accounts.write();
        let end = Instant::now() + asked.elapsed() / WAIT_PARTS;
        let mut copied_bytes = 0;
        for segment in first..segments_for(self.count) {
            let bytes = accounts.segment_mut(segment).encode(accounts_in(segment, self.count));
            copied_bytes += bytes.len();
            self.copied.push_back(bytes);
            let most = if Instant::now() < end { MAX_BYTES_PER_TURN } else { BYTES_PER_TURN };
            if copied_bytes >= most {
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

pub(crate) struct Reader {
    digests: Digests,
    /// How many assets there are, which bounds the size of an account.
    assets: usize,
    arena: Arena,
    segments: Vec<OnceLock<Segment>>,
    /// Segments that were filled and not kept. The arena takes nothing back, so they are reused.
    spare: Mutex<Vec<Segment>>,
}

impl Reader {
    pub(crate) fn new(digests: &Digests, assets: usize) -> Self {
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

    fn empty_segment(&self) -> Segment {
        let spare = self.spare.lock().pop();
        spare.unwrap_or_else(|| Segment::new(&self.arena))
    }

    fn give_back(&self, mut segment: Segment) {
        segment.clear();
        self.spare.lock().push(segment);
    }

    /// Nothing, unless the chunk has exactly the segment's number of accounts.
    fn read(&self, segment: &mut Segment, nth: usize, chunk: &[u8]) -> Option<()> {
        let len = accounts_in(nth, self.digests.count);
        (segment.decode(self.contents(nth, chunk)?, len)? == len).then_some(())
    }

    fn read_patched(
        &self,
        segment: &mut Segment,
        nth: usize,
        (contents, patches): (&[u8], &[Vec<u8>]),
    ) -> Option<()> {
        let len = accounts_in(nth, self.digests.count);
        segment.decode(contents, len)?;
        patches.iter().try_for_each(|patch| segment_patch::apply(patch, segment, len))
    }

    /// The segment that `fill` makes, if that is the true one.
    fn checked(
        &self,
        nth: usize,
        fill: impl FnOnce(&mut Segment) -> Option<()>,
    ) -> Option<Segment> {
        let mut segment = self.empty_segment();
        if fill(&mut segment).is_some() {
            segment.hash_all(accounts_in(nth, self.digests.count));
            if segment.root() == self.digests.segments[nth] {
                return Some(segment);
            }
        }
        self.give_back(segment);
        None
    }

    /// Shows the chunk's segment to `look` if it is the true one, and keeps nothing.
    pub(crate) fn inspect<T>(
        &self,
        nth: usize,
        chunk: &[u8],
        look: impl FnOnce(&Segment) -> T,
    ) -> Option<T> {
        let segment = self.checked(nth, |segment| self.read(segment, nth, chunk))?;
        let seen = look(&segment);
        self.give_back(segment);
        Some(seen)
    }

    fn add_if_true(&self, nth: usize, fill: impl FnOnce(&mut Segment) -> Option<()>) -> bool {
        let Some(segment) = self.checked(nth, fill) else { return false };
        self.segments[nth].set(segment).unwrap_or_else(|repeated| self.give_back(repeated));
        true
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

    fn check(&self, nth: usize, bytes: &[u8]) -> bool {
        self.inspect(nth, bytes, |_| ()).is_some()
    }

    fn add(&self, nth: usize, bytes: &[u8]) -> bool {
        self.add_if_true(nth, |segment| self.read(segment, nth, bytes))
    }

    fn keys(&self) -> Vec<u128> {
        (0..self.segments.len() as u128).collect()
    }

    fn contents<'a>(&self, nth: usize, chunk: &'a [u8]) -> Option<&'a [u8]> {
        let len = accounts_in(nth, self.digests.count);
        segment_chunk::accounts(chunk, len, self.digests.segments[nth])
    }

    fn patched(&self, nth: usize, contents: &[u8], patches: &[Vec<u8>]) -> Option<Vec<u8>> {
        let (mut segment, len) = (self.empty_segment(), accounts_in(nth, self.digests.count));
        let read = self.read_patched(&mut segment, nth, (contents, patches));
        let chunk = read.map(|()| segment_chunk::encode(&segment.encode(len), len));
        self.give_back(segment);
        chunk
    }

    fn add_patched(&self, nth: usize, contents: &[u8], patches: &[Vec<u8>]) -> bool {
        self.add_if_true(nth, |segment| self.read_patched(segment, nth, (contents, patches)))
    }
}
