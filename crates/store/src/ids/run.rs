//! A run: an immutable file of sorted entries, in checksummed pages.

use std::{
    fs::File,
    hint::select_unpredictable,
    io::Write,
    mem,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Height, Timestamp, codec};

use crate::{Error, Result, damage::is_bad_sector, error::At, folder};

/// The first eight bytes of an envelope's id, and a height that holds an envelope with them.
pub(crate) type Entry = (u64, Height);

/// Ranks compare as their entries do, and without a branch.
#[inline]
pub(crate) fn rank((prefix, height): Entry) -> u128 {
    u128::from(prefix) << 64 | u128::from(height.0)
}

const PAGE_BYTES: usize = 4096;
const BODY_BYTES: usize = PAGE_BYTES - 4;
const PREFIX_BYTES: usize = 8;
/// Written and synced at a time, so that the chain's syncs never queue behind more.
const STRIDE_BYTES: usize = 1 << 20;
/// Ids are hashes, so guessing finds a page in about two reads. Ids can also be chosen to defeat
/// it, so after this many guesses the search halves.
const GUESSES: u32 = 4;

/// The heights whose envelopes a run lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub first: Height,
    pub last: Height,
    /// The latest time of any of these heights.
    pub last_time: Timestamp,
    /// How many times its entries have been merged.
    pub level: u8,
}

/// How the height of an entry is written after its prefix.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Packing {
    /// It is counted from this one.
    base: Height,
    /// How many of its eight bytes are left out. Format 4 has zeros in the place of both fields.
    spared: u8,
}

impl Packing {
    fn of(span: Span) -> Self {
        let spared = span.last.since(span.first).max(1).leading_zeros() / 8;
        Self { base: span.first, spared: spared as u8 }
    }

    fn entry_bytes(self) -> usize {
        PREFIX_BYTES + 8 - usize::from(self.spared % 8)
    }

    fn page_entries(self) -> u64 {
        (BODY_BYTES / self.entry_bytes()) as u64
    }
}

/// Page 0 holds the span, the number of entries and their packing.
#[derive(Debug)]
pub(crate) struct Run {
    pub path: PathBuf,
    pub span: Span,
    entries: u64,
    packing: Packing,
    file: File,
    is_damaged: AtomicBool,
}

impl Run {
    pub(crate) const EXTENSION: &str = "run";

    pub(crate) fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).at(path)?;
        let (span, entries, packing) = postcard::from_bytes(&read_page(&file, path, 0, 0)?)
            .map_err(|_| Error::damaged(path, 0u64))?;
        Ok(Self { path: path.into(), span, entries, packing, file, is_damaged: false.into() })
    }

    /// Whether a read has met damage.
    pub(crate) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    pub(crate) fn bytes(&self) -> u64 {
        (1 + self.pages()) * PAGE_BYTES as u64
    }

    pub(crate) fn find(&self, prefix: u64, heights: &mut Vec<Height>) -> Result<()> {
        // The first entry at or above the prefix is in a page from `low` to `high`, if anywhere.
        let (mut low, mut high) = (0, self.pages());
        let (mut low_prefix, mut high_prefix) = (0, u64::MAX);
        let (mut probes, mut page_at_high) = (0, None);
        while low < high {
            let share = u128::from(prefix - low_prefix) * u128::from(high - low)
                / (u128::from(high_prefix - low_prefix) + 1);
            let probe = if probes < GUESSES { low + share as u64 } else { low.midpoint(high) };
            probes += 1;
            let page = self.page(probe)?;
            let (first, last) = (page.prefix(0), page.prefix(page.len - 1));
            if last < prefix {
                (low, low_prefix) = (probe + 1, last);
            } else if first >= prefix {
                (high, high_prefix, page_at_high) = (probe, first, Some(page));
            } else {
                (low, high, page_at_high) = (probe, probe, Some(page));
            }
        }
        while let Some(page) = page_at_high {
            let alike = (0..page.len).filter(|&nth| page.prefix(nth) == prefix);
            heights.extend(alike.map(|nth| page.entry(nth).1));
            high += 1;
            let may_go_on = high < self.pages() && page.prefix(page.len - 1) <= prefix;
            page_at_high = may_go_on.then(|| self.page(high)).transpose()?;
        }
        Ok(())
    }

    fn pages(&self) -> u64 {
        self.entries.div_ceil(self.packing.page_entries())
    }

    fn page(&self, number: u64) -> Result<Page> {
        let body = read_page(&self.file, &self.path, salt(self.span), 1 + number).inspect_err(
            |error| {
                if matches!(error, Error::Damaged { .. }) && !self.is_damaged.swap(true, Relaxed) {
                    tracing::error!("{error}");
                }
            },
        )?;
        let left = self.entries - number * self.packing.page_entries();
        Ok(Page {
            body,
            len: left.min(self.packing.page_entries()) as usize,
            packing: self.packing,
        })
    }
}

/// A search reads several for each entry that it finds, so it unpacks only what it needs.
struct Page {
    body: Vec<u8>,
    len: usize,
    packing: Packing,
}

impl Page {
    #[inline]
    fn prefix(&self, nth: usize) -> u64 {
        let entry = &self.body[nth * self.packing.entry_bytes()..];
        u64::from_be_bytes(*entry.first_chunk().expect("an entry begins with its prefix"))
    }

    #[inline]
    fn entry(&self, nth: usize) -> Entry {
        let len = self.packing.entry_bytes();
        let height = &self.body[nth * len..][PREFIX_BYTES..len];
        let above = height.iter().fold(0, |above, &byte| above << 8 | u64::from(byte));
        (self.prefix(nth), self.packing.base + above)
    }
}

/// The entries of several runs, in order.
pub(crate) struct Merge<'a> {
    /// Those that have any left.
    sources: Vec<Source<'a>>,
}

struct Source<'a> {
    run: &'a Run,
    next_page: u64,
    /// What is left of the last page, backwards. Each is a [`rank`].
    entries: Vec<u128>,
}

impl<'a> Merge<'a> {
    pub(crate) fn of(runs: &'a [Arc<Run>]) -> Result<Self> {
        let mut sources = Vec::new();
        for run in runs {
            let mut source = Source { run, next_page: 0, entries: Vec::new() };
            if source.refill()? {
                sources.push(source);
            }
        }
        Ok(Self { sources })
    }

    /// Which run comes next cannot be predicted, and a heap would branch on it.
    #[inline]
    pub(crate) fn next(&mut self) -> Result<Option<Entry>> {
        let mut heads = self.sources.iter().map(|it| it.entries[it.entries.len() - 1]).zip(0..);
        let Some(first) = heads.next() else { return Ok(None) };
        let (least, at) =
            heads.fold(first, |least, head| select_unpredictable(head.0 < least.0, head, least));
        let source: &mut Source = &mut self.sources[at];
        source.entries.pop();
        if source.entries.is_empty() && !source.refill()? {
            self.sources.swap_remove(at);
        }
        Ok(Some(((least >> 64) as u64, Height(least as u64))))
    }
}

impl Source<'_> {
    /// Returns whether there was another page.
    fn refill(&mut self) -> Result<bool> {
        if self.next_page == self.run.pages() {
            return Ok(false);
        }
        let page = self.run.page(self.next_page)?;
        self.next_page += 1;
        self.entries.extend((0..page.len).rev().map(|nth| rank(page.entry(nth))));
        Ok(true)
    }
}

/// A run being written. Unless it is finished, it leaves nothing behind.
pub(crate) struct Draft {
    path: PathBuf,
    file: File,
    span: Span,
    entries: u64,
    packing: Packing,
    body: Vec<u8>,
    stride: Vec<u8>,
}

impl Draft {
    pub(crate) fn new(dir: &Path, span: Span, may_pack: bool) -> Result<Self> {
        let packing = if may_pack { Packing::of(span) } else { Packing::default() };
        let path = dir.join(format!("{:012}-{:012}.new", span.first.0, span.last.0));
        let file = File::create(&path).at(&path)?;
        Ok(Self {
            path,
            file,
            span,
            entries: 0,
            packing,
            body: Vec::new(),
            stride: vec![0; PAGE_BYTES],
        })
    }

    /// Entries must come in order. Says whether this one made it wait for the disk.
    #[inline]
    pub(crate) fn push(&mut self, (prefix, height): Entry) -> Result<bool> {
        assert!((self.span.first..=self.span.last).contains(&height));
        let above = height.since(self.packing.base) << (8 * self.packing.spared);
        let end = self.body.len() + self.packing.entry_bytes();
        self.body.extend_from_slice(&rank((prefix, Height(above))).to_be_bytes());
        self.body.truncate(end);
        self.entries += 1;
        if self.body.len() + self.packing.entry_bytes() > BODY_BYTES {
            self.end_page();
        }
        let full = self.stride.len() >= STRIDE_BYTES;
        if full {
            self.file.write_all(&self.stride).and_then(|()| self.file.sync_data()).at(&self.path)?;
            self.stride.clear();
        }
        Ok(full)
    }

    pub(crate) fn finish(mut self) -> Result<Run> {
        if !self.body.is_empty() {
            self.end_page();
        }
        let header = seal(codec::encode(&(self.span, self.entries, self.packing)), 0, 0);
        self.file.write_all(&self.stride).at(&self.path)?;
        self.file.write_all_at(&header, 0).and_then(|()| self.file.sync_data()).at(&self.path)?;
        let path = self.path.with_extension(Run::EXTENSION);
        folder::rename(&self.path, &path)?;
        Run::open(&path)
    }

    fn end_page(&mut self) {
        let number = self.entries.div_ceil(self.packing.page_entries());
        self.stride.extend(seal(
            mem::replace(&mut self.body, Vec::with_capacity(2 * PAGE_BYTES)),
            salt(self.span),
            number,
        ));
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // What cannot be removed now is removed at the next start.
        let _ = folder::remove(&self.path);
    }
}

/// Ties a page to its run, so that one which the disk kept from an older file does not pass.
fn salt(span: Span) -> u32 {
    crc32fast::hash(&codec::encode(&span))
}

fn checksum(body: &[u8], salt: u32, number: u64) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(&number.to_le_bytes());
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

fn seal(mut body: Vec<u8>, salt: u32, number: u64) -> Vec<u8> {
    body.resize(BODY_BYTES, 0);
    body.extend(checksum(&body, salt, number));
    body
}

fn read_page(file: &File, path: &Path, salt: u32, number: u64) -> Result<Vec<u8>> {
    let (mut page, offset) = (vec![0; PAGE_BYTES], number * PAGE_BYTES as u64);
    match file.read_exact_at(&mut page, offset) {
        Err(cause) if is_bad_sector(&cause) => return Err(Error::damaged(path, offset)),
        read => read.expected_at(path, offset)?,
    }
    if page[BODY_BYTES..] != checksum(&page[..BODY_BYTES], salt, number) {
        return Err(Error::damaged(path, offset));
    }
    page.truncate(BODY_BYTES);
    Ok(page)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn entries_are_found_however_their_prefixes_are_spread() {
        let spreads: [fn(u64) -> u64; 4] = [
            |n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15),
            |n| 2 * n,
            |n| u64::MAX - 2 * n,
            |n| n / 700 * 2,
        ];
        let dir = tempfile::tempdir().unwrap();
        for spread in spreads {
            for (count, may_pack) in
                [0, 1, 255, 256, 409, 410, 3000].into_iter().cartesian_product([false, true])
            {
                let mut entries: Vec<_> = (0..count).map(|n| (spread(n), Height(n))).collect();
                entries.sort();
                let (first, last) = (Height(0), Height(count));
                let span = Span { first, last, last_time: Timestamp(0), level: 0 };
                let mut draft = Draft::new(dir.path(), span, may_pack).unwrap();
                for &entry in &entries {
                    draft.push(entry).unwrap();
                }
                let run = Arc::new(draft.finish().unwrap());

                let mut merge = Merge::of(std::slice::from_ref(&run)).unwrap();
                assert_eq!(Vec::from_iter(std::iter::from_fn(|| merge.next().unwrap())), entries);
                for prefix in (0..=count).flat_map(|n| [spread(n), spread(n) ^ 1]) {
                    let mut found = Vec::new();
                    run.find(prefix, &mut found).unwrap();
                    let expected = entries.iter().filter(|entry| entry.0 == prefix);
                    assert_eq!(found, Vec::from_iter(expected.map(|entry| entry.1)));
                }
            }
        }
    }
}
