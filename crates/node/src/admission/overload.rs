//! How fast execution is, and whether it has lately had more work than it can do.

use std::time::{Duration, Instant};

/// The weight that the blocks so far keep, each time that one more is measured.
const MEMORY: f64 = 0.875;
/// Work counts as a queue when this part of the allowed lag is waiting.
const ONSET: u64 = 8;
/// It outlasts the queue, because those who were refused come back with all that they have kept.
const AFTERMATH: Duration = Duration::from_secs(5);

/// The committed work that has not been executed.
#[derive(Clone, Copy)]
pub(crate) struct Queue {
    pub work: u64,
    /// How long it took to come in, by the blocks' times.
    pub span_ms: u64,
    /// How long the oldest of it has waited.
    pub waited_ms: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OverloadDetector {
    work: f64,
    transactions: f64,
    seconds: f64,
    /// When there last was a queue under strain.
    felt: Option<Instant>,
}

impl OverloadDetector {
    /// `kept` is the share of the block's envelopes, by size, that passed the filter. The time that
    /// went on the rest is left out, or liars could make execution look slow.
    pub(crate) fn executed(&mut self, work: u64, kept: f64, transactions: usize, took: Duration) {
        if work > 0 {
            self.work = MEMORY * self.work + work as f64;
            self.transactions = MEMORY * self.transactions + transactions as f64;
            self.seconds = MEMORY * self.seconds + kept * took.as_secs_f64();
        }
    }

    /// Strain begins with a queue that takes longer to execute than the `span_ms` in which it came
    /// in. What a stalled chain commits at once may be much work, but it spans the stall.
    ///
    /// How long the queue takes is a forecast from earlier blocks, and a block of junk, or one that was
    /// executed ahead of its commit, is done far sooner. So some of it must really have `waited_ms`.
    pub(crate) fn judge(&mut self, queue: Queue, max_lag_ms: u64, now: Instant) {
        let Queue { work: lag_work, span_ms, waited_ms } = queue;
        let outlasts = |ms| self.at_pace(self.work, ms).is_some_and(|done| lag_work > done);
        let onset_ms = max_lag_ms / ONSET;
        let begins = outlasts(span_ms) && waited_ms >= onset_ms / 2;
        if outlasts(onset_ms) && (begins || self.is_felt(now)) {
            self.felt = Some(now);
        }
    }

    /// Under strain, how many transactions can be executed within the allowed lag. Bytes would
    /// flatter a heavy party, whose large envelopes have few of them for each transaction.
    pub(crate) fn capacity(&self, max_lag_ms: u64, now: Instant) -> Option<u64> {
        self.at_pace(self.transactions, max_lag_ms).filter(|_| self.is_felt(now))
    }

    fn is_felt(&self, now: Instant) -> bool {
        self.felt.is_some_and(|at| now < at + AFTERMATH)
    }

    fn at_pace(&self, done: f64, ms: u64) -> Option<u64> {
        (self.seconds > 0.0).then(|| (done / self.seconds * ms as f64 / 1e3) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue(work: u64, span_ms: u64) -> Queue {
        Queue { work, span_ms, waited_ms: 200 }
    }

    #[test]
    fn a_large_block_that_is_done_at_once_is_no_strain() {
        let (mut overload, now) = (measured(), Instant::now());
        overload.judge(Queue { waited_ms: 20, ..queue(1_000_000, 200) }, 2_000, now);
        assert_eq!(overload.capacity(2_000, now), None);
    }

    /// A unit of work takes a millisecond.
    fn measured() -> OverloadDetector {
        let mut overload = OverloadDetector::default();
        overload.executed(1_000, 1.0, 40, Duration::from_secs(1));
        overload
    }

    #[test]
    fn strain_begins_when_work_comes_faster_than_it_is_done_and_outlasts_the_queue() {
        let (mut overload, now) = (measured(), Instant::now());
        overload.executed(0, 0.0, 0, Duration::from_secs(1));
        overload.judge(queue(250, 100), 2_000, now);
        assert_eq!(overload.capacity(2_000, now), None);
        overload.judge(queue(251, 250), 2_000, now);
        let later = now + AFTERMATH / 2;
        overload.judge(queue(251, 1_000), 2_000, later);
        overload.judge(queue(0, 0), 2_000, later);
        assert_eq!(overload.capacity(2_000, now + AFTERMATH), Some(80));
        assert_eq!(overload.capacity(2_000, later + AFTERMATH), None);
    }

    #[test]
    fn the_lump_after_a_stall_is_no_strain_however_busy_execution_is() {
        let (mut overload, now) = (measured(), Instant::now());
        for stall_ms in [1_000, 2_000, 10_000] {
            for percent_busy in [30, 60, 95] {
                overload.judge(queue(stall_ms * percent_busy / 100, stall_ms), 2_000, now);
            }
        }
        assert_eq!(overload.capacity(2_000, now), None);
    }

    #[test]
    fn junk_does_not_make_execution_look_slow() {
        let (mut overload, now) = (measured(), Instant::now());
        overload.felt = Some(now);
        for _ in 0..20 {
            overload.executed(4_000, 0.25, 40, Duration::from_secs(4));
            overload.executed(1_000, 0.0, 0, Duration::from_secs(1));
        }
        assert!(matches!(overload.capacity(2_000, now), Some(79..=80)));
        overload.judge(queue(1_000, 0), 2_000, now + AFTERMATH / 2);
        assert_eq!(overload.capacity(2_000, now + AFTERMATH), None);
    }
}
