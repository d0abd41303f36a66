//! One shard of the instructions.
//!
//! They lie in numbered slots, and a new one takes the lowest that is free. So those that arrive
//! together lie together and share most of their hashing, and the pages at the end empty out when
//! fewer are kept. Only the slots are hashed and saved. The indexes follow from them, and every change
//! goes through [`Shard::replace`], which keeps the two in step.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use tallyrun_ledger::{Due, Kept, MAX_IDS, TradeKey};
use tallyrun_protocol::api::{PendingInstruction, Whose};
use tallyrun_protocol::{Height, PartyId};

use super::page::{LINES, Page};
use crate::memory::prefetch;

/// A hash table grows all at once, so there are several, and none is large enough to hold up a block.
const TABLES: usize = 16;

type Slot = u32;

/// Slots with what was in them, in the order in which they were overwritten.
pub(crate) type Overwritten = Vec<(Slot, Option<Kept>)>;

#[derive(Default)]
pub(super) struct Shard {
    /// After a rehash, the last is not empty.
    pages: Vec<Page>,
    /// The pages that have a free slot.
    with_room: BTreeSet<usize>,
    by_trade: [HashTable<Pointer>; TABLES],
    /// Secret, because members choose their trade ids. It affects speed alone.
    hasher: RandomState,
    /// For each [`Queue`].
    by_due: [BTreeMap<Due, Slot>; 2],
    /// Each pending instruction is here twice: for its member, and for its counterparty.
    pending: BTreeMap<ListKey, Slot>,
    /// By the current block.
    overwritten: Overwritten,
}

#[derive(Clone, Copy)]
pub(super) enum Queue {
    Pending,
    Ended,
}

fn queue_of(kept: &Kept) -> Queue {
    if kept.pending.is_some() { Queue::Pending } else { Queue::Ended }
}

/// A member, which of its two lists, and an arrival, in one integer: comparing tuples took much of the
/// time that an instruction costs.
type ListKey = u128;

/// The member's id fits 32 bits, and no chain reaches the height 2^63.
fn list_key(member: PartyId, whose: Whose, (height, index): (Height, u32)) -> ListKey {
    let height = height.0.min(u64::MAX >> 1);
    u128::from(member.0) << 96
        | (whose as u128) << 95
        | u128::from(height) << 32
        | u128::from(index)
}

/// None, if the instruction has ended.
fn list_keys(kept: &Kept) -> impl Iterator<Item = ListKey> {
    kept.pending.iter().flat_map(|pending| {
        let (instruction, arrival) = (&pending.instruction, (pending.height, pending.index));
        [(instruction.member, Whose::Own), (instruction.counterparty, Whose::Others)]
            .map(|(member, whose)| list_key(member, whose, arrival))
    })
}

#[derive(Clone, Copy)]
struct Pointer {
    hash: u32,
    slot: Slot,
}

fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

fn slot_at(page: usize, line: usize) -> Slot {
    Slot::try_from(page * LINES + line).expect("2^32 instructions fit no memory")
}

impl Shard {
    pub(super) fn add_page(&mut self, page: Page) {
        let number = self.pages.len();
        for (line, kept) in page.lines().iter().enumerate() {
            self.reindex(slot_at(number, line), None, kept.as_ref());
        }
        self.with_room.extend(page.first_free().map(|_| number));
        self.pages.push(page);
    }

    pub(super) fn pages(&self) -> &[Page] {
        &self.pages
    }

    #[inline]
    fn line(&self, slot: Slot) -> &Option<Kept> {
        &self.pages[slot as usize / LINES].lines()[slot as usize % LINES]
    }

    #[inline]
    fn get(&self, slot: Slot) -> &Kept {
        self.line(slot).as_ref().expect("the slot is in use")
    }

    /// The trade's table, and its hash there.
    fn address(&self, trade: TradeKey) -> (usize, u32) {
        let hash = self.hasher.hash_one(trade);
        ((hash >> 32) as usize % TABLES, hash as u32)
    }

    /// The slot of one of the trade's sides that passes the test.
    fn search(&self, trade: TradeKey, test: impl Fn(&Kept) -> bool) -> Option<Slot> {
        let (table, hash) = self.address(trade);
        let is_wanted = |kept: &Kept| kept.trade == trade && test(kept);
        let pointer = self.by_trade[table].find(spread(hash), |pointer| {
            pointer.hash == hash && is_wanted(self.get(pointer.slot))
        });
        pointer.map(|pointer| pointer.slot)
    }

    pub(super) fn find(&self, trade: TradeKey) -> Option<&Kept> {
        self.search(trade, |_| true).map(|slot| self.get(slot))
    }

    pub(super) fn keep(&mut self, kept: Kept) {
        let own = self.search(kept.trade, |side| side.member == kept.member);
        let slot = own.unwrap_or_else(|| match self.with_room.first() {
            Some(&page) => slot_at(page, self.pages[page].first_free().expect("it has room")),
            None => slot_at(self.pages.len(), 0),
        });
        let old = self.replace(slot, Some(kept));
        self.overwritten.push((slot, old));
    }

    /// The earliest first.
    pub(super) fn due_before(&self, queue: Queue, limit: Due) -> impl Iterator<Item = &Due> {
        self.by_due[queue as usize].range(..limit).map(|(due, _)| due)
    }

    pub(super) fn take_before(&mut self, queue: Queue, limit: Due) -> Vec<Kept> {
        let slots =
            Vec::from_iter(self.by_due[queue as usize].range(..limit).map(|(_, &slot)| slot));
        // They have lain untouched for a while. Asked for together, they wait for memory together.
        slots.iter().for_each(|&slot| prefetch(self.line(slot)));
        let take = |slot| {
            let old = self.replace(slot, None);
            self.overwritten.push((slot, old.clone()));
            old.expect("the slot was in use")
        };
        slots.into_iter().map(take).collect()
    }

    pub(super) fn pending_for(
        &self,
        member: PartyId,
        whose: Whose,
        first: (Height, u32),
    ) -> impl Iterator<Item = &PendingInstruction> {
        // No party has the id `MAX_IDS`, so its lists are empty.
        let key = |arrival| list_key(member.min(PartyId(MAX_IDS)), whose, arrival);
        let list = self.pending.range(key(first)..=key((Height(u64::MAX), u32::MAX)));
        list.map(|(_, &slot)| self.get(slot).pending.as_deref().expect("it is listed"))
    }

    fn replace(&mut self, slot: Slot, new: Option<Kept>) -> Option<Kept> {
        let (page, line) = (slot as usize / LINES, slot as usize % LINES);
        while self.pages.len() <= page {
            self.add_page(Page::new());
        }
        let was_full = self.pages[page].first_free().is_none();
        let old = self.pages[page].replace(line, new.clone());
        self.reindex(slot, old.as_ref(), new.as_ref());
        if self.pages[page].first_free().is_none() {
            self.with_room.remove(&page);
        } else if was_full {
            self.with_room.insert(page);
        }
        old
    }

    /// A slot is filled or emptied, or else it keeps its trade.
    fn reindex(&mut self, slot: Slot, old: Option<&Kept>, new: Option<&Kept>) {
        if let Some(kept) = old.xor(new) {
            let (table, hash) = self.address(kept.trade);
            let rehash = |pointer: &Pointer| spread(pointer.hash);
            match self.by_trade[table].entry(spread(hash), |pointer| pointer.slot == slot, rehash) {
                Entry::Occupied(entry) => drop(entry.remove()),
                Entry::Vacant(entry) => drop(entry.insert(Pointer { hash, slot })),
            }
        }
        if let Some(old) = old {
            self.by_due[queue_of(old) as usize].remove(&old.due);
            list_keys(old).for_each(|key| _ = self.pending.remove(&key));
        }
        if let Some(new) = new {
            self.by_due[queue_of(new) as usize].insert(new.due, slot);
            self.pending.extend(list_keys(new).map(|key| (key, slot)));
        }
    }

    pub(super) fn has_changed(&self) -> bool {
        self.pages.iter().any(Page::has_changed)
    }

    pub(super) fn rehash(&mut self) {
        while self.pages.pop_if(|last| last.is_empty()).is_some() {
            self.with_room.remove(&self.pages.len());
        }
        self.pages.iter_mut().filter(|page| page.has_changed()).for_each(Page::rehash);
    }

    pub(super) fn take_overwritten(&mut self) -> Overwritten {
        let next = Vec::with_capacity(self.overwritten.len());
        std::mem::replace(&mut self.overwritten, next)
    }

    pub(super) fn undo(&mut self, overwritten: Overwritten) {
        for (slot, before) in overwritten.into_iter().rev() {
            self.replace(slot, before);
        }
    }
}
