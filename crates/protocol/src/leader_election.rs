//! Who leads: a function of the view and of the hashed fields of the block being extended.
//!
//! Validators lead in rotation. Each rotation skips up to f: those that are absent, and those that have
//! missed a turn. Nothing that one author writes into a block can make an honest validator be either.
//! Every constant here decides whether a block is valid, so all validators must have the same.

use serde::Serialize;
use strum::{IntoStaticStr, VariantNames};

use crate::{
    Block, Committee, Digest, Schedule, Signers, ValidatorId, View,
    timing::{ABSENT_AFTER_BLOCKS, PARDON_EVERY_BLOCKS, SHUFFLE_EVERY_VIEWS},
};

/// Whoever is late for a new network gets turns until enough blocks have called it absent, which takes fewer
/// than this many. Up to here, a turn that it misses does not bench it.
pub const STARTING_BLOCKS: u64 = 2 * ABSENT_AFTER_BLOCKS as u64;
/// After this many views without a block everybody leads, whatever chain a validator believes in.
const HISTORY_LASTS_VIEWS: u64 = 12;

/// Why a validator gets no turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum SkipReason {
    /// The recent blocks all say that it is not voting.
    Absent,
    /// The chain has no block for a view that it was to lead.
    MissedTurn,
}

pub fn first(committee: &Committee) -> Schedule {
    let next = [1, 2].map(|view| without_history(committee, View(view)));
    let spacer = committee.validators().next().expect("a committee is never empty");
    Schedule {
        next,
        cursor: next[1],
        spacer,
        absences: vec![0; committee.seats()],
        ..Schedule::default()
    }
}

/// The schedule with which an epoch begins. A new epoch pardons nobody, and does not try the dead again.
/// Whoever is new, or has new keys and so new links, counts as unproven, and does not lead first.
pub fn carry_over(last: &Schedule, old: &Committee, new: &Committee) -> Schedule {
    let stays = |id: &ValidatorId| {
        old.record().seats.get(id.index()) == Some(&new.record().seats[id.index()])
    };
    let staying = || new.validators().filter(stays);
    let anybody = new.validators().next().expect("a committee is never empty");
    let or_anybody = |id| if new.is_validator(id) { id } else { anybody };
    let mut schedule = Schedule {
        next: [ValidatorId(u16::MAX); 2],
        cursor: or_anybody(last.cursor),
        passed_over: 0,
        spacer: or_anybody(last.spacer),
        proven: staying().filter(|&id| last.proven.contains(id)).collect(),
        benched: last.benched.iter().copied().filter(|&id| new.is_validator(id)).collect(),
        absences: vec![0; new.seats()],
    };
    for id in staying().filter(|id| last.absences[id.index()] > 0).take(new.max_faulty()) {
        schedule.absences[id.index()] = last.absences[id.index()].min(absent_at(new));
    }
    for view in [1, 2].map(View) {
        schedule.next = [schedule.next[1], draw(new, &mut schedule, view)];
    }
    schedule
}

/// The leader of `view`, for a block that extends `parent`.
pub fn leader(committee: &Committee, parent: &Block, view: View) -> ValidatorId {
    match view.since(parent.view) {
        0 | 1 => parent.schedule.next[0],
        _ => advance(committee, parent, view).next[1],
    }
}

/// The parent's schedule, moved on until `view` is the later of the two that it fixes.
fn advance(committee: &Committee, parent: &Block, view: View) -> Schedule {
    let mut schedule = parent.schedule.clone();
    let ahead = view.since(parent.view);
    for steps in ahead.saturating_sub(HISTORY_LASTS_VIEWS).max(3)..=ahead {
        let view = parent.view + steps;
        let leader = if steps > HISTORY_LASTS_VIEWS {
            without_history(committee, view)
        } else {
            draw(committee, &mut schedule, view)
        };
        schedule.next = [schedule.next[1], leader];
    }
    schedule
}

/// The leader of `view`, which follows the views that `schedule` has fixed.
fn draw(committee: &Committee, schedule: &mut Schedule, view: View) -> ValidatorId {
    let (skipped, order) = (skipped(committee, schedule), order(committee, view));
    let after = |last: ValidatorId| {
        let place = order.iter().position(|&id| id == last).expect("all are in the order");
        order.iter().copied().cycle().skip(place + 1).take(order.len())
    };
    // Who is absent changes from block to block. Liars could keep naming whoever is next, and so skip
    // every honest validator, unless a whole rotation skips at most f.
    if view.0.is_multiple_of(SHUFFLE_EVERY_VIEWS) {
        schedule.passed_over = 0;
    }
    let mut passed_over = schedule.passed_over;
    let leads = |&id: &ValidatorId| {
        passed_over = if id == order[0] { 0 } else { passed_over };
        let skips =
            skipped[id.index()].is_some() && usize::from(passed_over) < committee.max_faulty();
        passed_over += u16::from(skips);
        !skips
    };
    let next = after(schedule.cursor).find(leads).expect("at most f are skipped");
    // A leader that votes but never proposes shows only by failing. So that such failures do not come
    // in a row, two proven leaders, who are enough for a commit, go between any two that are not.
    // Those extra turns would fall to slow liars too, so they begin only once somebody has failed.
    let is_proven = |id: &ValidatorId| schedule.proven.contains(*id);
    // While few are proven they may all be liars, so none is put in twice within three views.
    let may_space = |id: &ValidatorId| {
        is_proven(id) && skipped[id.index()].is_none() && !schedule.next.contains(id)
    };
    if !schedule.benched.is_empty()
        && !is_proven(&next)
        && !schedule.next.iter().all(is_proven)
        && let Some(spacer) = after(schedule.spacer).find(may_space)
    {
        schedule.spacer = spacer;
        return spacer;
    }
    (schedule.cursor, schedule.passed_over) = (next, passed_over);
    next
}

/// For each seat, why its validator gets no turns. That holds for at most f, the absent first.
pub fn skipped(committee: &Committee, schedule: &Schedule) -> Vec<Option<SkipReason>> {
    let is_absent = |&count: &u8| (count == absent_at(committee)).then_some(SkipReason::Absent);
    let mut skipped = Vec::from_iter(schedule.absences.iter().map(is_absent));
    let mut room = committee.max_faulty().saturating_sub(skipped.iter().flatten().count());
    for benched in schedule.benched.iter().rev() {
        if room > 0 && skipped[benched.index()].is_none() {
            (skipped[benched.index()], room) = (Some(SkipReason::MissedTurn), room - 1);
        }
    }
    skipped
}

/// Who missed a turn, if the child of `parent` is of `view`. Only the two leaders that the parent
/// fixed are blamed, because a concealed QC could have hidden later turns from their leaders. Nobody
/// is blamed for the first views of all, which the rule for starting closes.
pub fn missed(parent: &Block, view: View) -> &[ValidatorId] {
    let most = if parent.view == View(0) { 0 } else { 2 };
    &parent.schedule.next[..view.since(parent.view + 1).min(most) as usize]
}

/// The schedule of the block that extends `parent` in `view`, and whose author finds `absent` so.
pub fn after(committee: &Committee, parent: &Block, view: View, absent: &Signers) -> Schedule {
    // What this block says counts only beyond the next two views, which therefore have the same
    // leaders whether or not it gets a QC.
    let mut schedule = advance(committee, parent, view + 2);
    let (author, missed) = (leader(committee, parent, view), missed(parent, view));
    let is_starting = |id: ValidatorId| {
        let is_called_absent = absent.contains(id) || parent.schedule.absences[id.index()] > 0;
        is_called_absent && parent.height.0 < STARTING_BLOCKS
    };
    for &leader in missed.iter().filter(|&&id| !is_starting(id)) {
        schedule.benched.retain(|&benched| benched != leader);
        schedule.benched.push(leader);
    }
    let pardoned = usize::from((parent.height + 1).0.is_multiple_of(PARDON_EVERY_BLOCKS));
    let excess = schedule.benched.len().saturating_sub(committee.max_faulty());
    schedule.benched.drain(..excess.max(pardoned).min(schedule.benched.len()));
    let is_proven =
        |id: &_| (*id == author || schedule.proven.contains(*id)) && !missed.contains(id);
    schedule.proven = committee.validators().filter(is_proven).collect();
    for (id, count) in (0..).map(ValidatorId).zip(&mut schedule.absences) {
        let is_absent = absent.contains(id) && committee.is_validator(id);
        *count = if is_absent { absent_at(committee).min(*count + 1) } else { 0 };
    }
    schedule
}

/// Whether the block's schedule follows from its parent's, with at most f called absent.
pub fn follows(committee: &Committee, parent: &Block, block: &Block) -> bool {
    let counts = (0..committee.seats() as u16).map(ValidatorId).zip(&block.schedule.absences);
    let absent: Signers = counts.filter(|&(_, &count)| count > 0).map(|(id, _)| id).collect();
    absent.count() <= committee.max_faulty()
        && block.schedule == after(committee, parent, block.view, &absent)
}

fn absent_at(committee: &Committee) -> u8 {
    ABSENT_AFTER_BLOCKS.min(committee.max_faulty() + 1) as u8
}

fn without_history(committee: &Committee, view: View) -> ValidatorId {
    order(committee, view)[(view.0 % committee.size() as u64) as usize]
}

/// The rotation. It depends on the view alone, so no leader can grind it.
pub fn order(committee: &Committee, view: View) -> Vec<ValidatorId> {
    let mut order = Vec::from_iter(committee.validators());
    order.sort_by_cached_key(|id| lot(committee, ("order", view.0 / SHUFFLE_EVERY_VIEWS, id)));
    order
}

fn lot(committee: &Committee, subject: impl Serialize) -> Digest {
    Digest::of("leader", &(committee.network(), subject))
}
