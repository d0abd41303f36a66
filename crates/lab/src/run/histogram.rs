//! Waits in milliseconds, counted in buckets that are less than 1% wide and that round up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The bits of a wait that are kept.
const PRECISION: u32 = 8;

/// How many waits there were, by the upper end of their bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub(crate) fn record(&mut self, wait_us: u64) {
        let ms = wait_us.div_ceil(1_000);
        let width = 1 << (u64::BITS - ms.leading_zeros()).saturating_sub(PRECISION);
        *self.0.entry(ms.next_multiple_of(width)).or_default() += 1;
    }

    pub(crate) fn add(&mut self, other: &Self) {
        for (&ms, &count) in &other.0 {
            *self.0.entry(ms).or_default() += count;
        }
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.values().sum()
    }

    pub(crate) fn mean_ms(&self) -> Option<f64> {
        let total: u64 = self.0.iter().map(|(ms, count)| ms * count).sum();
        (!self.0.is_empty()).then(|| total as f64 / self.count() as f64)
    }

    /// The quantile among `out_of` waits, of which those that were never recorded are infinite.
    pub(crate) fn quantile_ms(&self, per_mille: u64, out_of: u64) -> f64 {
        let rank = (out_of * per_mille).div_ceil(1_000);
        let mut below = 0;
        let reached = self.0.iter().find(|&(_, count)| {
            below += count;
            below >= rank
        });
        reached.map_or(f64::INFINITY, |(&ms, _)| ms as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_never_understated_nor_overstated_by_a_hundredth() {
        for wait_us in (100_000..100_000_000).step_by(9_973) {
            let mut histogram = Histogram::default();
            histogram.record(wait_us);
            let ratio = histogram.quantile_ms(500, 1) * 1e3 / wait_us as f64;
            assert!((1.0..1.01).contains(&ratio), "{wait_us}");
        }
    }

    #[test]
    fn what_was_never_answered_counts_as_infinite() {
        let mut histogram = Histogram::default();
        (1..=99).for_each(|ms| histogram.record(ms * 1_000));
        assert_eq!(histogram.quantile_ms(990, 100), 99.0);
        assert_eq!(histogram.quantile_ms(990, 101), f64::INFINITY);
    }
}
