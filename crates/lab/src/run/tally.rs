//! What became of a member's transactions, by the second in which they were meant to be sent.

use serde::{Deserialize, Serialize};

use super::histogram::Histogram;

/// A result that takes longer is slow.
const SLOW_MS: u64 = 2_000;
/// Liars do their worst at a cold start, so these seconds have a figure of their own.
pub(crate) const FIRST_SECONDS: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// Counted before anything is sent, so that nothing can drop out of the denominator.
    pub offered: u64,
    pub settled: u64,
    pub refused: u64,
    pub expired: u64,
    /// Transactions that some validator explicitly refused, whatever became of them after that.
    pub refused_once: u64,
    /// The waits of those that were certified.
    pub waits: Histogram,
}

impl Tally {
    pub(crate) fn sum<'a>(tallies: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for tally in tallies {
            sum.offered += tally.offered;
            sum.settled += tally.settled;
            sum.refused += tally.refused;
            sum.expired += tally.expired;
            sum.refused_once += tally.refused_once;
            sum.waits.add(&tally.waits);
        }
        sum
    }

    pub(crate) fn certified(&self) -> u64 {
        self.waits.count()
    }

    pub(crate) fn unanswered(&self) -> u64 {
        self.offered - self.certified() - self.refused - self.expired
    }

    /// Absent if nothing was offered.
    pub(crate) fn wait_ms(&self, per_mille: u64) -> Option<f64> {
        (self.offered > 0).then(|| self.waits.quantile_ms(per_mille, self.offered))
    }

    /// The same among those that were certified, if any were.
    pub(crate) fn certified_wait_ms(&self, per_mille: u64) -> Option<f64> {
        (self.certified() > 0).then(|| self.waits.quantile_ms(per_mille, self.certified()))
    }

    /// Absent if nothing was offered.
    pub(crate) fn share(&self, part: u64) -> Option<f64> {
        (self.offered > 0).then(|| part as f64 / self.offered as f64)
    }

    /// The share that took over 2 s, or never had a result.
    pub(crate) fn slow_share(&self) -> Option<f64> {
        self.share(self.offered - self.waits.count_within(SLOW_MS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_took_over_two_seconds_or_was_never_answered_is_slow() {
        let mut tally = Tally { offered: 4, ..Tally::default() };
        [500_000, 2_000_000, 2_000_001].into_iter().for_each(|us| tally.waits.record(us));
        assert_eq!(tally.slow_share(), Some(0.5));
    }
}
