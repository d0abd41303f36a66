//! All accounts with their tree, the instructions, the obligations, the guards and the registry: the ledger's books.

use std::sync::Arc;

use tallyrun_executor::{Store, Team};
use tallyrun_ledger::{
    Balance, Books, HoldingChange, Keeping, KeptAs, Overdue, Owed, Registry, Shifts, Standing,
    Sums, TradeKey,
};
use tallyrun_protocol::api::PendingSide;
use tallyrun_protocol::record::{PER_LEAF, Record};
use tallyrun_protocol::{
    Account, AccountId, AccountProof, Digest, GuardKey, GuardRecord, PartyId, StateSummary,
    Timestamp, merkle,
};

use crate::change_log::Changes;
use crate::guards::{self, Guards};
use crate::hashing;
use crate::instructions::{self, Instructions};
use crate::memory::{Arena, prefetch};
use crate::obligations::{self, Obligations};
use crate::segment::{self, Segment};
use crate::shard::{Overwritten, Place, SHARDS, Shard};

pub(crate) struct Accounts {
    count: u64,
    /// The count when the last block ended.
    count_before: u64,
    shards: [Shard; SHARDS],
    /// The tree over the segments' roots, as of the last rehash.
    top: merkle::Tree,
    pub instructions: Instructions,
    pub obligations: Obligations,
    pub sums: Sums,
    pub guards: Guards,
    registry: Arc<Registry>,
    arena: Arena,
}

/// What one block overwrote.
pub(crate) struct Undo {
    count: u64,
    shards: [Vec<Overwritten>; SHARDS],
    instructions: instructions::Undo,
    obligations: obligations::Undo,
    shifts: Vec<Shifts>,
    guards: guards::Undo,
}

/// How many segments hold this many accounts.
pub(crate) fn segments_for(accounts: u64) -> usize {
    (accounts as usize).div_ceil(segment::ACCOUNTS)
}

/// How many of this many accounts are in the given segment.
pub(crate) fn accounts_in(segment: usize, accounts: u64) -> usize {
    (accounts as usize - segment * segment::ACCOUNTS).min(segment::ACCOUNTS)
}

pub(crate) fn top_tree(segment_roots: Vec<Digest>) -> merkle::Tree {
    merkle::Tree::with_hasher(segment_roots, hashing::parents)
}

impl Accounts {
    /// The segments must be hashed.
    pub(crate) fn new(
        count: u64,
        segments: Vec<Segment>,
        instructions: Instructions,
        registry: Registry,
        arena: Arena,
    ) -> Self {
        let top = top_tree(segments.iter().map(Segment::root).collect());
        let mut shards: [Shard; SHARDS] = std::array::from_fn(|_| Shard::default());
        for (index, segment) in segments.into_iter().enumerate() {
            shards[index % SHARDS].segments.push(segment);
        }
        Self {
            count,
            count_before: count,
            shards,
            top,
            instructions,
            obligations: Obligations::default(),
            sums: Sums::default(),
            guards: Guards::default(),
            registry: Arc::new(registry),
            arena,
        }
    }

    pub(crate) fn shared_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    pub(crate) fn root(&self) -> Digest {
        self.top.root()
    }

    pub(crate) fn segment_roots(&self) -> Vec<Digest> {
        (0..segments_for(self.count))
            .map(|index| self.shards[index % SHARDS].segments[index / SHARDS].root())
            .collect()
    }

    pub(crate) fn segment_mut(&mut self, index: usize) -> &mut Segment {
        &mut self.shards[index % SHARDS].segments[index / SHARDS]
    }

    pub(crate) fn set_preserving(&mut self, preserving: bool) {
        for segment in self.shards.iter_mut().flat_map(|shard| &mut shard.segments) {
            segment.set_preserving(preserving);
        }
    }

    pub(crate) fn rehash(&mut self, team: Team<'_>) {
        self.instructions.rehash(team);
        self.obligations.rehash(team);
        self.guards.rehash(team);
        let changed = self.shards.iter_mut().filter(|shard| shard.has_changed());
        if !team.map(changed, |shard| shard.rehash(self.count)).is_empty() {
            self.top = top_tree(self.segment_roots());
        }
    }

    /// Returns what has been overwritten since the last call, and what has been written. The block has
    /// added this many `seen` ids, and found the registry as it was `earlier`.
    pub(crate) fn end_block(&mut self, seen: usize, earlier: &Registry) -> (Undo, Changes) {
        let undo = Undo {
            count: std::mem::replace(&mut self.count_before, self.count),
            shards: self.shards.each_mut().map(Shard::take_overwritten),
            instructions: self.instructions.end_block(),
            obligations: self.obligations.end_block(),
            shifts: self.sums.end_block(),
            guards: self.guards.end_block(),
        };
        let changes = Changes {
            accounts: self.shards.each_mut().map(Shard::take_written).into(),
            seen,
            instructions: undo.instructions.iter().map(|shard| shard.slots()).collect(),
            obligations: obligations::slots_of(&undo.obligations),
            guards: undo.guards.iter().map(|&(slot, _)| slot).collect(),
            cover: self.registry.cover.changed_since(&earlier.cover),
        };
        (undo, changes)
    }

    /// Takes back the last block, before which the registry was `earlier`.
    pub(crate) fn undo(&mut self, before: Undo, earlier: Arc<Registry>, team: Team<'_>) {
        let Self {
            count,
            count_before,
            shards,
            top: _,
            instructions,
            obligations,
            sums,
            guards,
            registry,
            arena: _,
        } = self;
        instructions.undo(before.instructions, team);
        obligations.undo(before.obligations, team);
        sums.undo(&before.shifts, team);
        guards.undo(before.guards, team);
        let opened = before.count..*count;
        (*count, *count_before, *registry) = (before.count, before.count, earlier);
        team.map(shards.iter_mut().zip(before.shards), |(shard, log)| shard.undo(log));
        if !opened.is_empty() {
            for index in opened.start as usize / segment::ACCOUNTS..segments_for(opened.end) {
                let kept = (opened.start as usize).saturating_sub(index * segment::ACCOUNTS);
                self.segment_mut(index).clear_tree_beyond(kept);
            }
            // The nodes that the opened accounts shared with older ones are all above the last of those.
            if let Some(last) = (opened.start as u32).checked_sub(1) {
                self.shards[Place::of(last).shard].mark_changed(last);
            }
        }
        team.map(&mut self.shards, |shard| shard.rehash(self.count));
        self.top = top_tree(self.segment_roots());
    }

    #[inline]
    fn find(&self, id: AccountId) -> Option<(&Segment, u16)> {
        (id.0 < self.count).then(|| {
            let Place { shard, segment, offset } = Place::of(id.0 as u32);
            (&self.shards[shard].segments[segment], offset)
        })
    }

    pub(crate) fn account(&self, id: AccountId) -> Option<Account> {
        self.find(id).map(|(segment, offset)| segment.image(offset).account())
    }

    pub(crate) fn prove(&self, id: AccountId, summary: StateSummary) -> AccountProof {
        let mut path = merkle::Path { index: id.0 / PER_LEAF as u64, siblings: Vec::new() };
        let mut neighbours = Vec::new();
        if let Some((segment, offset)) = self.find(id) {
            let leaf = usize::from(offset) / PER_LEAF;
            neighbours.extend(segment.leaf(leaf).as_chunks().0.iter().copied().map(Record));
            neighbours.remove(usize::from(offset) % PER_LEAF);
            path.siblings.extend(segment.siblings(leaf));
            path.siblings.extend(self.top.path(id.0 as usize / segment::ACCOUNTS).siblings);
        }
        AccountProof { id, account: self.account(id), neighbours, path, summary }
    }
}

impl Store for Accounts {
    type Key = Balance;
    type Shard = Shard;

    #[inline]
    fn shards(&self) -> &[Shard] {
        &self.shards
    }

    #[inline]
    fn shards_mut(&mut self) -> &mut [Shard] {
        &mut self.shards
    }

    #[inline]
    fn shard_of(balance: Balance) -> usize {
        Place::of(balance.account()).shard
    }

    #[inline]
    fn prefetch(&self, hints: impl Iterator<Item = Balance>) {
        segment::prefetch_balances(hints.filter_map(|balance| {
            let (segment, offset) = self.find(AccountId(balance.account().into()))?;
            Some((segment, offset, balance.asset()))
        }));
    }

    #[inline]
    fn prefetch_context(&self, hints: impl Iterator<Item = Balance>) {
        for (segment, offset) in
            hints.filter_map(|balance| self.find(AccountId(balance.account().into())))
        {
            prefetch(segment.record(offset));
        }
    }
}

impl Books for Accounts {
    #[inline]
    fn registry(&self) -> &Registry {
        &self.registry
    }

    fn registry_mut(&mut self) -> &mut Registry {
        Arc::make_mut(&mut self.registry)
    }

    fn accounts(&self) -> u64 {
        self.count
    }

    #[inline]
    fn standing(&self, id: AccountId) -> Option<Standing> {
        self.find(id).map(|(segment, offset)| segment.standing(offset))
    }

    fn set_standing(&mut self, id: AccountId, standing: Standing) {
        self.shards[Place::of(id.0 as u32).shard].set_standing(id.0 as u32, standing);
    }

    fn open_account(&mut self, member: PartyId) {
        let Place { shard, segment, .. } = Place::of(self.count as u32);
        if segment == self.shards[shard].segments.len() {
            self.shards[shard].segments.push(Segment::new(&self.arena));
        }
        self.set_standing(AccountId(self.count), Standing::new(member));
        self.count += 1;
    }

    fn holding_changes(&self) -> impl Iterator<Item = HoldingChange> {
        self.shards.iter().flat_map(|shard| &shard.holding_changes).copied()
    }

    fn scratch(&mut self, value: u64) -> Balance {
        let scratch = &mut self.shards[Self::shard_of(Balance::scratch(0))].scratch;
        scratch.push(value);
        Balance::scratch(scratch.len() as u32 - 1)
    }

    #[inline]
    fn find_kept(&self, trades: &[TradeKey], pending: &mut Vec<PendingSide>) -> Vec<KeptAs> {
        self.instructions.find(trades, pending)
    }

    fn keep(&mut self, kept: Vec<Vec<Keeping<'_>>>, team: Team<'_>) {
        self.instructions.keep(kept, team);
    }

    fn take_overdue(&mut self, now: Timestamp, most: usize, team: Team<'_>) -> Overdue {
        self.instructions.take_overdue(now, most, team)
    }

    #[inline]
    fn find_owed(&self, id: &Digest) -> Option<&Owed> {
        self.obligations.find(id)
    }

    #[inline]
    fn prefetch_owed<'a>(&self, ids: impl Iterator<Item = &'a Digest> + Clone) {
        self.obligations.prefetch(ids);
    }

    fn change_owed<U: Sync, O: Send>(
        &mut self,
        updates: &[U],
        id: impl Fn(&U) -> &Digest + Sync,
        apply: impl Fn(&U, &mut Option<Owed>) -> Option<O> + Sync,
        team: Team<'_>,
    ) -> Vec<O> {
        let (outputs, shifts) = self.obligations.change(updates, id, apply, team);
        self.sums.note(shifts);
        outputs
    }

    fn sums(&self) -> &Sums {
        &self.sums
    }

    fn sums_mut(&mut self) -> &mut Sums {
        &mut self.sums
    }

    fn owed_in_turn(&self, now: Timestamp, most: usize) -> Vec<Digest> {
        self.obligations.in_turn(now, most)
    }

    fn find_guard(&self, key: GuardKey) -> Option<GuardRecord> {
        self.guards.find(key)
    }

    fn keep_guard(&mut self, key: GuardKey, party: PartyId, record: GuardRecord) {
        self.guards.keep(key, party, record);
    }

    fn take_overdue_ids(&mut self, now: Timestamp, most: usize) -> Vec<PartyId> {
        self.guards.take_overdue(now, most)
    }

    /// A segment that this leaves empty waits, outside the tree, for the next account.
    fn unopen_account(&mut self) {
        self.count -= 1;
        self.set_standing(AccountId(self.count), Standing::new(PartyId(0)));
    }
}
