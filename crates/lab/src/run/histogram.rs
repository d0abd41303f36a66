//! Waits in milliseconds, counted in buckets that are less than 1% wide and that round up.

use serde::{Deserialize, Serialize};

/// The bits of a wait that are kept.
const PRECISION: u32 = 8;

/// How many waits there were, by the upper end of their bucket, in rising order. A long run has one of these
/// for each member and second, so it is small.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Histogram(Vec<(u32, u32)>);

impl Histogram {
    pub(crate) fn record(&mut self, wait_us: u64) {
        let ms = wait_us.div_ceil(1_000);
        let width = 1 << (u64::BITS - ms.leading_zeros()).saturating_sub(PRECISION);
        self.count_in(ms.next_multiple_of(width) as u32, 1);
    }

    fn count_in(&mut self, ms: u32, count: u32) {
        match self.0.binary_search_by_key(&ms, |&(ms, _)| ms) {
            Ok(bucket) => self.0[bucket].1 += count,
            Err(place) => self.0.insert(place, (ms, count)),
        }
    }

    fn buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter().map(|&(ms, count)| (ms.into(), count.into()))
    }

    pub(crate) fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|&(ms, count)| self.count_in(ms, count));
    }

    pub(crate) fn count(&self) -> u64 {
        self.buckets().map(|(_, count)| count).sum()
    }

    pub(crate) fn count_within(&self, limit_ms: u64) -> u64 {
        self.buckets().take_while(|&(ms, _)| ms <= limit_ms).map(|(_, count)| count).sum()
    }

    pub(crate) fn mean_ms(&self) -> Option<f64> {
        let total: u64 = self.buckets().map(|(ms, count)| ms * count).sum();
        (!self.0.is_empty()).then(|| total as f64 / self.count() as f64)
    }

    /// The quantile among `out_of` waits, of which those that were never recorded are infinite.
    pub(crate) fn quantile_ms(&self, per_mille: u64, out_of: u64) -> f64 {
        let rank = (out_of * per_mille).div_ceil(1_000);
        let mut below = 0;
        let reached = self.buckets().find(|&(_, count)| {
            below += count;
            below >= rank
        });
        reached.map_or(f64::INFINITY, |(ms, _)| ms as f64)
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
