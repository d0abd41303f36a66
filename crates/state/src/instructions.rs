//! The instructions that the ledger keeps, under the state root.
//!
//! They lie in numbered slots, and a new one takes the lowest that is free. So those that arrive
//! together lie together and share most of their hashing, and the pages at the end empty out when
//! fewer are kept. Only the slots are hashed and saved. The indexes follow from them, and every change
//! goes through [`Instructions::replace`], which keeps the two in step.

mod page;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hashbrown::HashTable;
use tallyrun_executor::Team;
use tallyrun_ledger::{Kept, MAX_IDS, Slot, TradeKey};
use tallyrun_protocol::api::{PendingInstruction, Whose};
use tallyrun_protocol::{Digest, Height, PartyId, Timestamp};

pub(crate) use self::page::{Lines, Page};

/// A hash table grows all at once, so there are many, and none is large enough to hold up a block.
const TABLES: usize = 256;

/// The height and the index of the transaction that gave an instruction.
type Arrival = (Height, u32);

pub(crate) struct Instructions {
    /// After a rehash, the last is not empty.
    pages: Vec<Page>,
    /// As of the last rehash.
    digest: Digest,
    free: BTreeSet<Slot>,
    by_trade: Vec<HashTable<Pointer>>,
    /// Secret, because members choose their trade ids. It affects speed alone.
    hasher: RandomState,
    by_validity: BTreeMap<(Timestamp, Arrival), Slot>,
    /// Each pending instruction is here twice: for its member, and for its counterparty.
    pending: BTreeMap<ListKey, Slot>,
    /// All that the current block has overwritten, in order.
    overwritten: Undo,
}

/// A member, which of its two lists, and an arrival, in one integer: comparing tuples took much of the
/// time that an instruction costs.
type ListKey = u128;

/// The member's id fits 32 bits, and no chain reaches the height 2^63.
fn list_key(member: PartyId, whose: Whose, (height, index): Arrival) -> ListKey {
    let height = height.0.min(u64::MAX >> 1);
    u128::from(member.0) << 96
        | (whose as u128) << 95
        | u128::from(height) << 32
        | u128::from(index)
}

pub(crate) type Undo = Vec<(Slot, Option<Kept>)>;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Pointer {
    hash: u32,
    slot: Slot,
}

impl Pointer {
    fn table_hash(&self) -> u64 {
        spread(self.hash)
    }
}

fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

pub(crate) fn digest_of(pages: &[Digest]) -> Digest {
    Digest::of_bytes("instructions", Vec::from_iter(pages.iter().map(|it| it.0)).as_flattened())
}

fn locate(slot: Slot) -> (usize, usize) {
    (slot.0 as usize / page::LINES, slot.0 as usize % page::LINES)
}

fn slots_of(page: usize) -> impl Iterator<Item = Slot> {
    let slot = |number| Slot(u32::try_from(number).expect("2^32 instructions fit no memory"));
    (page * page::LINES..(page + 1) * page::LINES).map(slot)
}

impl Instructions {
    /// The pages must be hashed.
    pub(crate) fn from_pages(pages: Vec<Page>) -> Self {
        let mut instructions = Self {
            digest: digest_of(&Vec::from_iter(pages.iter().map(Page::root))),
            pages: Vec::new(),
            free: BTreeSet::new(),
            by_trade: vec![HashTable::new(); TABLES],
            hasher: RandomState::default(),
            by_validity: BTreeMap::new(),
            pending: BTreeMap::new(),
            overwritten: Vec::new(),
        };
        for (number, page) in pages.iter().enumerate() {
            for (slot, line) in slots_of(number).zip(page.lines().iter()) {
                match line {
                    Some(kept) => instructions.index(slot, kept),
                    None => _ = instructions.free.insert(slot),
                }
            }
        }
        Self { pages, ..instructions }
    }

    #[inline]
    pub(crate) fn get(&self, slot: Slot) -> &Kept {
        let (page, line) = locate(slot);
        self.pages[page].lines()[line].as_ref().expect("the slot is in use")
    }

    /// The trade's table, and its hash there.
    fn address(&self, trade: &TradeKey) -> (usize, u32) {
        let hash = self.hasher.hash_one(trade);
        ((hash >> 32) as usize % TABLES, hash as u32)
    }

    pub(crate) fn find(&self, trade: &TradeKey) -> Option<Slot> {
        let (table, hash) = self.address(trade);
        let is_of_trade = |it: &Pointer| {
            it.hash == hash && TradeKey::of(&self.get(it.slot).instruction) == *trade
        };
        self.by_trade[table].find(spread(hash), is_of_trade).map(|pointer| pointer.slot)
    }

    pub(crate) fn keep(&mut self, kept: Kept) -> Slot {
        if self.free.is_empty() {
            self.grow();
        }
        let slot = *self.free.first().expect("a new page is free");
        self.overwrite(slot, Some(kept));
        slot
    }

    pub(crate) fn end(&mut self, slot: Slot) {
        self.overwrite(slot, Some(Kept { is_pending: false, ..*self.get(slot) }));
    }

    pub(crate) fn take_overdue(&mut self, now: Timestamp) -> Option<Kept> {
        let first = self.by_validity.first_key_value();
        let (_, &slot) = first.filter(|((valid_until, _), _)| *valid_until < now)?;
        self.overwrite(slot, None)
    }

    /// In the order of their arrival, from `first` on.
    pub(crate) fn pending_for(
        &self,
        member: PartyId,
        whose: Whose,
        first: Arrival,
    ) -> impl Iterator<Item = PendingInstruction> {
        // No party has the id `MAX_IDS`, so its lists are empty.
        let key = |arrival| list_key(member.min(PartyId(MAX_IDS)), whose, arrival);
        self.pending.range(key(first)..=key((Height(u64::MAX), u32::MAX))).map(|(_, &slot)| {
            let Kept { height, index, instruction, .. } = *self.get(slot);
            PendingInstruction { height, index, instruction }
        })
    }

    fn grow(&mut self) {
        self.free.extend(slots_of(self.pages.len()));
        self.pages.push(Page::new());
    }

    fn overwrite(&mut self, slot: Slot, new: Option<Kept>) -> Option<Kept> {
        let old = self.replace(slot, new);
        self.overwritten.push((slot, old));
        old
    }

    /// A slot is filled or emptied, or else its instruction stays and only its standing changes.
    fn replace(&mut self, slot: Slot, new: Option<Kept>) -> Option<Kept> {
        let (page, line) = locate(slot);
        while self.pages.len() <= page {
            self.grow();
        }
        let old = self.pages[page].replace(line, new);
        match (&old, &new) {
            (None, Some(new)) => {
                self.free.remove(&slot);
                self.index(slot, new);
            }
            (Some(old), None) => {
                self.free.insert(slot);
                self.unindex(slot, old);
            }
            (_, new) => self.list(slot, new.as_ref().expect("an empty slot is not emptied")),
        }
        old
    }

    fn index(&mut self, slot: Slot, kept: &Kept) {
        let (table, hash) = self.address(&TradeKey::of(&kept.instruction));
        self.by_trade[table].insert_unique(
            spread(hash),
            Pointer { hash, slot },
            Pointer::table_hash,
        );
        self.by_validity.insert((kept.instruction.valid_until, (kept.height, kept.index)), slot);
        if kept.is_pending {
            self.list(slot, kept);
        }
    }

    fn unindex(&mut self, slot: Slot, kept: &Kept) {
        let (table, hash) = self.address(&TradeKey::of(&kept.instruction));
        let entry = self.by_trade[table].find_entry(spread(hash), |it| it.slot == slot);
        entry.ok().expect("it was indexed").remove();
        self.by_validity.remove(&(kept.instruction.valid_until, (kept.height, kept.index)));
        if kept.is_pending {
            self.list(slot, &Kept { is_pending: false, ..*kept });
        }
    }

    /// Adds the instruction to its two members' lists if it is pending, and takes it off them if not.
    fn list(&mut self, slot: Slot, kept: &Kept) {
        let (instruction, arrival) = (&kept.instruction, (kept.height, kept.index));
        for (member, whose) in
            [(instruction.member, Whose::Own), (instruction.counterparty, Whose::Others)]
        {
            if kept.is_pending {
                self.pending.insert(list_key(member, whose, arrival), slot);
            } else {
                self.pending.remove(&list_key(member, whose, arrival));
            }
        }
    }

    pub(crate) fn rehash(&mut self, team: Team<'_>) {
        let changed = self.pages.iter_mut().filter(|page| page.has_changed());
        if team.map(changed, Page::rehash).is_empty() {
            return;
        }
        while self.pages.pop_if(|last| last.is_empty()).is_some() {}
        self.free.split_off(&slots_of(self.pages.len()).next().expect("a page has slots"));
        self.digest = digest_of(&self.page_roots());
    }

    /// Returns what has been overwritten since the last call.
    pub(crate) fn end_block(&mut self) -> Undo {
        let next = Vec::with_capacity(self.overwritten.len());
        std::mem::replace(&mut self.overwritten, next)
    }

    pub(crate) fn undo(&mut self, overwritten: Undo, team: Team<'_>) {
        for (slot, before) in overwritten.into_iter().rev() {
            self.replace(slot, before);
        }
        self.rehash(team);
    }

    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }

    pub(crate) fn page_roots(&self) -> Vec<Digest> {
        self.pages.iter().map(Page::root).collect()
    }

    /// For a snapshot. A page is copied if it changes while that still has it.
    pub(crate) fn share_pages(&self) -> Vec<Lines> {
        self.pages.iter().map(|page| page.lines().clone()).collect()
    }
}
