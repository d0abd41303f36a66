//! One shard of the instructions.
//!
//! They lie in numbered slots, and a new one takes the lowest that is free. So those that arrive
//! together lie together and share most of their hashing, and the pages at the end empty out when
//! fewer are kept. Only the slots are hashed and saved. The indexes follow from them, and every change
//! goes through [`Shard::replace`], which keeps the two in step.
//!
//! All indexes are flat, so that the memory which a change needs can be asked for ahead.

use std::sync::LazyLock;

use tallyrun_ledger::{KeptAs, Overdue, TradeKey};
use tallyrun_protocol::api::{PendingSide, Whose};
use tallyrun_protocol::codec::push_with;
use tallyrun_protocol::{Digest, Height, PartyId, Timestamp};
use triomphe::Arc;

use super::dues::{Dues, Found};
use super::line::{Line, Queue};
use super::lists::{Course, Lists};
use super::page::Page;
use super::{STRIDE, staggered};
use crate::free_slots::FreeSlots;
use crate::hashing;
use crate::memory::prefetch_unaligned;
use crate::page_tree::{LINES, PageTree, Slot, place_of, slot_at};
use crate::slot_table::SlotTable;

static EMPTY_TREE: LazyLock<PageTree> = LazyLock::new(|| PageTree::new(Page::default().leaves()));

/// Slots with what was in them, in the order in which they were overwritten.
#[derive(Default)]
pub(crate) struct Overwritten {
    /// Each with the length of its line, which is 0 if it was free.
    slots: Vec<(Slot, u32)>,
    lines: Vec<u8>,
}

/// Aligned so that threads on neighbouring shards share no cache line.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Shard {
    /// After a rehash, the last is not empty. A snapshot shares them. The standard `Arc` would take a
    /// locked instruction for each change, which waits for all the stores before it.
    pages: Vec<Arc<Page>>,
    trees: Vec<PageTree>,
    free: FreeSlots,
    by_trade: SlotTable,
    dues: Dues,
    lists: Lists,
    /// The slots that must be hashed again, perhaps repeatedly.
    changed: Vec<Slot>,
    /// By the current block.
    overwritten: Overwritten,
}

/// The slots that are in use.
pub(super) fn lines(pages: &[Arc<Page>]) -> impl Iterator<Item = (Slot, Line<'_>)> + Clone {
    let all = pages.iter().enumerate().flat_map(|(number, page)| {
        (0..LINES).map(move |line| (slot_at(number, line), page.line(line)))
    });
    all.filter(|(_, line)| line.queue().is_some())
}

impl Shard {
    pub(super) fn from_pages(pages: Vec<(Arc<Page>, PageTree)>) -> Self {
        let (pages, trees): (Vec<_>, _) = pages.into_iter().unzip();
        let mut shard = Self { trees, lists: Lists::of(&pages), ..Self::default() };
        shard.dues.resize(pages.len());
        let mut ahead = lines(&pages).skip(STRIDE);
        for (slot, line) in lines(&pages) {
            ahead.next().inspect(|(_, later)| shard.prefetch_entry(later.trade()));
            shard.free.occupy(slot);
            shard.by_trade.insert(&line.trade().0, slot);
            shard.dues.note(slot, line.queue().expect("it is in use"), line.due());
        }
        drop(ahead);
        Self { pages, ..shard }
    }

    pub(super) fn pages(&self) -> &[Arc<Page>] {
        &self.pages
    }

    pub(super) fn roots(&self) -> impl Iterator<Item = Digest> {
        self.trees.iter().map(PageTree::root)
    }

    #[inline]
    fn line(&self, slot: Slot) -> Line<'_> {
        let (page, line) = place_of(slot);
        self.pages[page].line(line)
    }

    /// A search takes three steps through memory. These ask for each, once the one before has come.
    #[inline]
    pub(super) fn prefetch_entry(&self, trade: TradeKey) {
        self.by_trade.prefetch(&trade.0);
    }

    /// Returns nothing only if the trade has no side here.
    #[inline]
    pub(super) fn prefetch_likely_line(&self, trade: TradeKey) -> Option<Slot> {
        let slot = self.by_trade.slots(&trade.0).next()?;
        let (page, line) = place_of(slot);
        self.pages[page].prefetch(line);
        Some(slot)
    }

    #[inline]
    pub(super) fn prefetch_terms(&self, slot: Slot) {
        let terms = self.line(slot).terms;
        if !terms.is_empty() {
            prefetch_unaligned(terms);
        }
    }

    /// Brings into the cache what replacing the slot writes.
    #[inline]
    fn prefetch_slot(&self, slot: Slot) {
        let (page, line) = place_of(slot);
        if let Some(page) = self.pages.get(page) {
            page.prefetch(line);
            self.dues.prefetch(slot);
        }
    }

    /// The trade's sides.
    #[inline]
    fn search(&self, trade: TradeKey) -> impl Iterator<Item = (Slot, Line<'_>)> {
        let lines = self.by_trade.slots(&trade.0).map(|slot| (slot, self.line(slot)));
        lines.filter(move |(_, line)| line.trade() == trade)
    }

    /// The trade is `likely` to be in that slot.
    #[inline]
    pub(super) fn find(
        &self,
        trade: TradeKey,
        likely: Slot,
        pending: &mut Vec<PendingSide>,
    ) -> KeptAs {
        let first = Some((likely, self.line(likely))).filter(|(_, line)| line.trade() == trade);
        let Some((slot, line)) = first.or_else(|| self.search(trade).next()) else {
            return KeptAs::Nothing;
        };
        if line.terms.is_empty() {
            return KeptAs::Ended;
        }
        let (page, line) = place_of(slot);
        self.pages[page].read_pending(line, push_with(pending, || PendingSide::BLANK));
        KeptAs::Pending
    }

    pub(super) fn keep<'a>(&mut self, all: impl Iterator<Item = Line<'a>>) {
        let all = Vec::from_iter(all);
        let mut likely = vec![None; all.len()];
        for [first, second, third, last] in staggered(all.len()) {
            if let Some(at) = first {
                // Another thread has made these, in pieces that are too short for the processor to follow.
                all.get(at + STRIDE / 4).inspect(|later| later.prefetch());
                self.prefetch_entry(all[at].trade());
            }
            if let Some(at) = second {
                likely[at] = self.by_trade.slots(&all[at].trade().0).next();
                likely[at].inspect(|&slot| self.prefetch_slot(slot));
                if at % 8 == 0 {
                    // Half of the lines take a free slot, or two in three before protocol 3.
                    self.free.iter().skip(6).take(6).for_each(|slot| self.prefetch_slot(slot));
                }
            }
            third.and_then(|at| likely[at]).inspect(|&slot| self.prefetch_terms(slot));
            if let Some(new) = last.map(|at| all[at]) {
                // While a side is pending, it is the only one.
                let pending =
                    self.search(new.trade()).next().filter(|(_, it)| !it.terms.is_empty());
                let slot = pending.map_or(self.free.lowest(), |(slot, _)| slot);
                self.replace(slot, new, Course::Forward);
            }
        }
    }

    pub(super) fn may_be_overdue(&self, queue: Queue, now: Timestamp) -> bool {
        self.dues.may_be_overdue(queue, now)
    }

    /// What this finds must be handed to [`Shard::remove`].
    pub(super) fn find_overdue(&mut self, queue: Queue, now: Timestamp, wanted: usize) -> Found {
        self.dues.search(&self.pages, queue, (now, wanted))
    }

    /// Removes those that are due before the limit, which may have been lowered.
    pub(super) fn remove(&mut self, queue: Queue, mut found: Found) -> Overdue {
        self.dues.give_back(&mut found, queue);
        let mut overdue = Overdue::default();
        for steps in staggered(found.slots.len()) {
            let [first, second, third, last] = steps.map(|at| Some(found.slots[at?].1));
            first.inspect(|&slot| self.prefetch_slot(slot));
            second.inspect(|&slot| self.prefetch_terms(slot));
            third.inspect(|&slot| self.prefetch_entry(self.line(slot).trade()));
            if let Some(slot) = last {
                match self.line(slot).pending() {
                    Some(expired) => overdue.pending.push(expired),
                    None => overdue.ended.push(self.line(slot).member()),
                }
                self.replace(slot, Line::FREE, Course::Forward);
            }
        }
        overdue
    }

    pub(super) fn pending_for(
        &self,
        list: (PartyId, Whose, bool),
        first: (Height, u32),
    ) -> impl Iterator<Item = Line<'_>> {
        self.lists.slots(list, first, &self.pages).map(|slot| self.line(slot))
    }

    /// A slot is filled or emptied, or else it keeps its trade.
    #[inline]
    fn replace(&mut self, slot: Slot, new: Line<'_>, course: Course) {
        let (number, line) = place_of(slot);
        if number >= self.pages.len() {
            self.resize(number + 1);
        }
        let page = Arc::make_mut(&mut self.pages[number]);
        let old = self.overwritten.push(slot, page.line(line));
        page.set(line, new);
        self.changed.push(slot);

        match new.queue() {
            Some(queue) => self.dues.note(slot, queue, new.due()),
            None => {
                self.dues.clear(slot);
                self.free.release(slot);
                self.by_trade.remove(&old.trade().0, slot);
            }
        }
        match old.queue() {
            Some(Queue::Pending) => self.lists.remove(slot, old, course, &self.pages),
            Some(Queue::Ended) => {}
            None => {
                self.free.occupy(slot);
                self.by_trade.insert(&new.trade().0, slot);
            }
        }
        if new.queue() == Some(Queue::Pending) {
            self.lists.add(slot, new, course);
        }
    }

    fn resize(&mut self, pages: usize) {
        self.pages.resize_with(pages, Arc::default);
        self.trees.resize_with(pages, || EMPTY_TREE.clone());
        self.dues.resize(pages);
    }

    pub(super) fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub(super) fn rehash(&mut self) {
        self.resize(self.free.pages_in_use());
        PageTree::update(&mut self.trees, std::mem::take(&mut self.changed), |stale| {
            let leaves = stale.iter().map(|&(page, leaf)| &self.pages[page].leaves()[leaf]);
            hashing::leaves(&Vec::from_iter(leaves))
        });
    }

    pub(super) fn take_overwritten(&mut self) -> Overwritten {
        let slots = Vec::with_capacity(self.overwritten.slots.len());
        let lines = Vec::with_capacity(self.overwritten.lines.len() * 9 / 8);
        std::mem::replace(&mut self.overwritten, Overwritten { slots, lines })
    }

    pub(super) fn undo(&mut self, Overwritten { slots, mut lines }: Overwritten) {
        for (slot, len) in slots.into_iter().rev() {
            let start = lines.len() - len as usize;
            self.replace(slot, Line::from_joined(&lines[start..]), Course::Undoing);
            lines.truncate(start);
        }
        self.overwritten = Overwritten::default();
        self.lists.sort(&self.pages);
    }
}

impl Overwritten {
    pub(crate) fn slots(&self) -> Vec<Slot> {
        self.slots.iter().map(|&(slot, _)| slot).collect()
    }

    /// Returns the copy.
    #[inline]
    fn push(&mut self, slot: Slot, line: Line<'_>) -> Line<'_> {
        let start = self.lines.len();
        if line.queue().is_some() {
            self.lines.extend_from_slice(line.hashed);
            self.lines.extend_from_slice(line.terms);
        }
        self.slots.push((slot, (self.lines.len() - start) as u32));
        Line::from_joined(&self.lines[start..])
    }
}
