//! Five seats take turns, for as long as a majority consents to that.
//!
//! The seats pass from validator to validator, but stand still for long after an eviction. So liars' bad turns come
//! at a rate that does not depend on how many lie. Liars may come to hold every seat, so the seats have only a
//! lease, and the views beyond it go by a plain rotation. `docs/internals/liveness.md` has the bound that this gives.

use serde::{Deserialize, Serialize};

use super::{
    petition::Petitions,
    rotation::{self, HISTORY_LASTS_VIEWS, benched, missed, order, without_history},
};
use crate::{
    Block, Committee, Schedule, Signers, ValidatorId, View,
    timing::{
        LEASE_VIEWS, LONGEST_STANDSTILL_BLOCKS, PARDON_EVERY_BLOCKS, STANDSTILL_BLOCKS,
        TURNOVER_BLOCKS,
    },
};

pub const SEATS: usize = 5;
/// In a smaller network the seats would be most of those who may lead.
pub const LEAST_VALIDATORS: usize = 16;
/// A new network's validators start one by one, so its first lease is long.
const FIRST_LEASE: View = View(2 * LEASE_VIEWS);
/// Consents are of one epoch, so the next begins with a lease in which there is time to gather some.
const OPENING_LEASE: View = View(LEASE_VIEWS + 4);

/// The part of a [`Schedule`] that the roster adds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// View `v` belongs to seat `v % 5`.
    pub seats: [ValidatorId; SEATS],
    /// The last view that belongs to a seat.
    pub lease: View,
    /// Whether a block of this epoch has lengthened it.
    pub is_renewed: bool,
    /// In so many blocks the next seat passes on. That is more than the usual few during a standstill.
    pub turnover_in: u64,
    /// The seat that passes on next.
    pub passing: u8,
    /// The last validator that was given a vacant seat. The order goes on from there.
    pub newcomer: ValidatorId,
    /// Those on the bench whom a verdict has put there.
    pub convicted: Signers,
    /// Those that this block acts on.
    pub petitions: Petitions,
}

impl Roster {
    pub fn covers(&self, view: View) -> bool {
        view <= self.lease
    }

    /// Whether an eviction has stopped the turnover.
    pub fn stands_still(&self) -> bool {
        self.turnover_in > TURNOVER_BLOCKS
    }
}

/// A schedule with its roster at hand.
struct Draft<'a> {
    committee: &'a Committee,
    schedule: Schedule,
    roster: Roster,
}

pub(super) fn first(committee: &Committee) -> Schedule {
    let schedule = rotation::first(committee);
    let roster = Roster {
        seats: std::array::from_fn(|seat| without_history(committee, View(seat as u64))),
        lease: FIRST_LEASE,
        is_renewed: false,
        turnover_in: TURNOVER_BLOCKS,
        passing: 0,
        newcomer: without_history(committee, View(SEATS as u64 - 1)),
        convicted: Signers::default(),
        petitions: Petitions::default(),
    };
    Schedule { roster: Some(roster.into()), ..schedule }
}

/// The seats and their standstill outlast an epoch. Whoever has left, or has new keys and so new links, loses its seat.
pub(super) fn carry_over(closing: &Block, old: &Committee, new: &Committee) -> Schedule {
    let last = &closing.schedule;
    let stays = |id: ValidatorId| {
        new.is_validator(id)
            && old.record().seats.get(id.index()) == new.record().seats.get(id.index())
    };
    let mut schedule = rotation::carry_over(last, old, new);
    if new.is_validator(last.cursor) {
        schedule.cursor = last.cursor;
    }
    // Liars can end epochs, by replacing their keys. So only consents earn a new lease.
    let lease = match &last.roster {
        Some(roster) if !roster.is_renewed || has_lapsed(closing) => {
            View(roster.lease.since(closing.view))
        }
        _ => OPENING_LEASE,
    };
    let kept = last.roster.clone().or(first(new).roster).expect("the first schedule has one");
    let roster = Roster {
        lease,
        is_renewed: false,
        newcomer: if new.is_validator(kept.newcomer) { kept.newcomer } else { schedule.cursor },
        petitions: Petitions::default(),
        ..*kept
    };
    let mut draft = Draft { committee: new, schedule, roster };
    for holder in draft.roster.seats {
        if !stays(holder) || draft.is_benched(holder) {
            draft.unseat(holder, View(0));
        }
    }
    for view in [1, 2].map(View) {
        draft.schedule.next = [draft.schedule.next[1], draft.draw(view, draft.roster.covers(view))];
    }
    draft.finish()
}

pub(super) fn leader(committee: &Committee, parent: &Block, view: View) -> ValidatorId {
    match view.since(parent.view) {
        0 | 1 => parent.schedule.next[0],
        2 => parent.schedule.next[1],
        3..=HISTORY_LASTS_VIEWS => Draft::advanced(committee, parent, view).schedule.next[1],
        _ => without_history(committee, view),
    }
}

/// The other seats come first, since a deputy from elsewhere would be one more chance for a liar. The seat whose
/// turn is next is left to the lot.
pub(super) fn first_deputies(
    committee: &Committee,
    parent: &Block,
    view: View,
) -> impl Iterator<Item = ValidatorId> {
    let roster = parent.schedule.roster.iter();
    let seats = roster.flat_map(move |it| [3, 2, 4].map(|ahead| it.seats[seat_of(view + ahead)]));
    let benched = benched(committee, &parent.schedule);
    seats.filter(|id| !parent.schedule.next.contains(id) && !benched.contains(id))
}

pub(super) fn after(
    committee: &Committee,
    parent: &Block,
    view: View,
    author: ValidatorId,
    petitions: Petitions,
) -> Schedule {
    // As in the rotation, what this block says counts only beyond the next two views.
    let mut draft = Draft::advanced(committee, parent, view + 2);
    let (scheduled, missed) = (leader(committee, parent, view), missed(parent, view));
    let convicted = petitions.verdict.as_ref().map(|verdict| verdict.leader);
    for &leader in missed.iter().chain(&convicted) {
        draft.evict(leader, view);
    }
    let is_pardon = (parent.height + 1).0.is_multiple_of(PARDON_EVERY_BLOCKS);
    let bench = &mut draft.schedule.benched;
    let excess = bench.len().saturating_sub(committee.max_faulty());
    bench.drain(..excess.max(is_pardon.into()).min(bench.len()));
    if author != scheduled {
        draft.unseat(scheduled, view);
    }

    // One seat passes on at each pardon, so that no five keep the order for the whole of a standstill.
    draft.roster.turnover_in = draft.roster.turnover_in.saturating_sub(1);
    if draft.roster.turnover_in == 0 || is_pardon {
        draft.pass_seat_on(view);
    }
    // It runs from the oldest consent, so to replay one or to hold it back never lengthens it.
    if let Some(consents) = &petitions.consents
        && consents.oldest_view() + LEASE_VIEWS > draft.roster.lease
    {
        draft.roster.lease = consents.oldest_view() + LEASE_VIEWS;
        draft.roster.is_renewed = true;
    }
    // The rotation needs these, should the network shrink.
    let is_proven = |id: &ValidatorId| {
        (*id == author || parent.schedule.proven.contains(*id)) && !missed.contains(id)
    };
    draft.schedule.proven = committee.validators().filter(is_proven).collect();
    let is_convicted = |id: &ValidatorId| {
        Some(*id) == convicted || draft.roster.convicted.contains(*id) && !missed.contains(id)
    };
    draft.roster.convicted = draft.schedule.benched.iter().copied().filter(is_convicted).collect();
    draft.roster.petitions = petitions;
    draft.finish()
}

/// Whether the first view that `block` leaves open is beyond a roster's lease.
pub fn has_lapsed(block: &Block) -> bool {
    block.schedule.roster.as_ref().is_some_and(|roster| !roster.covers(block.view + 3))
}

pub(super) fn is_well_formed(committee: &Committee, roster: &Roster) -> bool {
    usize::from(roster.passing) < SEATS
        && roster.seats.iter().chain([&roster.newcomer]).all(|&id| committee.is_validator(id))
}

fn seat_of(view: View) -> usize {
    (view.0 % SEATS as u64) as usize
}

impl<'a> Draft<'a> {
    /// The parent's schedule, moved on until `view` is the later of the two that it fixes.
    fn advanced(committee: &'a Committee, parent: &Block, view: View) -> Self {
        let mut schedule = parent.schedule.clone();
        let roster = *schedule.roster.take().expect("the parent is well formed");
        let mut draft = Self { committee, schedule, roster };
        let ahead = view.since(parent.view);
        for steps in ahead.saturating_sub(HISTORY_LASTS_VIEWS).max(3)..=ahead {
            let view = parent.view + steps;
            let leader = if steps > HISTORY_LASTS_VIEWS {
                without_history(committee, view)
            } else {
                // Once every seat has failed to add a block, more turns for them would only prolong that.
                draft.draw(view, draft.roster.covers(view) && steps <= SEATS as u64)
            };
            draft.schedule.next = [draft.schedule.next[1], leader];
        }
        draft
    }

    /// Beyond the lease the turn goes along the order. Nothing else moves that cursor, so nobody can have an honest
    /// validator passed over. Each such leader takes its view's seat, so a lapse leaves five new ones.
    fn draw(&mut self, view: View, is_leased: bool) -> ValidatorId {
        let seat = seat_of(view);
        if !is_leased {
            let last = self.schedule.next[1];
            let leader = self.first_after(self.schedule.cursor, view, |id| id != last);
            self.schedule.cursor = leader;
            match self.roster.seats.iter().position(|&holder| holder == leader) {
                Some(held) => self.roster.seats.swap(held, seat),
                None => self.roster.seats[seat] = leader,
            }
        }
        self.roster.seats[seat]
    }

    fn evict(&mut self, leader: ValidatorId, view: View) {
        if !self.schedule.benched.contains(&leader) {
            let blocks = self.roster.turnover_in.saturating_add(STANDSTILL_BLOCKS);
            self.roster.turnover_in = blocks.min(LONGEST_STANDSTILL_BLOCKS);
        }
        self.schedule.benched.retain(|&benched| benched != leader);
        self.schedule.benched.push(leader);
        self.unseat(leader, view);
    }

    fn pass_seat_on(&mut self, view: View) {
        let seat = usize::from(self.roster.passing);
        self.unseat(self.roster.seats[seat], view);
        // By two, so that neighbours in the order do not lead one after the other.
        self.roster.passing = ((seat + 2) % SEATS) as u8;
        self.roster.turnover_in = self.roster.turnover_in.max(TURNOVER_BLOCKS);
    }

    fn unseat(&mut self, holder: ValidatorId, view: View) {
        let Some(seat) = self.roster.seats.iter().position(|&id| id == holder) else { return };
        let is_free = |id| !self.roster.seats.contains(&id) && !self.schedule.next.contains(&id);
        self.roster.newcomer = self.first_after(self.roster.newcomer, view, is_free);
        self.roster.seats[seat] = self.roster.newcomer;
    }

    /// The first in the order after `last` that fits and is not benched.
    fn first_after(
        &self,
        last: ValidatorId,
        view: View,
        fits: impl Fn(ValidatorId) -> bool,
    ) -> ValidatorId {
        let mut order = order(self.committee, view);
        let place = order.iter().position(|&id| id == last).expect("all are in the order");
        order.rotate_left(place + 1);
        let first = order.into_iter().find(|&id| fits(id) && !self.is_benched(id));
        first.expect("the bench, the seats and the next two leaders leave somebody")
    }

    fn is_benched(&self, id: ValidatorId) -> bool {
        benched(self.committee, &self.schedule).contains(&id)
    }

    fn finish(self) -> Schedule {
        Schedule { roster: Some(self.roster.into()), ..self.schedule }
    }
}
