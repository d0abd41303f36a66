//! After which blocks a validator takes a snapshot or a delta.
//!
//! For snapshots, validators take turns in cohorts, so that few are slowed at once. The heights of deltas
//! follow from the chain alone, so all validators can serve the same state together.

use std::time::{Duration, Instant};

use tallyrun_protocol::{Checkpoint, Height, ValidatorId};

use crate::setup::config::History;

const COHORT_SIZE: u64 = 4;
const MAX_COHORTS: u64 = 15;
/// Replaying an empty block from the disk takes about as long as this much work.
const BLOCK_WORK: u64 = 4 << 10;
/// A snapshot lasts for one period more for each so many of its bytes, as long as deltas follow it.
const BYTES_PER_PERIOD: u64 = 512 << 20;
const MAX_PERIODS: u64 = 5;
/// Retention keeps the blocks since the older of two snapshots. So one is also due once the chain has grown by this part
/// of the budget, unless it would write more than it frees.
const SNAPSHOTS_PER_BUDGET: u64 = 4;
/// A delta is put off until the chain has grown by this part of what a snapshot waits for.
const DELTAS_PER_MIN_WORK: u64 = 8;
/// Its changes wait in memory, so a delta is also due each time that the chain has grown by this much.
const MAX_DELTA_WORK: u64 = 128 << 20;

pub(crate) struct Schedule {
    period_ms: u64,
    phase_ms: u64,
    min_work: u64,
    /// The period of block time that execution is in.
    period: u64,
    /// How many times `min_work` the chain had done when a snapshot last fell due.
    done: u64,
    taken_at: Instant,
    /// The period in which that was.
    taken_in: u64,
    /// The chain's work then.
    taken_after: u64,
    /// After so much more work, the retention budget asks for the next.
    budget_work: u64,
    /// Then it asks for it at once.
    pub is_over_budget: bool,
    /// Retention needs a snapshot. So if there is none yet, one is due at the first delta's time at which `done`
    /// would be this much.
    first_at: Option<u64>,
    delta_period_ms: u64,
    /// The period for deltas that the last committed block is in.
    delta_period: u64,
    /// As `done`, for deltas.
    delta_done: u64,
}

impl Schedule {
    /// `snapshot` is the checkpoint of the newest snapshot, if there is one, which deltas may have led on to `start`.
    pub(crate) fn new(
        settings: &History,
        (me, validators): (ValidatorId, usize),
        start: &Checkpoint,
        snapshot: Option<Checkpoint>,
        now: Instant,
    ) -> Self {
        let period_ms = settings.snapshot_period_ms.get();
        let cohorts = (validators as u64 / COHORT_SIZE).clamp(1, MAX_COHORTS);
        let cohort = u64::from(me.0) % cohorts;
        let mut schedule = Self {
            period_ms,
            phase_ms: period_ms / cohorts * cohort,
            min_work: settings.snapshot_min_mib.saturating_mul(1 << 20).max(1),
            period: 0,
            done: 0,
            taken_at: now,
            taken_in: 0,
            taken_after: work(&snapshot.unwrap_or(*start)),
            budget_work: settings
                .retention_bytes()
                .map_or(u64::MAX, |it| it / SNAPSHOTS_PER_BUDGET),
            is_over_budget: false,
            first_at: snapshot.is_none().then_some(1 + cohort),
            delta_period_ms: settings.delta_period_ms.get(),
            delta_period: start.time.0 / settings.delta_period_ms,
            delta_done: 0,
        };
        (schedule.period, schedule.done) = schedule.place(start);
        (schedule.taken_in, _) = schedule.place(&snapshot.unwrap_or(*start));
        schedule.delta_was_due(start);
        schedule
    }

    /// To be asked after every committed block. `kept_bytes` gives the size of the newest snapshot, or 0 if
    /// the deltas do not follow it.
    pub(crate) fn is_due(
        &mut self,
        checkpoint: &Checkpoint,
        now: Instant,
        kept_bytes: impl Fn() -> u64,
    ) -> bool {
        let ((period, done), taken_after) = (self.place(checkpoint), work(checkpoint));
        let is_new_period = period != std::mem::replace(&mut self.period, period);
        if !self.is_first_due(checkpoint, done) {
            let lasts = || (1 + kept_bytes() / BYTES_PER_PERIOD).min(MAX_PERIODS);
            let is_time = is_new_period && done != self.done && period >= self.taken_in + lasts();
            let grown = taken_after.saturating_sub(self.taken_after);
            let is_needed = (self.is_over_budget || grown >= self.budget_work)
                && grown >= self.min_work.max(kept_bytes());
            if !is_time && !is_needed {
                return false;
            }
            self.done = done;
            // While catching up, block time runs many times faster than the clock.
            if now - self.taken_at < Duration::from_millis(self.period_ms / 4) {
                return false;
            }
        }
        *self =
            Self { done, taken_at: now, taken_in: period, taken_after, first_at: None, ..*self };
        true
    }

    fn is_first_due(&mut self, checkpoint: &Checkpoint, done: u64) -> bool {
        let period = checkpoint.time.0 / self.delta_period_ms;
        // The first block can be any time after the genesis.
        period != std::mem::replace(&mut self.delta_period, period)
            && checkpoint.height > Height(1)
            && self.first_at.is_some_and(|first_at| done >= first_at)
    }

    pub(crate) fn is_delta_due(&self, parent: &Checkpoint, checkpoint: &Checkpoint) -> bool {
        let place = |of: &Checkpoint| (of.time.0 / self.delta_period_ms, of.work / MAX_DELTA_WORK);
        place(parent) != place(checkpoint) && self.delta_work(checkpoint) != self.delta_done
    }

    pub(crate) fn delta_was_due(&mut self, checkpoint: &Checkpoint) {
        self.delta_done = self.delta_work(checkpoint);
    }

    fn delta_work(&self, checkpoint: &Checkpoint) -> u64 {
        work(checkpoint) / self.min_work.div_ceil(DELTAS_PER_MIN_WORK).min(MAX_DELTA_WORK)
    }

    fn place(&self, checkpoint: &Checkpoint) -> (u64, u64) {
        ((checkpoint.time + self.phase_ms).0 / self.period_ms, work(checkpoint) / self.min_work)
    }
}

fn work(checkpoint: &Checkpoint) -> u64 {
    checkpoint.work + checkpoint.height.0 * BLOCK_WORK
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tallyrun_protocol::Timestamp;

    use super::*;

    /// Five blocks a second.
    fn checkpoint(height: u64, block_work: u64) -> Checkpoint {
        let (time, work) = (Timestamp(200 * height), block_work * height);
        Checkpoint { height: Height(height), time, work, ..Checkpoint::default() }
    }

    fn schedule(me: u16, start: &Checkpoint, now: Instant) -> Schedule {
        let snapshot = (start.height > Height(0)).then_some(*start);
        Schedule::new(&History::default(), (ValidatorId(me), 100), start, snapshot, now)
    }

    /// The heights of validator `me`'s snapshots of so many bytes, in ten minutes.
    fn heights(me: u16, start: u64, (block_work, bytes): (u64, u64), block_ms: u64) -> Vec<u64> {
        let zero = Instant::now();
        let clock = |height| zero + Duration::from_millis(block_ms * height);
        let mut schedule = schedule(me, &checkpoint(start, block_work), clock(start));
        let is_due = |&at: &u64| schedule.is_due(&checkpoint(at, block_work), clock(at), || bytes);
        (start + 1..=3000).filter(is_due).collect()
    }

    /// Retention keeps all blocks since the older of two snapshots.
    #[test]
    fn snapshots_are_near_enough_for_the_blocks_since_the_older_one_to_fit_the_budget() {
        let (budget_mib, block_work) = (2_000, 200_000 * 64 / 5);
        let settings = History { retention_mib: Some(budget_mib), ..History::default() };
        let (zero, start) = (Instant::now(), checkpoint(1, block_work));
        let mut schedule = Schedule::new(&settings, (ValidatorId(0), 4), &start, Some(start), zero);
        let is_due = |&at: &u64| {
            let now = zero + Duration::from_millis(200 * at);
            schedule.is_due(&checkpoint(at, block_work), now, || BYTES_PER_PERIOD)
        };
        let heights = Vec::from_iter((2..=3000).filter(is_due));
        let kept = heights.windows(3).map(|three| three[2] - three[0]).max().unwrap();
        let kept_mib = (kept * block_work) >> 20;
        assert!(kept_mib <= budget_mib, "{kept_mib} MiB");
    }

    #[test]
    fn over_its_budget_a_folder_gets_snapshots_early_but_none_that_writes_more_than_it_frees() {
        let first = |bytes| {
            let (zero, at) = (Instant::now(), |height| checkpoint(height, 1 << 20));
            let mut schedule = Schedule { is_over_budget: true, ..schedule(0, &at(1), zero) };
            let clock = |height| zero + Duration::from_millis(200 * height);
            (2..3000).find(|&height| schedule.is_due(&at(height), clock(height), || bytes))
        };
        assert_eq!([1 << 20, 200 << 20].map(first), [Some(75), Some(201)]);
    }

    #[test]
    fn cohorts_take_turns_and_their_members_agree_wherever_they_started() {
        let last = |me, start| heights(me, start, (400_000, 0), 200).pop().unwrap();
        assert_eq!(BTreeSet::from_iter((0..100).map(|me| last(me, 0))).len(), 15);
        assert_eq!(last(3, 0), last(18, 1234));
        assert_eq!(heights(0, 1, (400_000, 0), 200).len(), 10);
    }

    #[test]
    fn an_idle_validator_and_one_that_is_catching_up_take_few() {
        assert_eq!(heights(0, 0, (0, 0), 200).len(), 0);
        assert_eq!(heights(0, 1, (400_000, 0), 10).len(), 1);
    }

    #[test]
    fn the_first_snapshot_comes_early_and_a_large_one_lasts_for_minutes() {
        assert_eq!(heights(0, 0, (2_000_000, 3 << 30), 200), [25, 1500, 3000]);
    }

    #[test]
    fn a_start_from_the_genesis_and_its_deltas_does_not_put_off_the_first_snapshot() {
        let (now, at) = (Instant::now(), |height| checkpoint(height, 2_000_000));
        let mut schedule =
            Schedule::new(&History::default(), (ValidatorId(0), 4), &at(10), None, now);
        assert_eq!((11..100).find(|&height| schedule.is_due(&at(height), now, || 0)), Some(25));
    }

    #[test]
    fn all_validators_take_deltas_at_the_same_heights_and_an_idle_chain_gets_few() {
        let deltas = |me, start, block_work| {
            let at = |height| checkpoint(height, block_work);
            let mut schedule = schedule(me, &at(start), Instant::now());
            Vec::from_iter((start + 1..=3000).filter(|&height| {
                let is_due = schedule.is_delta_due(&at(height - 1), &at(height));
                is_due.then(|| schedule.delta_was_due(&at(height))).is_some()
            }))
        };
        // One for each period, and a few for the work.
        assert_eq!(deltas(0, 0, 400_000).len(), 120 + 6);
        assert!(deltas(0, 0, 50_000).ends_with(&deltas(7, 1234, 50_000)[1..]));
        assert_eq!(deltas(0, 0, 0).len(), 2);
    }
}
