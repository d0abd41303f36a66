//! Each member's pending instructions, and those that wait for it, in the order of their arrival.
//!
//! A list only grows at its end. An entry whose instruction has ended stays, until those are the greater
//! part and the list is swept.

use foldhash::HashMap;
use itertools::Itertools;
use tallyrun_ledger::MAX_IDS;
use tallyrun_protocol::api::Whose;
use tallyrun_protocol::{Height, PartyId};
use triomphe::Arc;

use super::STRIDE;
use super::line::{Line, Queue, due_in, queue_in};
use super::page::Page;
use crate::memory::prefetch;
use crate::page_tree::{LINE_BYTES, Slot, place_of};

#[derive(Default)]
pub(super) struct Lists {
    lists: HashMap<Key, List>,
    /// Those that came out of order, until the lists are [sorted](Self::sort).
    strays: Vec<(Key, Entry)>,
    /// A bit for each slot that is pending. It fits the cache, and spares a sweep most looks into the pages.
    pending: Vec<u64>,
}

/// A member, whose instructions they are, and whether they are dated.
type Key = u64;

fn key(member: PartyId, whose: Whose, dated: bool) -> Key {
    member.0 << 2 | (whose as u64) << 1 | u64::from(dated)
}

/// Going forward, instructions come in the order of their arrival, so no entry needs to be read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Course {
    Forward,
    Undoing,
}

#[derive(Default)]
struct List {
    entries: Vec<Entry>,
    /// How many instructions are pending.
    live: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    height: Height,
    index: u32,
    slot: Slot,
}

impl Entry {
    fn of(slot: Slot, line: Line<'_>) -> ([Key; 2], Self) {
        let lists = [(line.member(), Whose::Own), (line.counterparty(), Whose::Others)];
        let keys = lists.map(|(member, whose)| key(member, whose, line.is_dated()));
        (keys, Self { height: line.due().height, index: line.due().index, slot })
    }

    fn hashed(self, pages: &[Arc<Page>]) -> Option<&[u8; LINE_BYTES]> {
        let (page, line) = place_of(self.slot);
        Some(pages.get(page)?.hashed(line))
    }

    fn is_pending(self, pages: &[Arc<Page>]) -> bool {
        self.hashed(pages).is_some_and(|hashed| {
            let due = due_in(hashed);
            queue_in(hashed) == Some(Queue::Pending)
                && (due.height, due.index) == (self.height, self.index)
        })
    }
}

impl Lists {
    /// Lists all that is pending in these pages.
    pub(super) fn of(pages: &[Arc<Page>]) -> Self {
        let (mut lists, mut keys) = (HashMap::<Key, List>::default(), Vec::new());
        let mut pending = Vec::new();
        for (slot, line) in super::shard::lines(pages).filter(|(_, line)| !line.terms.is_empty()) {
            let (both, entry) = Entry::of(slot, line);
            mark(&mut pending, slot, true);
            for key in both {
                let list = lists.entry(key).or_default();
                keys.extend((list.live == 0).then_some(key));
                list.entries.push(entry);
                list.live += 1;
            }
        }
        for key in keys {
            let entries = &mut lists.entry(key).or_default().entries;
            entries.sort_unstable();
            entries.shrink_to_fit();
        }
        Self { lists, strays: Vec::new(), pending }
    }

    #[inline]
    pub(super) fn add(&mut self, slot: Slot, line: Line<'_>, course: Course) {
        let (keys, entry) = Entry::of(slot, line);
        mark(&mut self.pending, slot, true);
        for key in keys {
            let List { entries, live } = self.lists.entry(key).or_default();
            *live += 1;
            if course == Course::Forward || entries.last().is_none_or(|&last| last < entry) {
                if entries.len() == entries.capacity() {
                    entries.reserve_exact(entries.len() / 4 + 4);
                }
                entries.push(entry);
            } else if entries.binary_search(&entry).is_err() {
                self.strays.push((key, entry));
            }
        }
    }

    /// The pages must no longer have the line.
    #[inline]
    pub(super) fn remove(
        &mut self,
        slot: Slot,
        line: Line<'_>,
        course: Course,
        pages: &[Arc<Page>],
    ) {
        let (keys, entry) = Entry::of(slot, line);
        mark(&mut self.pending, slot, false);
        for key in keys {
            let list = self.lists.get_mut(&key).expect("it was listed");
            list.live -= 1;
            if course == Course::Undoing {
                // So the block leaves no entry, which one of the next block could be taken for.
                list.entries.pop_if(|last| *last == entry);
            }
            if list.live == 0 {
                self.lists.remove(&key);
            } else if list.entries.len() > 2 * list.live + STRIDE {
                list.thin(&self.pending, pages);
            }
        }
    }

    /// Must follow the undoing of a block, which can bring back what was swept.
    pub(super) fn sort(&mut self, pages: &[Arc<Page>]) {
        let mut strays = std::mem::take(&mut self.strays);
        strays.sort_unstable();
        for of_one_list in strays.chunk_by(|one, next| one.0 == next.0) {
            let Some(list) = self.lists.get_mut(&of_one_list[0].0) else { continue };
            let strays = of_one_list.iter().map(|(_, entry)| entry);
            list.entries = strays.merge(&list.entries).dedup().copied().collect();
            list.sweep(pages);
        }
    }

    /// From the height and the index `first` on.
    pub(super) fn slots(
        &self,
        (member, whose, dated): (PartyId, Whose, bool),
        first: (Height, u32),
        pages: &[Arc<Page>],
    ) -> impl Iterator<Item = Slot> {
        // Anybody can ask for a member that no key has room for.
        let list = self.lists.get(&key(member, whose, dated)).filter(|_| member.0 < MAX_IDS);
        let entries = list.map_or(&[][..], |list| &list.entries);
        let start = entries.partition_point(|entry| (entry.height, entry.index) < first);
        still_pending(&entries[start..], pages).map(|entry| entry.slot)
    }
}

#[inline]
fn mark(bits: &mut Vec<u64>, slot: Slot, is_set: bool) {
    let (word, bit) = (slot as usize / 64, slot % 64);
    if word >= bits.len() {
        bits.resize(word + 1, 0);
    }
    bits[word] = bits[word] & !(1 << bit) | u64::from(is_set) << bit;
}

impl List {
    /// Leaves in the entries whose slots are pending again, unless those are many.
    fn thin(&mut self, pending: &[u64], pages: &[Arc<Page>]) {
        let mut kept = 0;
        for at in 0..self.entries.len() {
            let entry = self.entries[at];
            self.entries[kept] = entry;
            kept += (pending[entry.slot as usize / 64] >> (entry.slot % 64) & 1) as usize;
        }
        self.entries.truncate(kept);
        if kept > (3 * self.live + STRIDE) / 2 {
            self.sweep(pages);
        } else if self.entries.capacity() > 3 * self.live + 2 * STRIDE {
            self.entries.shrink_to(2 * self.live + STRIDE);
        }
    }

    fn sweep(&mut self, pages: &[Arc<Page>]) {
        let mut swept = Vec::with_capacity(self.entries.len().min(2 * self.live + STRIDE + 1));
        swept.extend(still_pending(&self.entries, pages));
        self.entries = swept;
    }
}

fn still_pending(entries: &[Entry], pages: &[Arc<Page>]) -> impl Iterator<Item = Entry> {
    entries.chunks(STRIDE).flat_map(move |stride| {
        stride.iter().filter_map(|entry| entry.hashed(pages)).for_each(prefetch);
        stride.iter().copied().filter(move |entry| entry.is_pending(pages))
    })
}
