//! The ids of the envelopes that have committed and could still come again.
//!
//! They are logged in the order of commit, in pages. Only the last page changes, so only it is
//! hashed again, and the oldest goes once all of it has expired by block time.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::RandomState;
use hashbrown::HashTable;
use tallyrun_protocol::{Digest, Timestamp};

/// This gives the state's root its shape, so changing it makes a new version of the protocol.
pub(crate) const PAGE_LEN: usize = 1024;

/// An id, and then its expiry in little-endian.
type Line = [u8; 40];

#[derive(Clone)]
pub(crate) struct Page {
    lines: Vec<Line>,
    last_expiry: Timestamp,
}

impl Page {
    /// Only a page that has a certified digest should be used.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        let lines = bytes.as_chunks().0.to_vec();
        Self { last_expiry: lines.iter().map(expiry_in).max().unwrap_or_default(), lines }
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        self.lines.as_flattened()
    }
}

pub(crate) fn page_digest(bytes: &[u8]) -> Digest {
    Digest(blake3::hash(bytes).into())
}

pub(crate) fn digest_of(pages: &[Digest]) -> Digest {
    Digest::of_bytes("seen", pages.iter().map(|digest| digest.0).collect::<Vec<_>>().as_flattened())
}

#[derive(Default)]
pub(crate) struct Seen {
    /// All full but the last. A snapshot shares them.
    pages: VecDeque<Arc<Page>>,
    /// Of the first pages: of all, after a rehash.
    digests: Vec<Digest>,
    /// The number, modulo 2^32, of the first page's first line.
    first_line: u32,
    /// Lines by their id, in a table for each second of expiry. That keeps each table small, and
    /// lets it go all at once. An id covers its expiry, so it has only one table to be in.
    index: BTreeMap<u64, HashTable<Pointer>>,
    /// Secret, because senders choose their ids. It affects speed alone.
    hasher: RandomState,
}

/// What a block made [`Seen`] forget, and how many lines were left before it added its own.
///
/// The block that replaces an undone one may have an earlier time, at which the forgotten envelopes
/// are live again. They would settle a second time if they were not brought back.
pub(crate) struct Undo {
    pages: Vec<(Arc<Page>, Digest)>,
    index: BTreeMap<u64, HashTable<Pointer>>,
    logged: usize,
}

#[derive(Clone, Copy)]
struct Pointer {
    hash: u32,
    line: u32,
}

impl Pointer {
    fn table_hash(&self) -> u64 {
        u64::from(self.hash) << 32 | u64::from(self.hash)
    }
}

fn line_of(id: Digest, expiry: Timestamp) -> Line {
    let mut line = [0; 40];
    line[..32].copy_from_slice(&id.0);
    line[32..].copy_from_slice(&expiry.0.to_le_bytes());
    line
}

fn line_at<'a>(pages: &'a VecDeque<Arc<Page>>, first_line: u32, to: &Pointer) -> Option<&'a Line> {
    let at = to.line.wrapping_sub(first_line) as usize;
    pages.get(at / PAGE_LEN)?.lines.get(at % PAGE_LEN)
}

impl Seen {
    pub(crate) fn from_pages(pages: impl IntoIterator<Item = Page>, time: Timestamp) -> Self {
        let mut seen = Self::default();
        for page in pages {
            for line in &page.lines {
                seen.insert_line(*line);
            }
        }
        seen.forget_before(time);
        seen
    }

    /// Returns whether the id is new. Its expiry must not have passed.
    pub(crate) fn insert(&mut self, id: Digest, expiry: Timestamp) -> bool {
        self.insert_line(line_of(id, expiry))
    }

    pub(crate) fn contains(&self, id: Digest, expiry: Timestamp) -> bool {
        let line = line_of(id, expiry);
        let (hash, table) =
            (self.pointer_to(&line, 0).table_hash(), self.index.get(&second_of(expiry)));
        let is_same = |other: &Pointer| line_at(&self.pages, self.first_line, other) == Some(&line);
        table.is_some_and(|table| table.find(hash, is_same).is_some())
    }

    fn logged(&self) -> usize {
        self.pages.back().map_or(0, |last| (self.pages.len() - 1) * PAGE_LEN + last.lines.len())
    }

    fn pointer_to(&self, line: &Line, position: usize) -> Pointer {
        Pointer {
            hash: self.hasher.hash_one(line) as u32,
            line: self.first_line.wrapping_add(position as u32),
        }
    }

    fn insert_line(&mut self, line: Line) -> bool {
        let (expiry, logged) = (expiry_in(&line), self.logged());
        let pointer = self.pointer_to(&line, logged);
        let is_same = |other: &Pointer| {
            other.hash == pointer.hash
                && line_at(&self.pages, self.first_line, other) == Some(&line)
        };
        let table = self.index.entry(second_of(expiry)).or_default();
        if table.find(pointer.table_hash(), is_same).is_some() {
            return false;
        }
        table.insert_unique(pointer.table_hash(), pointer, Pointer::table_hash);

        if logged.is_multiple_of(PAGE_LEN) {
            self.pages.push_back(Arc::new(Page {
                lines: Vec::with_capacity(PAGE_LEN),
                last_expiry: expiry,
            }));
        }
        self.digests.truncate(logged / PAGE_LEN);
        let page = Arc::make_mut(&mut self.pages[logged / PAGE_LEN]);
        page.lines.push(line);
        page.last_expiry = page.last_expiry.max(expiry);
        true
    }

    /// Begins a block of this time, and returns what takes the whole block back.
    pub(crate) fn forget_before(&mut self, time: Timestamp) -> Undo {
        self.rehash();
        let expired = self.pages.iter().take_while(|page| page.last_expiry < time).count();
        let pages = self.pages.drain(..expired).zip(self.digests.drain(..expired)).collect();
        self.first_line = self.first_line.wrapping_add((expired * PAGE_LEN) as u32);
        let live = self.index.split_off(&second_of(time));
        Undo { pages, index: std::mem::replace(&mut self.index, live), logged: self.logged() }
    }

    pub(crate) fn undo(&mut self, Undo { pages: forgotten, index: mut tables, logged }: Undo) {
        for position in logged..self.logged() {
            let line = &self.pages[position / PAGE_LEN].lines[position % PAGE_LEN];
            let pointer = self.pointer_to(line, position);
            let table = self.index.get_mut(&second_of(expiry_in(line))).expect("it was inserted");
            let entry = table.find_entry(pointer.table_hash(), |other| other.line == pointer.line);
            entry.ok().expect("it was inserted").remove();
        }
        let Self { pages, digests, first_line, index, hasher: _ } = self;
        pages.truncate(logged.div_ceil(PAGE_LEN));
        digests.truncate(logged / PAGE_LEN);
        if let Some(last) = pages.get_mut(logged / PAGE_LEN) {
            *last = Arc::new(Page::from_bytes(last.lines[..logged % PAGE_LEN].as_flattened()));
        }
        *first_line = first_line.wrapping_sub((forgotten.len() * PAGE_LEN) as u32);
        digests.splice(..0, forgotten.iter().map(|&(_, digest)| digest));
        forgotten.into_iter().rev().for_each(|(page, _)| pages.push_front(page));
        index.append(&mut tables);
        self.rehash();
    }

    pub(crate) fn rehash(&mut self) {
        let stale = self.pages.range(self.digests.len()..);
        self.digests.extend(stale.map(|page| page_digest(page.bytes())));
    }

    pub(crate) fn digest(&self) -> Digest {
        digest_of(self.page_digests())
    }

    pub(crate) fn page_digests(&self) -> &[Digest] {
        assert_eq!(self.digests.len(), self.pages.len());
        &self.digests
    }

    pub(crate) fn pages(&self) -> Vec<Arc<Page>> {
        self.pages.iter().cloned().collect()
    }
}

fn expiry_in(line: &Line) -> Timestamp {
    Timestamp(u64::from_le_bytes(*line.last_chunk().expect("a line ends in its expiry")))
}

fn second_of(time: Timestamp) -> u64 {
    time.0 / 1_000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_remembered_until_its_expiry_and_memory_stays_bounded() {
        let mut seen = Seen { first_line: u32::MAX - 5_000, ..Seen::default() };
        let id = |n: u64| (Digest::of("id", &n), Timestamp(n + n * 7919 % 3_000));
        for now in 0..20_000 {
            seen.forget_before(Timestamp(now));
            assert!(seen.insert(id(now).0, id(now).1));
            for (old, expiry) in [0, 1, 1_500, 2_999].map(|age| id(now.saturating_sub(age))) {
                assert!(expiry < Timestamp(now) || !seen.insert(old, expiry));
            }
            assert!(seen.pages.len() <= 5 && seen.index.len() <= 4);
        }
        seen.forget_before(Timestamp(30_000));
        assert_eq!(seen.digest(), Seen::default().digest());
    }
}
