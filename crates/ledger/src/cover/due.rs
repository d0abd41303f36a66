//! The second count of a mandate: what falls due on each day.
//!
//! A venue could otherwise book a day's limit on each of 31 days, all for one date. A later day's counters are made
//! only if the block books for that day. Today has a second count only if earlier days have booked for it, since
//! the count of what was signed today has everything else.

use tallyrun_protocol::{Outcome, PartyId, Timestamp};

use super::{PROTOCOL, Running};
use crate::changes::Changes;
use crate::mandate::{self, Leg};
use crate::movement::Failure;
use crate::{Balance, Books, Registry};
use tallyrun_executor::View;

/// One count of one mandate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key {
    pub member: PartyId,
    pub venue: PartyId,
    pub day: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Counters {
    /// Whether a mandate with a daily limit may be in force, under a protocol version that has this count.
    are_needed: bool,
    open: foldhash::HashMap<Key, Counter>,
}

/// Each array has an item for each [`Leg`].
#[derive(Clone, Copy, Debug)]
struct Counter {
    limits: [Option<u64>; 2],
    used_before: [u64; 2],
    left: [Option<Balance>; 2],
}

impl Counter {
    fn used(&self, books: &impl Books) -> [u64; 2] {
        mandate::used_by_now(books, self.used_before, (self.limits, self.left))
    }
}

pub(super) fn open_block(books: &mut impl Books) {
    let registry = books.registry_mut();
    if registry.epoch().protocol < PROTOCOL {
        return;
    }
    let are_needed = registry.mandates().any(mandate::Grant::is_counted);
    registry.running.due.are_needed = are_needed;
    let today = registry.running.now.day();
    let booked = registry.cover.members().flat_map(|(member, record)| {
        let of_today = record.due.range((today, PartyId(0))..(today + 1, PartyId(0)));
        of_today.map(move |(&(day, venue), _)| Key { member, venue, day })
    });
    for key in Vec::from_iter(booked) {
        open(books, &mut Changes::default(), key);
    }
}

/// It must follow each grant of a mandate.
pub(crate) fn regrant(
    books: &mut impl Books,
    changes: &mut Changes,
    member: PartyId,
    venue: PartyId,
) {
    let registry = books.registry_mut();
    registry.running.due.are_needed = registry.epoch().protocol >= PROTOCOL;
    let key = Key { member, venue, day: registry.running.now.day() };
    if stored(registry, key).is_some() {
        open(books, changes, key);
    }
}

/// Makes the counters for the mandate's present limits, unless they are there. It must come before each `book`
/// for a later day.
pub(crate) fn open(books: &mut impl Books, changes: &mut Changes, key: Key) {
    let registry = books.registry();
    let Some(grant) = registry.mandate(key.member, key.venue) else { return };
    let limits = grant.daily_limits();
    let earlier = registry.running.due.open.get(&key).copied();
    if earlier.is_some_and(|counter| counter.limits == limits) {
        return;
    }
    let used_before = earlier.map(|counter| counter.used(books)).or(stored(registry, key));
    let used_before = used_before.unwrap_or_default();
    let left = mandate::counters_for(books, limits, used_before);
    books.registry_mut().running.due.open.insert(key, Counter { limits, used_before, left });
    changes.on_undo(move |registry| {
        let open = &mut registry.running.due.open;
        open.remove(&key);
        open.extend(earlier.map(|counter| (key, counter)));
    });
}

fn stored(registry: &Registry, Key { member, venue, day }: Key) -> Option<[u64; 2]> {
    registry.cover.member(member)?.due.get(&(day, venue)).copied()
}

/// Takes an amount that a venue has signed for a member from the count of the day on which it falls due, if that
/// has one. Without a date it is today.
#[inline]
pub(crate) fn charge<B: Books>(
    view: &mut impl View<B, Failure>,
    ([member, venue], date): ([PartyId; 2], Option<Timestamp>),
    (leg, amount): (Leg, u64),
    position: u16,
) {
    let Running { now, due, .. } = &view.store().registry().running;
    let key = Key { member, venue, day: date.unwrap_or(*now).day() };
    if let Some(left) = due.open.get(&key).and_then(|counter| counter.left[leg as usize]) {
        view.debit(left, amount, Failure { position, outcome: Outcome::MandateExceeded });
    }
}

/// Keeps the counts, and forgets those of days that have passed.
pub(super) fn close_block(books: &mut impl Books) {
    let registry = books.registry();
    let today = registry.running.now.day();
    let counts = registry.running.due.open.iter().map(|(&key, counter)| (key, counter.used(books)));
    let is_new = |&(key, used): &(Key, _)| used != stored(registry, key).unwrap_or_default();
    let changed = Vec::from_iter(counts.filter(is_new));
    let outdated = registry.cover.members().filter_map(|(member, record)| {
        record.due.keys().next().is_some_and(|&(day, _)| day < today).then_some(member)
    });
    let outdated = Vec::from_iter(outdated);
    let cover = &mut books.registry_mut().cover;
    for (Key { member, venue, day }, used) in changed {
        cover.edit(member).due.insert((day, venue), used);
    }
    for member in outdated {
        cover.edit(member).due.retain(|&(day, _), _| day >= today);
    }
}

impl Running {
    /// Whether a `book` of this block can need a counter for a later day.
    #[inline]
    pub(crate) fn counts_by_date(&self) -> bool {
        self.due.are_needed
    }
}
