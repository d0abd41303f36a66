//! Validators lead in rotation, less up to f that have missed a turn. No author has a say in that.
//!
//! Released protocols have this election, so nothing here may change.

use serde::Serialize;

use crate::{
    Block, Committee, Digest, Schedule, ValidatorId, View,
    timing::{PARDON_EVERY_BLOCKS, SHUFFLE_EVERY_VIEWS},
};

/// After this many views without a block everybody leads, whatever chain a validator believes in.
pub(super) const HISTORY_LASTS_VIEWS: u64 = 12;

pub(super) fn first(committee: &Committee) -> Schedule {
    let next = [1, 2].map(|view| without_history(committee, View(view)));
    let spacer = committee.validators().next().expect("a committee is never empty");
    Schedule { next, cursor: next[1], spacer, ..Schedule::default() }
}

/// The schedule with which an epoch begins. A new epoch pardons nobody.
/// Whoever is new, or has new keys and so new links, counts as unproven, and does not lead first.
pub(super) fn carry_over(last: &Schedule, old: &Committee, new: &Committee) -> Schedule {
    let stays = |id: &ValidatorId| {
        old.record().seats.get(id.index()) == Some(&new.record().seats[id.index()])
    };
    let anybody = new.validators().next().expect("a committee is never empty");
    let or_anybody = |id| if new.is_validator(id) { id } else { anybody };
    let mut schedule = Schedule {
        next: [ValidatorId(u16::MAX); 2],
        cursor: or_anybody(last.cursor),
        spacer: or_anybody(last.spacer),
        proven: new.validators().filter(stays).filter(|&id| last.proven.contains(id)).collect(),
        benched: last.benched.iter().copied().filter(|&id| new.is_validator(id)).collect(),
        ..Schedule::default()
    };
    for view in [1, 2].map(View) {
        schedule.next = [schedule.next[1], draw(new, &mut schedule, view)];
    }
    schedule
}

/// The leader of `view`, for a block that extends `parent`.
pub(super) fn leader(committee: &Committee, parent: &Block, view: View) -> ValidatorId {
    match view.since(parent.view) {
        0 | 1 => parent.schedule.next[0],
        2 => parent.schedule.next[1],
        3..=HISTORY_LASTS_VIEWS => advance(committee, parent, view).next[1],
        _ => without_history(committee, view),
    }
}

/// Who stands in for the leader of `view`, in order. They are drawn by lot, so that those who are there
/// share the turns of those who are away evenly. All others follow, and some come twice. No lot falls on
/// one whose own turn is next, so that a liar does not fail two views in a row.
pub(super) fn deputies(
    committee: &Committee,
    parent: &Block,
    view: View,
) -> impl Iterator<Item = ValidatorId> {
    let Digest(lots) = lot(committee, ("deputies", view));
    let drawn = (0..lots.len()).step_by(2).filter_map(move |at| {
        let number = u16::from_le_bytes([lots[at], lots[at + 1]]);
        committee.validators().nth(usize::from(number) % committee.size())
    });
    let benched = benched(committee, &parent.schedule);
    let drawn = drawn.filter(|id| !parent.schedule.next.contains(id));
    drawn.chain(committee.validators()).filter(|id| !benched.contains(id))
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
    let benched = benched(committee, schedule);
    let order = order(committee, view);
    let after = |last: ValidatorId| {
        let place = order.iter().position(|&id| id == last).expect("all are in the order");
        order.iter().copied().cycle().skip(place + 1).take(order.len())
    };
    let next =
        after(schedule.cursor).find(|id| !benched.contains(id)).expect("at most f are benched");
    // A leader that votes but never proposes shows only by failing. So that such failures do not come
    // in a row, two proven leaders, who are enough for a commit, go between any two that are not.
    // Those extra turns would fall to slow liars too, so they begin only once somebody has failed.
    let is_proven = |id: &ValidatorId| schedule.proven.contains(*id);
    // While few are proven they may all be liars, so none is put in twice within three views.
    let may_space =
        |id: &ValidatorId| is_proven(id) && !benched.contains(id) && !schedule.next.contains(id);
    if !schedule.benched.is_empty()
        && !is_proven(&next)
        && !schedule.next.iter().all(is_proven)
        && let Some(spacer) = after(schedule.spacer).find(may_space)
    {
        schedule.spacer = spacer;
        return spacer;
    }
    schedule.cursor = next;
    next
}

/// Those who get no turns. That is at most f, although an epoch may inherit a longer bench.
pub fn benched<'a>(committee: &Committee, schedule: &'a Schedule) -> &'a [ValidatorId] {
    &schedule.benched[schedule.benched.len().saturating_sub(committee.max_faulty())..]
}

/// Who missed a turn, if the child of `parent` is of `view`. Only the two leaders that the parent
/// fixed are blamed, because a concealed QC could have hidden later turns from their leaders. Nobody
/// is blamed for the first views of all, which the rule for starting closes.
pub fn missed(parent: &Block, view: View) -> &[ValidatorId] {
    let most = if parent.view == View(0) { 0 } else { 2 };
    &parent.schedule.next[..view.since(parent.view + 1).min(most) as usize]
}

/// Whether the validator has missed a turn since the leader of `view` was fixed. In a small network it can be
/// due again before the bench takes effect.
pub(super) fn has_lost_turn(
    committee: &Committee,
    parent: &Block,
    view: View,
    validator: ValidatorId,
) -> bool {
    view <= parent.view + 2
        && (benched(committee, &parent.schedule).contains(&validator)
            || missed(parent, view).contains(&validator))
}

/// The schedule of the block that extends `parent` in `view`, whether its leader writes it or a deputy.
pub(super) fn after(committee: &Committee, parent: &Block, view: View) -> Schedule {
    // What this block says counts only beyond the next two views, which therefore have the same
    // leaders whether or not it gets a QC.
    let mut schedule = advance(committee, parent, view + 2);
    let served = leader(committee, parent, view);
    let missed = missed(parent, view);
    for &leader in missed {
        schedule.benched.retain(|&benched| benched != leader);
        schedule.benched.push(leader);
    }
    let pardoned = usize::from((parent.height + 1).0.is_multiple_of(PARDON_EVERY_BLOCKS));
    let excess = schedule.benched.len().saturating_sub(committee.max_faulty());
    schedule.benched.drain(..excess.max(pardoned).min(schedule.benched.len()));
    let is_proven =
        |id: &_| (*id == served || schedule.proven.contains(*id)) && !missed.contains(id);
    schedule.proven = committee.validators().filter(is_proven).collect();
    schedule
}

/// Whether leaders can be drawn from it, by whatever election it was made.
pub(super) fn is_well_formed(committee: &Committee, schedule: &Schedule) -> bool {
    let Schedule { next, cursor, spacer, benched, .. } = schedule;
    benched.len() <= committee.max_faulty()
        && next.iter().chain([cursor, spacer]).chain(benched).all(|&id| committee.is_validator(id))
}

pub(super) fn without_history(committee: &Committee, view: View) -> ValidatorId {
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
