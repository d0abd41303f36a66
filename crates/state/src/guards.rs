//! The series and the used ids, under the state root.
//!
//! They lie in numbered slots, and a new one takes the lowest that is free. Only the slots are hashed and
//! saved. The index follows from them, and every change goes through [`Guards::write`], which keeps the
//! two in step. [`GuardProof`] says how the lines are chained, so that an absence can be proven.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyrun_executor::Team;
use tallyrun_ledger::Registry;
use tallyrun_protocol::{
    Digest, GuardKey, GuardLeaf, GuardLine, GuardProof, GuardRecord, Height, PartyId, Sections,
    StateSummary, Timestamp, codec, merkle,
};

use crate::free_slots::FreeSlots;
use crate::hashing;
use crate::page_tree::{LINES, PER_LEAF, PageTree, Slot, place_of, slot_at};

/// The fewest leaves that are worth handing to a thread.
const LEAST_PIECE: usize = 64;

/// What is in each slot of a page.
pub(crate) type Lines = Arc<[Option<GuardLine>]>;

/// Slots with what was in them, in the order in which they were overwritten.
pub(crate) type Undo = Vec<(Slot, Option<GuardLine>)>;

pub(crate) struct Guards {
    /// These two have an item for each page. After a rehash, the last page is not empty.
    pages: Vec<Lines>,
    trees: Vec<PageTree>,
    /// The tree over the pages' roots, as of the last rehash.
    top: merkle::Tree,
    free: FreeSlots,
    by_key: BTreeMap<GuardKey, Slot>,
    /// The used ids, by their dates and then by arrival.
    by_date: BTreeMap<(Timestamp, Height, u32), Slot>,
    /// By the current block.
    overwritten: Undo,
    /// Since the last rehash, perhaps repeatedly.
    changed: Vec<Slot>,
}

pub(crate) struct HashedPage {
    lines: Lines,
    pub tree: PageTree,
}

impl HashedPage {
    fn new(lines: Vec<Option<GuardLine>>) -> Self {
        let leaves = lines.as_chunks().0.iter().map(|leaf| GuardLine::digest_of_leaf(leaf).0);
        Self { tree: PageTree::over(leaves.collect()), lines: lines.into() }
    }

    /// From the canonical bytes of its lines. Only a page that has a certified root should be used.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        // An empty slot takes one byte here and many in memory, so the count comes first.
        postcard::from_bytes(bytes).ok().filter(|&count: &usize| count == LINES)?;
        codec::decode(bytes).ok().map(Self::new)
    }
}

pub(crate) fn top_tree(page_roots: Vec<Digest>) -> merkle::Tree {
    merkle::Tree::with_hasher(page_roots, hashing::parents)
}

/// From protocol 3 on the section is present even while it is empty.
pub(crate) fn section_root(pages: usize, tree_root: Digest, registry: &Registry) -> Option<Digest> {
    let is_present = registry.epoch().protocol >= 3 || pages > 0;
    is_present.then(|| GuardProof::section_root(pages as u32, tree_root))
}

impl Default for Guards {
    fn default() -> Self {
        Self {
            pages: Vec::new(),
            trees: Vec::new(),
            top: top_tree(Vec::new()),
            free: FreeSlots::default(),
            by_key: BTreeMap::new(),
            by_date: BTreeMap::new(),
            overwritten: Vec::new(),
            changed: Vec::new(),
        }
    }
}

impl Guards {
    pub(crate) fn from_pages(pages: impl Iterator<Item = HashedPage>) -> Self {
        let mut guards = Self::default();
        pages.for_each(|page| guards.add_page(page));
        let (mut keys, mut dates) = (Vec::new(), Vec::new());
        for (number, lines) in guards.pages.iter().enumerate() {
            for (place, line) in lines.iter().enumerate() {
                let Some(line) = line else { continue };
                let slot = slot_at(number, place);
                guards.free.occupy(slot);
                keys.push((line.key, slot));
                dates.extend(date_of(line).map(|date| (date, slot)));
            }
        }
        let top = top_tree(guards.page_roots());
        Self {
            top,
            by_key: keys.into_iter().collect(),
            by_date: dates.into_iter().collect(),
            ..guards
        }
    }

    fn add_page(&mut self, HashedPage { lines, tree }: HashedPage) {
        self.pages.push(lines);
        self.trees.push(tree);
    }

    pub(crate) fn line(&self, slot: Slot) -> &Option<GuardLine> {
        let (page, line) = place_of(slot);
        self.pages.get(page).map_or(&None, |lines| &lines[line])
    }

    fn get(&self, slot: Slot) -> GuardLine {
        self.line(slot).expect("the slot is in use")
    }

    /// A party comes once for each of its series.
    pub(crate) fn parties_of_series(&self) -> impl Iterator<Item = PartyId> {
        let lines = self.pages.iter().flat_map(|lines| lines.iter().flatten());
        lines.filter(|line| line.record.series().is_some()).map(|line| line.party)
    }

    pub(crate) fn find(&self, key: GuardKey) -> Option<GuardRecord> {
        self.by_key.get(&key).map(|&slot| self.get(slot).record)
    }

    /// The slot of the line with this key, or else of the one whose gap it lies in.
    fn covering(&self, key: GuardKey) -> Option<Slot> {
        let below = self.by_key.range(..=key).next_back();
        below.or_else(|| self.by_key.last_key_value()).map(|(_, &slot)| slot)
    }

    /// It replaces what the key has, if anything.
    pub(crate) fn keep(&mut self, key: GuardKey, party: PartyId, record: GuardRecord) {
        let mut new = GuardLine { key, next: key, party, record };
        if let Some(slot) = self.covering(key) {
            let old = self.get(slot);
            new.next = old.next;
            if old.key == key {
                return self.overwrite(slot, Some(new));
            }
            self.overwrite(slot, Some(GuardLine { next: key, ..old }));
        }
        self.overwrite(self.free.lowest(), Some(new));
    }

    /// As [`Books::take_overdue_ids`](tallyrun_ledger::Books::take_overdue_ids).
    pub(crate) fn take_overdue(&mut self, now: Timestamp, most: usize) -> Vec<PartyId> {
        let overdue = self.by_date.iter().take_while(|&(&(until, ..), _)| until < now);
        let slots = Vec::from_iter(overdue.take(most).map(|(_, &slot)| slot));
        slots.into_iter().map(|slot| self.remove(slot)).collect()
    }

    fn remove(&mut self, slot: Slot) -> PartyId {
        let GuardLine { key, next, party, .. } = self.get(slot);
        self.overwrite(slot, None);
        if let Some(before) = self.covering(key) {
            self.overwrite(before, Some(GuardLine { next, ..self.get(before) }));
        }
        party
    }

    fn overwrite(&mut self, slot: Slot, new: Option<GuardLine>) {
        let old = self.write(slot, new);
        self.overwritten.push((slot, old));
    }

    /// Returns what was there.
    fn write(&mut self, slot: Slot, new: Option<GuardLine>) -> Option<GuardLine> {
        let (page, line) = place_of(slot);
        while self.pages.len() <= page {
            self.add_page(HashedPage::new(vec![None; LINES]));
        }
        let old = std::mem::replace(&mut Arc::make_mut(&mut self.pages[page])[line], new);
        self.changed.push(slot);
        let indexed = |line: Option<GuardLine>| line.map(|line| (line.key, date_of(&line)));
        if indexed(old) == indexed(new) {
            return old;
        }
        if let Some((key, date)) = indexed(old) {
            self.free.release(slot);
            self.by_key.remove(&key);
            date.inspect(|date| _ = self.by_date.remove(date));
        }
        if let Some((key, date)) = indexed(new) {
            self.free.occupy(slot);
            self.by_key.insert(key, slot);
            self.by_date.extend(date.map(|date| (date, slot)));
        }
        old
    }

    pub(crate) fn rehash(&mut self, team: Team<'_>) {
        if self.changed.is_empty() {
            return;
        }
        let in_use = self.free.pages_in_use();
        self.pages.truncate(in_use);
        self.trees.truncate(in_use);
        let pages = &self.pages;
        PageTree::update(&mut self.trees, std::mem::take(&mut self.changed), |stale| {
            let hash = |&(page, leaf): &(usize, usize)| {
                GuardLine::digest_of_leaf(&pages[page].as_chunks().0[leaf]).0
            };
            let pieces = team.split(stale.len(), LEAST_PIECE);
            team.map(pieces, |range| Vec::from_iter(stale[range].iter().map(hash))).concat()
        });
        self.top = top_tree(self.page_roots());
    }

    /// Returns what has been overwritten since the last call.
    pub(crate) fn end_block(&mut self) -> Undo {
        std::mem::take(&mut self.overwritten)
    }

    pub(crate) fn undo(&mut self, overwritten: Undo, team: Team<'_>) {
        for (slot, before) in overwritten.into_iter().rev() {
            self.write(slot, before);
        }
        self.rehash(team);
    }

    pub(crate) fn root(&self, registry: &Registry) -> Option<Digest> {
        section_root(self.pages.len(), self.top.root(), registry)
    }

    pub(crate) fn page_roots(&self) -> Vec<Digest> {
        self.trees.iter().map(PageTree::root).collect()
    }

    /// For a snapshot. A page is copied if it changes while that still has it.
    pub(crate) fn share_pages(&self) -> Vec<Lines> {
        self.pages.clone()
    }

    pub(crate) fn prove(
        &self,
        key: GuardKey,
        sections: Sections,
        summary: StateSummary,
    ) -> GuardProof {
        let mut leaf = GuardLeaf::default();
        let mut path = merkle::Path { index: 0, siblings: Vec::new() };
        if let Some(slot) = self.covering(key) {
            let (page, line) = place_of(slot);
            leaf = self.pages[page].as_chunks().0[line / PER_LEAF];
            path.index = u64::from(slot) / PER_LEAF as u64;
            path.siblings.extend(self.trees[page].siblings(line / PER_LEAF));
            path.siblings.extend(self.top.path(page).siblings);
        }
        GuardProof { key, leaf, path, pages: self.pages.len() as u32, sections, summary }
    }
}

fn date_of(line: &GuardLine) -> Option<(Timestamp, Height, u32)> {
    line.record.used_id().map(|used| (used.until, used.height, used.index))
}
