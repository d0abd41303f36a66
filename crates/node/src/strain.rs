//! How fast execution is, and whether it has lately had more work than it can do.

use std::time::{Duration, Instant};

/// The weight that the blocks so far keep, each time that one more is measured.
const MEMORY: f64 = 0.875;
/// Strain begins when this part of the allowed lag is waiting.
const ONSET: u64 = 8;
/// It outlasts the lag, because those who were refused come back with all that they have kept.
const AFTERMATH: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub struct Strain {
    work: f64,
    transactions: f64,
    seconds: f64,
    /// When too much was last waiting.
    felt: Option<Instant>,
}

impl Strain {
    pub fn executed(&mut self, work: u64, transactions: usize, took: Duration) {
        if work > 0 {
            self.work = MEMORY * self.work + work as f64;
            self.transactions = MEMORY * self.transactions + transactions as f64;
            self.seconds = MEMORY * self.seconds + took.as_secs_f64();
        }
    }

    pub fn judge(&mut self, lag_work: u64, max_lag_ms: u64, now: Instant) {
        if self.at_pace(self.work, max_lag_ms).is_some_and(|allowed| lag_work > allowed / ONSET) {
            self.felt = Some(now);
        }
    }

    /// Under strain, how many transactions can be executed within the allowed lag. Bytes would
    /// flatter a heavy party, whose large envelopes have few of them for each transaction.
    pub fn capacity(&self, max_lag_ms: u64, now: Instant) -> Option<u64> {
        self.felt
            .filter(|&at| now < at + AFTERMATH)
            .and(self.at_pace(self.transactions, max_lag_ms))
    }

    fn at_pace(&self, done: f64, ms: u64) -> Option<u64> {
        (self.seconds > 0.0).then(|| (done / self.seconds * ms as f64 / 1e3) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strain_begins_when_work_waits_for_its_time_and_outlasts_that() {
        let (mut strain, now) = (Strain::default(), Instant::now());
        strain.executed(1_000, 10, Duration::from_millis(250));
        strain.executed(0, 0, Duration::from_secs(1));
        strain.judge(1_000, 2_000, now);
        assert_eq!(strain.capacity(2_000, now), None);
        strain.judge(1_001, 2_000, now);
        strain.judge(0, 2_000, now);
        assert_eq!(strain.capacity(2_000, now), Some(80));
        assert_eq!(strain.capacity(2_000, now + AFTERMATH), None);
    }
}
