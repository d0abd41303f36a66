//! A limit on how fast something may be used: bytes, transactions, or nanoseconds of a processor.

use std::{
    num::NonZeroU64,
    time::{Duration, Instant},
};

/// A token bucket that can go into debt, so that a cost need not be known in advance and no cost is
/// too large ever to pass. Its owner [charges](Self::charge) what was used, and lets nothing more be
/// used while there is a [debt](Self::debt). It reads no clock.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    per_second: NonZeroU64,
    burst: Duration,
    /// The bucket's level, as the time at which it would be full again.
    full_at: Instant,
}

impl TokenBucket {
    /// A full bucket. An idle user saves up `burst`'s worth of its rate, and no more.
    pub fn new(per_second: NonZeroU64, burst: Duration, now: Instant) -> Self {
        Self { per_second, burst, full_at: now }
    }

    pub fn charge(&mut self, cost: u64, now: Instant) {
        let nanos = u128::from(cost) * 1_000_000_000 / u128::from(self.per_second.get());
        let time = Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX));
        self.full_at = self.full_at.max(now) + time;
    }

    /// How long it takes until the debt is paid, if there is one.
    pub fn debt(&self, now: Instant) -> Option<Duration> {
        self.full_at.checked_duration_since(now + self.burst).filter(|wait| !wait.is_zero())
    }

    /// A full bucket is as good as a new one, so it may be forgotten.
    pub fn is_full(&self, now: Instant) -> bool {
        self.full_at <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idleness_saves_only_the_burst_and_a_debt_says_when_it_is_paid() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut bucket = TokenBucket::new(NonZeroU64::new(100).unwrap(), second, start);
        let now = start + 3_600 * second;
        bucket.charge(100, now);
        assert_eq!(bucket.debt(now), None);
        bucket.charge(50, now);
        assert_eq!(bucket.debt(now), Some(second / 2));
        assert_eq!(bucket.debt(now + second / 2), None);
        assert!(!bucket.is_full(now + second) && bucket.is_full(now + 2 * second));
    }
}
