//! The instructions that the ledger keeps, under the state root.
//!
//! The hash of its trade puts each in one of several shards. Those have nothing in common, so a block
//! changes and hashes them on several threads.

mod page;
mod shard;

use itertools::Itertools;
use tallyrun_executor::Team;
use tallyrun_ledger::{Due, Kept, TradeKey};
use tallyrun_protocol::api::{PendingInstruction, Whose};
use tallyrun_protocol::{Digest, Height, PartyId, Timestamp};

pub(crate) use self::page::{Lines, Page};
use self::shard::{Overwritten, Queue, Shard};

/// This gives the state's root its shape, so changing it makes a new version of the protocol.
const SHARDS: usize = 16;

pub(crate) struct Instructions {
    shards: [Shard; SHARDS],
    /// As of the last rehash.
    digest: Digest,
}

pub(crate) type Undo = [Overwritten; SHARDS];

/// The number of a page's shard, and the root of its tree.
pub(crate) type PageRoot = (u8, Digest);

pub(crate) fn digest_of(pages: &[PageRoot]) -> Digest {
    Digest::of("instructions", pages)
}

fn shard_of(trade: TradeKey) -> usize {
    usize::from(trade.0.0[0]) % SHARDS
}

impl Instructions {
    /// The pages must be hashed, and each comes with the number of its shard.
    pub(crate) fn from_pages(pages: impl IntoIterator<Item = (u8, Page)>) -> Self {
        let mut shards: [Shard; SHARDS] = Default::default();
        for (shard, page) in pages {
            shards[usize::from(shard)].add_page(page);
        }
        let instructions = Self { shards, digest: Digest::ZERO };
        Self { digest: digest_of(&instructions.page_roots()), ..instructions }
    }

    #[inline]
    pub(crate) fn find(&self, trade: TradeKey) -> Option<&Kept> {
        self.shards[shard_of(trade)].find(trade)
    }

    pub(crate) fn keep(&mut self, kept: Vec<Kept>, team: Team<'_>) {
        let mut parts: [Vec<Kept>; SHARDS] = Default::default();
        for kept in kept {
            parts[shard_of(kept.trade)].push(kept);
        }
        let changed = self.shards.iter_mut().zip(parts).filter(|(_, part)| !part.is_empty());
        team.map(changed, |(shard, part)| part.into_iter().for_each(|kept| shard.keep(kept)));
    }

    pub(crate) fn take_overdue(
        &mut self,
        now: Timestamp,
        most: usize,
        team: Team<'_>,
    ) -> Vec<Kept> {
        let mut taken = Vec::new();
        for queue in [Queue::Pending, Queue::Ended] {
            let (mut limit, room) =
                (Due { time: now, height: Height(0), index: 0 }, most - taken.len());
            let dues =
                || self.shards.iter().map(|shard| shard.due_before(queue, limit).take(room + 1));
            match dues().map(Iterator::count).sum::<usize>() {
                0 => continue,
                overdue if overdue > room => {
                    limit = *dues().kmerge().nth(room).expect("it was counted")
                }
                _ => {}
            }
            let parts = team.map(&mut self.shards, |shard| shard.take_before(queue, limit));
            taken.extend(parts.into_iter().flatten());
        }
        taken
    }

    /// In the order of their arrival, from the height and the index `first` on.
    pub(crate) fn pending_for(
        &self,
        member: PartyId,
        whose: Whose,
        first: (Height, u32),
    ) -> impl Iterator<Item = PendingInstruction> {
        let lists = self.shards.iter().map(|shard| shard.pending_for(member, whose, first));
        lists.kmerge_by(|a, b| (a.height, a.index) < (b.height, b.index)).copied()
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
        team.map(self.shards.iter_mut().zip(overwritten), |(shard, log)| shard.undo(log));
        self.rehash(team);
    }

    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }

    fn pages(&self) -> impl Iterator<Item = (u8, &Page)> {
        let shards = self.shards.iter().zip(0..);
        shards.flat_map(|(shard, number)| shard.pages().iter().map(move |page| (number, page)))
    }

    pub(crate) fn page_roots(&self) -> Vec<PageRoot> {
        self.pages().map(|(shard, page)| (shard, page.root())).collect()
    }

    /// For a snapshot. A page is copied if it changes while that still has it.
    pub(crate) fn share_pages(&self) -> Vec<Lines> {
        self.pages().map(|(_, page)| page.lines().clone()).collect()
    }
}
