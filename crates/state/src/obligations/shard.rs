//! One shard of the obligations.
//!
//! They lie in numbered slots, and a new one takes the lowest that is free. Only the slots are hashed and
//! saved. The index follows from them, and every change goes through [`Shard::change_slot`], which keeps the
//! two in step.

use std::sync::Arc;

use tallyrun_ledger::Owed;
use tallyrun_protocol::{Digest, api::ObligationFilter};

use super::index::{Index, Keys};
use super::page::{BATCH, HashedPage, LineDigests, Lines, hash_lines};
use crate::hashing;
use crate::memory::prefetch;
use crate::page_tree::{PageTree, Slot, place_of, slot_at};

/// Slots with what was in them, in the order in which they were overwritten.
pub(crate) type Overwritten = Vec<(Slot, Option<Owed>)>;

#[derive(Default)]
pub(super) struct Shard {
    /// These three have an item for each page. After a rehash, the last page is not empty.
    pages: Vec<Lines>,
    digests: Vec<LineDigests>,
    trees: Vec<PageTree>,
    index: Index,
    /// By the current block.
    overwritten: Overwritten,
    /// Since the last rehash, perhaps repeatedly.
    changed: Vec<Slot>,
}

impl Shard {
    pub(super) fn new(pages: Vec<HashedPage>) -> Self {
        let mut shard = Self::default();
        for (number, page) in pages.into_iter().enumerate() {
            for (line, owed) in page.lines.iter().enumerate() {
                shard.index.replace(slot_at(number, line), None, Keys::of(owed));
            }
            shard.add_page(page);
        }
        shard
    }

    fn add_page(&mut self, HashedPage { lines, digests, tree }: HashedPage) {
        self.pages.push(lines);
        self.digests.push(digests);
        self.trees.push(tree);
    }

    pub(super) fn pages(&self) -> &[Lines] {
        &self.pages
    }

    pub(super) fn roots(&self) -> impl Iterator<Item = Digest> {
        self.trees.iter().map(PageTree::root)
    }

    #[inline]
    pub(super) fn line(&self, slot: Slot) -> &Option<Owed> {
        let (page, line) = place_of(slot);
        self.pages.get(page).map_or(&None, |lines| &lines[line])
    }

    #[inline]
    fn get(&self, slot: Slot) -> &Owed {
        self.line(slot).as_ref().expect("the slot is in use")
    }

    #[inline]
    fn slot_of(&self, id: &Digest) -> Option<Slot> {
        self.index.by_id.slots(id).find(|&slot| self.get(slot).id == *id)
    }

    #[inline]
    pub(super) fn find(&self, id: &Digest) -> Option<&Owed> {
        self.slot_of(id).map(|slot| self.get(slot))
    }

    #[inline]
    pub(super) fn prefetch_entry(&self, id: &Digest) {
        self.index.by_id.prefetch(id);
    }

    /// It should follow [`Self::prefetch_entry`] after a while.
    #[inline]
    pub(super) fn prefetch_line(&self, id: &Digest) {
        self.index.by_id.slots(id).next().inspect(|&slot| prefetch(self.line(slot)));
    }

    /// In the order of their places.
    pub(super) fn list(&self, filter: ObligationFilter) -> impl Iterator<Item = &Owed> {
        self.index.list(filter).map(|slot| self.get(slot))
    }

    /// Those that are due, in the same order.
    pub(super) fn never_renewed(&self) -> impl Iterator<Item = &Owed> {
        self.index.never_renewed().map(|slot| self.get(slot))
    }

    /// In the order of their next turns.
    pub(super) fn renewed(&self) -> impl Iterator<Item = &Owed> {
        self.index.renewed().map(|slot| self.get(slot))
    }

    /// If there is no such obligation, `change` gets a free slot.
    #[inline]
    pub(super) fn change<O>(
        &mut self,
        id: &Digest,
        change: impl FnOnce(&mut Option<Owed>) -> O,
    ) -> O {
        let slot = self.slot_of(id).unwrap_or_else(|| self.index.free.lowest());
        self.overwritten.push((slot, self.line(slot).clone()));
        self.change_slot(slot, change)
    }

    #[inline]
    fn change_slot<O>(&mut self, slot: Slot, change: impl FnOnce(&mut Option<Owed>) -> O) -> O {
        let (page, line) = place_of(slot);
        while self.pages.len() <= page {
            self.add_page(HashedPage::empty());
        }
        let line = &mut Arc::make_mut(&mut self.pages[page])[line];
        let old = Keys::of(line);
        let output = change(line);
        let new = Keys::of(line);
        if old != new {
            self.index.replace(slot, old, new);
        }
        self.changed.push(slot);
        output
    }

    pub(super) fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub(super) fn rehash(&mut self) {
        let pages = self.index.free.pages_in_use();
        self.pages.truncate(pages);
        self.digests.truncate(pages);
        self.trees.truncate(pages);
        let mut changed = std::mem::take(&mut self.changed);
        changed.retain(|&slot| place_of(slot).0 < pages);
        changed.sort_unstable();
        changed.dedup();
        for batch in changed.chunks(BATCH) {
            batch.iter().for_each(|&slot| prefetch(self.line(slot)));
            let digests = hash_lines(batch.iter().map(|&slot| self.line(slot)));
            for ((page, line), digest) in batch.iter().copied().map(place_of).zip(digests) {
                self.digests[page].0[line] = digest;
            }
        }
        PageTree::update(&mut self.trees, changed, |stale| {
            let leaves = stale.iter().map(|&(page, leaf)| &self.digests[page].leaves()[leaf]);
            hashing::nodes(&Vec::from_iter(leaves))
        });
    }

    pub(super) fn take_overwritten(&mut self) -> Overwritten {
        let next = Vec::with_capacity(self.overwritten.len() + self.overwritten.len() / 4);
        std::mem::replace(&mut self.overwritten, next)
    }

    pub(super) fn undo(&mut self, overwritten: Overwritten) {
        for (slot, before) in overwritten.into_iter().rev() {
            self.change_slot(slot, |line| *line = before);
        }
    }
}
