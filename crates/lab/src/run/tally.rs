//! What became of a member's transactions, by the second in which they were meant to be sent.

use serde::{Deserialize, Serialize};

use super::histogram::Histogram;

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

    /// Absent if nothing was offered.
    pub(crate) fn share(&self, part: u64) -> Option<f64> {
        (self.offered > 0).then(|| part as f64 / self.offered as f64)
    }
}
