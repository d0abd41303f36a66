//! Which task has the next turn.
//!
//! The turn goes to the peer that has taken the least time and still has something to be asked, and is spent on the
//! latest heights that it may have. So a task that only a slow liar can serve gets that liar's share of the time, and
//! holds up no other. A task that cannot go on rests, for longer each time.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use tallyrun_protocol::{Height, ValidatorId};

use super::accounts::Accounts;

const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(16);
/// While a task goes on, the peers that have failed it are asked again this often. Otherwise a liar that outlasted
/// them would stay its only source.
const RENEWAL: Duration = Duration::from_secs(30);

pub(super) type Gap = RangeInclusive<Height>;

/// For the same heights, an earlier one is preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    Unexecuted,
    Whole,
    Recompute,
    Checkpoints,
    Results,
    Foothold,
    Stranded,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Task {
    pub way: Way,
    pub gap: Gap,
}

/// Why a task cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{self:?}")]
pub(super) enum Obstacle {
    NoSource,
    RetentionBudget,
    DiskSpace,
    StoreError,
    AnotherChain,
}

/// Whether a turn has advanced its task, or what stops that.
pub(super) type Outcome = Result<bool, Obstacle>;

/// A task that could not go on when it was last tried.
#[derive(Clone, Copy)]
pub(super) struct Stall {
    pub obstacle: Obstacle,
    pub top: Height,
    /// Since when it has been this obstacle.
    pub since: Instant,
    rest: Duration,
    until: Instant,
    is_resting: bool,
}

#[derive(Default)]
struct Record {
    /// The peers that have failed it.
    failed: BTreeSet<ValidatorId>,
    /// When it first advanced after they were last given another chance.
    advanced_at: Option<Instant>,
    stall: Option<Stall>,
}

#[derive(Default)]
pub(super) struct Schedule {
    /// Of the tasks that have had a turn.
    records: BTreeMap<(Way, Height), Record>,
    was_retry: bool,
}

impl Task {
    /// A gap is filled from the top, so it is known by its bottom.
    fn key(&self) -> (Way, Height) {
        (self.way, *self.gap.start())
    }
}

impl Schedule {
    /// Of these tasks, the one whose turn it is, and whom it may ask. All other tasks are forgotten.
    pub(super) fn next(
        &mut self,
        tasks: &[Task],
        (connected, accounts): (&[ValidatorId], &Accounts),
        now: Instant,
    ) -> Option<(Task, Vec<ValidatorId>)> {
        let tops = BTreeMap::from_iter(tasks.iter().map(|task| (task.key(), *task.gap.end())));
        self.records.retain(|key, record| {
            tops.get(key).is_some_and(|&top| record.stall.is_none_or(|stall| stall.top == top))
        });
        for Record { failed, stall, .. } in self.records.values_mut() {
            if let Some(Stall { until, is_resting: is_resting @ true, .. }) = stall
                && *until <= now
            {
                *is_resting = false;
                failed.clear();
            }
        }
        let ready = tasks.iter().filter_map(|task| {
            let (record, mut sources) = (self.records.get(&task.key()), connected.to_vec());
            let stall = record.and_then(|record| record.stall);
            sources.retain(|peer| record.is_none_or(|record| !record.failed.contains(peer)));
            // A peer that connects is asked even during the rest.
            let is_ready = !sources.is_empty() || stall.is_none_or(|stall| !stall.is_resting);
            is_ready.then_some((task, sources, stall.map(|stall| stall.until)))
        });
        let (task, sources, until) = ready.min_by_key(|(task, sources, until)| {
            let taken = accounts.least_taken(sources.iter().copied());
            // Retries and other tasks alternate, so that neither kind starves the other.
            (taken, until.is_some() == self.was_retry, *until, Reverse(*task.gap.end()), task.way)
        })?;
        self.was_retry = until.is_some();
        Some((task.clone(), sources))
    }

    /// The turn has left these `sources`, and has `worked` for so long without waiting for any.
    pub(super) fn note(
        &mut self,
        task: &Task,
        (outcome, worked): (Outcome, Duration),
        (connected, sources): (&[ValidatorId], &[ValidatorId]),
        now: Instant,
    ) {
        let record = self.records.entry(task.key()).or_default();
        record.failed.extend(connected.iter().filter(|it| !sources.contains(it)));
        if outcome == Ok(true) {
            (record.advanced_at, record.stall) = (record.advanced_at.or(Some(now)), None);
        }
        let obstacle = match (outcome, record.advanced_at) {
            (Err(obstacle), _) => obstacle,
            (_, None) if sources.is_empty() => Obstacle::NoSource,
            // A peer that lacked a later height, for a gap of its own, may hold this one.
            (_, Some(at)) if sources.is_empty() || now >= at + RENEWAL => {
                return *record = Record::default();
            }
            _ => return,
        };
        let earlier = record.stall.filter(|stall| stall.obstacle == obstacle);
        let rest = earlier.map_or(FIRST_REST, |stall| LONGEST_REST.min(2 * stall.rest));
        let since = earlier.map_or(now, |stall| stall.since);
        // Work that fails gets only a tenth of the time.
        let (top, until) = (*task.gap.end(), now + rest.max(9 * worked));
        record.stall = Some(Stall { obstacle, top, since, rest, until, is_resting: true });
        record.failed.extend(connected);
        record.advanced_at = None;
    }

    pub(super) fn has_tried(&self, task: &Task) -> bool {
        self.records.contains_key(&task.key())
    }

    pub(super) fn stall(&self, task: &Task) -> Option<Stall> {
        self.records.get(&task.key())?.stall.filter(|stall| stall.top == *task.gap.end())
    }
}

#[cfg(test)]
mod tests;
