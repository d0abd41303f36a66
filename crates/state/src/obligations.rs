//! The obligations that have not ended, under the state root.
//!
//! Its id puts each in one of several shards. Those have nothing in common, so a block changes and hashes
//! them on several threads, and the nets of one clearing house spread over all.

mod index;
mod page;
mod shard;

use itertools::Itertools;
use tallyrun_executor::{Engine, Team};
use tallyrun_ledger::{Owed, Position, Shifts, Sums};
use tallyrun_protocol::{Digest, Timestamp, api::ObligationFilter};

pub(crate) use self::page::{HashedPage, Lines};
use self::shard::{Overwritten, Shard};
use crate::page_tree::Slot;

/// This gives the state's root its shape, so changing it makes a new version of the protocol.
const SHARDS: usize = 32;
/// How many obligations are asked of memory at once.
const STRIDE: usize = 32;

#[derive(Default)]
pub(crate) struct Obligations {
    shards: Box<[Shard; SHARDS]>,
    /// As of the last rehash.
    digest: Option<Digest>,
}

pub(crate) type Undo = [Overwritten; SHARDS];

/// The number of a page's shard, and the root of its tree.
pub(crate) type PageRoot = (u8, Digest);

/// Nothing while there are none.
pub(crate) fn digest_of(pages: &[PageRoot]) -> Option<Digest> {
    (!pages.is_empty()).then(|| Digest::of("obligations", pages))
}

#[inline]
/// Those that the block wrote, by shard.
pub(crate) fn slots_of(undo: &Undo) -> Vec<Vec<Slot>> {
    undo.iter().map(|shard| shard.iter().map(|&(slot, _)| slot).collect()).collect()
}

fn shard_of(id: &Digest) -> usize {
    usize::from(id.0[0]) % SHARDS
}

impl Obligations {
    /// Each page comes with the number of its shard.
    pub(crate) fn from_pages(
        pages: impl IntoIterator<Item = (u8, HashedPage)>,
        team: Team<'_>,
    ) -> Self {
        let mut parts: [Vec<HashedPage>; SHARDS] = Default::default();
        pages.into_iter().for_each(|(shard, page)| parts[usize::from(shard)].push(page));
        let mut all = Self::default();
        team.map(all.shards.iter_mut().zip(parts), |(shard, pages)| *shard = Shard::new(pages));
        Self { digest: digest_of(&all.page_roots()), ..all }
    }

    #[inline]
    pub(crate) fn find(&self, id: &Digest) -> Option<&Owed> {
        self.shards[shard_of(id)].find(id)
    }

    #[inline]
    pub(crate) fn prefetch<'a>(&self, ids: impl Iterator<Item = &'a Digest> + Clone) {
        ids.clone().for_each(|id| self.shards[shard_of(id)].prefetch_entry(id));
        ids.for_each(|id| self.shards[shard_of(id)].prefetch_line(id));
    }

    /// As [`Books::change_owed`](tallyrun_ledger::Books::change_owed), with what that means for the [`Sums`].
    pub(crate) fn change<U: Sync, O: Send>(
        &mut self,
        updates: &[U],
        id: impl Fn(&U) -> &Digest + Sync,
        apply: impl Fn(&U, &mut Option<Owed>) -> Option<O> + Sync,
        team: Team<'_>,
    ) -> (Vec<O>, Vec<Shifts>) {
        let pieces = team.map(team.split(updates.len(), 2 * SHARDS * STRIDE), |range| {
            let mut by_shard: [Vec<(usize, Digest)>; SHARDS] = Default::default();
            for (at, &id) in range.map(|at| (at, id(&updates[at]))) {
                by_shard[shard_of(&id)].push((at, id));
            }
            by_shard
        });
        let own = |shard: usize| pieces.iter().map(move |piece| &piece[shard]);
        let named = (self.shards.iter_mut().enumerate())
            .filter(|&(number, _)| own(number).any(|some| !some.is_empty()));
        let changed = team.map(named, |(number, shard)| {
            let mut outputs = Vec::new();
            let mut shifts = Shifts::with_capacity(own(number).map(Vec::len).sum());
            for stride in own(number).flat_map(|some| some.chunks(STRIDE)) {
                stride.iter().for_each(|(_, id)| shard.prefetch_entry(id));
                stride.iter().for_each(|(_, id)| shard.prefetch_line(id));
                for &(at, ref id) in stride {
                    let output = shard.change(id, |line| {
                        let before = line.as_ref().map(Position::of);
                        let output = apply(&updates[at], line);
                        shifts.note(before, line.as_ref().map(Position::of));
                        output
                    });
                    outputs.extend(output.map(|output| (at, output)));
                }
            }
            (outputs, shifts)
        });
        let (outputs, shifts): (Vec<_>, _) = changed.into_iter().unzip();
        let in_order = outputs.into_iter().kmerge_by(|one, other| one.0 < other.0);
        (in_order.map(|(_, output)| output).collect(), shifts)
    }

    /// Adds them all up.
    pub(crate) fn sums(&self) -> Sums {
        let pages = self.shards.iter().map(|shard| shard.pages().len() as u64).sum::<u64>();
        Sums::of(self.iter(), crate::builders(pages * 4_096).team(usize::MAX))
    }

    /// As [`Books::owed_in_turn`](tallyrun_ledger::Books::owed_in_turn).
    pub(crate) fn in_turn(&self, now: Timestamp, most: usize) -> Vec<Digest> {
        let has_turn = |owed: &&Owed| owed.next_turn() <= now;
        let open = self.list(ObligationFilter { due: Some(false), ..Default::default() });
        let due = self
            .shards
            .iter()
            .map(Shard::never_renewed)
            .kmerge_by(|one, other| one.place < other.place);
        let turn = |owed: &Owed| (owed.next_turn(), owed.place);
        let renewed =
            self.shards.iter().map(Shard::renewed).kmerge_by(|one, other| turn(one) < turn(other));
        let in_turn = open
            .take_while(has_turn)
            .chain(due.take_while(has_turn))
            .chain(renewed.take_while(has_turn));
        in_turn.take(most).map(|owed| owed.id).collect()
    }

    /// In the order of their places.
    pub(crate) fn list(&self, filter: ObligationFilter) -> impl Iterator<Item = &Owed> {
        let lists = self.shards.iter().map(move |shard| shard.list(filter));
        lists.kmerge_by(|one, other| one.place < other.place)
    }

    /// In no order that means anything.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Owed> {
        self.shards.iter().flat_map(Shard::pages).flat_map(|lines| lines.iter().flatten())
    }

    pub(crate) fn rehash(&mut self, team: Team<'_>) {
        let changed = self.shards.iter_mut().filter(|shard| shard.has_changed());
        if !team.map(changed, Shard::rehash).is_empty() {
            self.digest = digest_of(&self.page_roots());
        }
    }

    /// Returns what has been overwritten since the last call.
    pub(crate) fn end_block(&mut self) -> Undo {
        self.shards.each_mut().map(Shard::take_overwritten)
    }

    pub(crate) fn undo(&mut self, overwritten: Undo, team: Team<'_>) {
        let changed = self.shards.iter_mut().zip(overwritten).filter(|(_, log)| !log.is_empty());
        team.map(changed, |(shard, log)| shard.undo(log));
        self.rehash(team);
    }

    pub(crate) fn digest(&self) -> Option<Digest> {
        self.digest
    }

    pub(crate) fn line(&self, shard: usize, slot: Slot) -> &Option<Owed> {
        self.shards[shard].line(slot)
    }

    pub(crate) fn page_roots(&self) -> Vec<PageRoot> {
        let shards = self.shards.iter().zip(0..);
        shards.flat_map(|(shard, number)| shard.roots().map(move |root| (number, root))).collect()
    }

    /// For a snapshot. A page is copied if it changes while that still has it.
    pub(crate) fn share_pages(&self) -> Vec<Lines> {
        self.shards.iter().flat_map(Shard::pages).cloned().collect()
    }
}
