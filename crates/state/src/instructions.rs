//! The instructions that the ledger keeps, under the state root.
//!
//! The hash of its trade puts each in one of several shards. Those have nothing in common, so a block
//! changes and hashes them on several threads.

mod dues;
mod line;
mod lists;
mod page;
mod shard;

use itertools::Itertools;
use tallyrun_executor::{Engine, Team};
use tallyrun_ledger::{Keeping, KeptAs, Overdue, TradeKey};
use tallyrun_protocol::api::{PendingSide, Whose};
use tallyrun_protocol::{Digest, Height, PartyId, Timestamp};
use triomphe::Arc;

use self::dues::{Found, start_of};
use self::line::{Line, Lines, Queue};
pub(crate) use self::page::Page;
use self::shard::{Overwritten, Shard};
use crate::page_tree::{LINES, PageTree, Slot, place_of};

/// This gives the state's root its shape, so changing it makes a new version of the protocol.
const SHARDS: usize = 16;
/// How many items a loop asks memory for at once, before it works through them.
const STRIDE: usize = 32;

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

/// For a loop whose items each take four steps through memory: the item that is due for each step. What
/// one step has asked for then comes while other items are worked on.
#[inline]
fn staggered(items: usize) -> impl Iterator<Item = [Option<usize>; 4]> {
    const GAP: usize = 6;
    let turns = if items == 0 { 0 } else { items + 3 * GAP };
    (0..turns).map(move |turn| {
        let due = |step: usize| Some(turn.wrapping_sub(step * GAP)).filter(|&item| item < items);
        [due(0), due(1), due(2), due(3)]
    })
}

impl Instructions {
    /// Each page comes with the number of its shard.
    pub(crate) fn from_pages(pages: Vec<(u8, (Arc<Page>, PageTree))>) -> Self {
        let builders = crate::builders((8 * pages.len() * LINES) as u64);
        let mut parts: [Vec<_>; SHARDS] = Default::default();
        for (shard, page) in pages {
            parts[usize::from(shard)].push(page);
        }
        let built = builders.team(SHARDS).map(parts, Shard::from_pages);
        let shards = built.into_iter().collect_array().expect("each was built");
        let instructions = Self { shards, digest: Digest::ZERO };
        Self { digest: digest_of(&instructions.page_roots()), ..instructions }
    }

    /// What is kept of each trade. The sides that are pending are appended to `pending`.
    pub(crate) fn find(&self, trades: &[TradeKey], pending: &mut Vec<PendingSide>) -> Vec<KeptAs> {
        let shard = |trade| &self.shards[shard_of(trade)];
        let (mut all_kept, mut likely) =
            (Vec::with_capacity(trades.len()), vec![None; trades.len()]);
        for [first, second, third, last] in staggered(trades.len()) {
            first.inspect(|&at| shard(trades[at]).prefetch_entry(trades[at]));
            second.inspect(|&at| likely[at] = shard(trades[at]).prefetch_likely_line(trades[at]));
            if let Some(at) = third {
                likely[at].inspect(|&slot| shard(trades[at]).prefetch_terms(slot));
            }
            if let Some(at) = last {
                let find = |slot| shard(trades[at]).find(trades[at], slot, pending);
                all_kept.push(likely[at].map_or(KeptAs::Nothing, find));
            }
        }
        all_kept
    }

    /// Each piece is encoded and hashed where its instructions lie together, so a shard reads only its own lines.
    pub(crate) fn keep(&mut self, pieces: Vec<Vec<Keeping<'_>>>, team: Team<'_>) {
        let sorted = team.map(pieces, |piece| Lines::of::<SHARDS>(&piece, shard_of));
        team.map(self.shards.iter_mut().enumerate(), |(number, shard)| {
            shard.keep(sorted.iter().flat_map(|parts| parts[number].iter()));
        });
    }

    pub(crate) fn take_overdue(&mut self, now: Timestamp, most: usize, team: Team<'_>) -> Overdue {
        let mut taken = Overdue::default();
        for queue in [Queue::Pending, Queue::Ended] {
            let mut has_more = self.shards.iter().any(|shard| shard.may_be_overdue(queue, now));
            while has_more && taken.count() < most {
                has_more = self.take_first(queue, (now, most - taken.count()), &mut taken, team);
            }
        }
        taken
    }

    /// Takes some of the first that are overdue, and `room` at most. Returns whether others may be left.
    fn take_first(
        &mut self,
        queue: Queue,
        (now, room): (Timestamp, usize),
        taken: &mut Overdue,
        team: Team<'_>,
    ) -> bool {
        // A little more than a shard's share is nearly always enough.
        let wanted = room.div_ceil(SHARDS) * 9 / 8 + 2 * STRIDE;
        let found = team.map(&mut self.shards, |shard| shard.find_overdue(queue, now, wanted));
        let count: usize = found.iter().map(|found| found.slots.len()).sum();
        if count == 0 {
            return false;
        }
        let mut limit = found.iter().map(|found| found.limit).fold(start_of(now), Ord::min);
        if count > room {
            let all = found.iter().flat_map(|found| &found.slots).map(|&(due, _)| due);
            limit = limit.min(*Vec::from_iter(all).select_nth_unstable(room).1);
        }
        let parts = team.map(self.shards.iter_mut().zip(found), |(shard, found)| {
            shard.remove(queue, Found { limit, ..found })
        });
        for part in parts {
            taken.pending.extend(part.pending);
            taken.ended.extend(part.ended);
        }
        limit < start_of(now)
    }

    /// In the order of their arrival, from the height and the index `first` on.
    pub(crate) fn pending_for(
        &self,
        member: PartyId,
        (whose, dated): (Whose, bool),
        first: (Height, u32),
    ) -> impl Iterator<Item = PendingSide> {
        let kinds = [false].into_iter().chain(dated.then_some(true));
        let lists = (self.shards.iter().cartesian_product(kinds))
            .map(|(shard, dated)| shard.pending_for((member, whose, dated), first));
        let arrival = |line: &Line<'_>| (line.due().height, line.due().index);
        lists.kmerge_by(move |one, other| arrival(one) < arrival(other)).filter_map(Line::pending)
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

    pub(crate) fn page_roots(&self) -> Vec<PageRoot> {
        let shards = self.shards.iter().zip(0..);
        shards.flat_map(|(shard, number)| shard.roots().map(move |root| (number, root))).collect()
    }

    /// Appends the bytes that the slot has in a snapshot.
    pub(crate) fn encode(&self, shard: usize, slot: Slot, out: Vec<u8>) -> Vec<u8> {
        let (page, line) = place_of(slot);
        self.shards[shard].pages().get(page).map_or(Line::FREE, |page| page.line(line)).encode(out)
    }

    /// For a snapshot. A page is copied if it changes while that still has it.
    pub(crate) fn share_pages(&self) -> Vec<Arc<Page>> {
        self.shards.iter().flat_map(Shard::pages).cloned().collect()
    }
}

#[cfg(test)]
mod tests;
