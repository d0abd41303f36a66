//! The slots of one shard's obligations by id, by place and by member. An addition to a net changes none of these.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use itertools::Either;
use tallyrun_ledger::Owed;
use tallyrun_protocol::{Digest, DuePlace, Timestamp, api::ObligationFilter};

use crate::free_slots::FreeSlots;
use crate::page_tree::Slot;
use crate::slot_table::SlotTable;

#[derive(Default)]
pub(super) struct Index {
    pub free: FreeSlots,
    pub by_id: SlotTable,
    /// Those that are open, and those that are due. All of the second have earlier places.
    queues: [BTreeMap<PlaceKey, Slot>; 2],
    by_member: BTreeMap<(u32, PlaceKey), Slot>,
    /// Those that a line has kept from lapsing, by their next turns, and their places. They come first among
    /// those that are due.
    renewed: BTreeMap<(Timestamp, PlaceKey), Slot>,
    renewed_places: BTreeSet<PlaceKey>,
}

/// A [`DuePlace`] in the same order, and without padding.
type PlaceKey = [u32; 5];

fn place_key(DuePlace { time, height, index }: DuePlace) -> PlaceKey {
    [(time.0 >> 32) as u32, time.0 as u32, (height.0 >> 32) as u32, height.0 as u32, index]
}

/// All that the index knows of an obligation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Keys {
    id: Digest,
    place: PlaceKey,
    members: [u32; 2],
    is_due: bool,
    /// Its next turn, if it has been renewed.
    renewed_until: Option<Timestamp>,
}

impl Keys {
    #[inline]
    pub(super) fn of(line: &Option<Owed>) -> Option<Self> {
        let owed @ Owed { id, place, sides, due_since, .. } = line.as_ref()?;
        let members = sides.map(|side| side.member);
        let renewed_until = (owed.renewals > 0).then(|| owed.next_turn());
        Some(Self {
            id: *id,
            place: place_key(*place),
            members,
            is_due: due_since.is_some(),
            renewed_until,
        })
    }
}

impl Index {
    pub(super) fn replace(&mut self, slot: Slot, old: Option<Keys>, new: Option<Keys>) {
        let is_another = old.map(|old| old.id) != new.map(|new| new.id);
        if let Some(Keys { id, place, members, is_due, renewed_until }) = old {
            self.queues[usize::from(is_due)].remove(&place);
            if let Some(turn) = renewed_until {
                self.renewed.remove(&(turn, place));
                self.renewed_places.remove(&place);
            }
            if is_another {
                self.free.release(slot);
                self.by_id.remove(&id, slot);
                members.into_iter().for_each(|member| _ = self.by_member.remove(&(member, place)));
            }
        }
        if let Some(Keys { id, place, members, is_due, renewed_until }) = new {
            self.queues[usize::from(is_due)].insert(place, slot);
            if let Some(turn) = renewed_until {
                self.renewed.insert((turn, place), slot);
                self.renewed_places.insert(place);
            }
            if is_another {
                self.free.occupy(slot);
                self.by_id.insert(&id, slot);
                self.by_member.extend(members.map(|member| ((member, place), slot)));
            }
        }
    }

    /// Those that are due, in the order of their places.
    pub(super) fn never_renewed(&self) -> impl Iterator<Item = Slot> {
        let start = self.renewed_places.last().map_or(Unbounded, |&place| Excluded(place));
        self.queues[1].range((start, Unbounded)).map(|(_, &slot)| slot)
    }

    /// In the order of their next turns.
    pub(super) fn renewed(&self) -> impl Iterator<Item = Slot> {
        self.renewed.values().copied()
    }

    /// In the order of their places, whatever their ids.
    pub(super) fn list(&self, filter: ObligationFilter) -> impl Iterator<Item = Slot> {
        let ObligationFilter { id: _, member, due, after } = filter;
        let [open, fallen_due] = &self.queues;
        let last_due = fallen_due.last_key_value().map(|(&place, _)| place);
        let after = after.map(place_key).max(last_due.filter(|_| due == Some(false)));
        let start = after.map_or(Included([0; _]), Excluded);
        let entries = match member {
            None => Either::Left(
                fallen_due.range((start, Unbounded)).chain(open.range((start, Unbounded))),
            ),
            Some(member) => {
                // No party has the id `u32::MAX`, so its list is empty.
                let member = u32::try_from(member.0).unwrap_or(u32::MAX);
                let later = self.by_member.range((start.map(|place| (member, place)), Unbounded));
                let own = later.take_while(move |(key, _)| key.0 == member);
                Either::Right(own.map(|((_, place), slot)| (place, slot)))
            }
        };
        let wanted =
            entries.take_while(move |&(&place, _)| due != Some(true) || Some(place) <= last_due);
        wanted.map(|(_, &slot)| slot)
    }
}
