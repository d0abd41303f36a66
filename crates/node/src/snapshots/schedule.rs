//! After which blocks a validator takes a snapshot.
//!
//! Validators take turns in cohorts, so that few are slowed at once. Within a cohort the choice
//! follows from the chain alone, so its members hold the same snapshot and can serve it together.

use std::time::{Duration, Instant};

use tallyrun_protocol::{Checkpoint, ValidatorId};

use crate::setup::config::History;

const COHORT_SIZE: u64 = 4;
const MAX_COHORTS: u64 = 15;
/// Replaying an empty block from the disk takes about as long as this much work.
const BLOCK_WORK: u64 = 4 << 10;

pub(crate) struct Schedule {
    period_ms: u64,
    phase_ms: u64,
    min_work: u64,
    /// The period of block time that execution is in.
    period: u64,
    /// How many times `min_work` the chain had done when a snapshot last fell due.
    done: u64,
    taken_at: Instant,
}

impl Schedule {
    pub(crate) fn new(
        settings: &History,
        (me, validators): (ValidatorId, usize),
        start: &Checkpoint,
        now: Instant,
    ) -> Self {
        let period_ms = settings.snapshot_period_ms.get();
        let cohorts = (validators as u64 / COHORT_SIZE).clamp(1, MAX_COHORTS);
        let mut schedule = Self {
            period_ms,
            phase_ms: period_ms / cohorts * (u64::from(me.0) % cohorts),
            min_work: settings.snapshot_min_mib.saturating_mul(1 << 20).max(1),
            period: 0,
            done: 0,
            taken_at: now,
        };
        (schedule.period, schedule.done) = schedule.place(start);
        schedule
    }

    /// To be asked after every block.
    pub(crate) fn is_due(&mut self, checkpoint: &Checkpoint, now: Instant) -> bool {
        let (period, done) = self.place(checkpoint);
        if period == std::mem::replace(&mut self.period, period) || done == self.done {
            return false;
        }
        self.done = done;
        // While catching up, block time runs many times faster than the clock.
        let rested = now - self.taken_at >= Duration::from_millis(self.period_ms / 4);
        if rested {
            self.taken_at = now;
        }
        rested
    }

    fn place(&self, checkpoint: &Checkpoint) -> (u64, u64) {
        let work = checkpoint.work + checkpoint.height.0 * BLOCK_WORK;
        ((checkpoint.time + self.phase_ms).0 / self.period_ms, work / self.min_work)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tallyrun_protocol::{Digest, Height, Timestamp};

    use super::*;

    /// The heights of validator `me`'s snapshots, in ten minutes of five blocks a second.
    fn heights(me: u16, start: u64, block_work: u64, clock_ms_per_block: u64) -> Vec<u64> {
        let checkpoint = |height| Checkpoint {
            height: Height(height),
            block: Digest::ZERO,
            time: Timestamp(200 * height),
            work: block_work * height,
            results_root: Digest::ZERO,
            state_root: Digest::ZERO,
            previous: Digest::ZERO,
            ..Checkpoint::default()
        };
        let zero = Instant::now();
        let clock = |height| zero + Duration::from_millis(clock_ms_per_block * height);
        let who = (ValidatorId(me), 100);
        let mut schedule =
            Schedule::new(&History::default(), who, &checkpoint(start), clock(start));
        (start + 1..=3000).filter(|&at| schedule.is_due(&checkpoint(at), clock(at))).collect()
    }

    #[test]
    fn cohorts_take_turns_and_their_members_agree_wherever_they_started() {
        let last = |me, start| heights(me, start, 400_000, 200).pop().unwrap();
        assert_eq!(BTreeSet::from_iter((0..100).map(|me| last(me, 0))).len(), 15);
        assert_eq!(last(3, 0), last(18, 1234));
        assert_eq!(heights(0, 0, 400_000, 200).len(), 10);
    }

    #[test]
    fn an_idle_validator_and_one_that_is_catching_up_take_few() {
        assert_eq!(heights(0, 0, 0, 200).len(), 0);
        assert_eq!(heights(0, 0, 400_000, 10).len(), 2);
    }
}
