//! How fast one peer may send. A peer over its budget is not read for a while, so TCP pushes back
//! on it and nothing is lost.

use std::time::{Duration, Instant};

/// Each TLS record and each fragment is charged this much on top of its length, because small ones
/// cost far more to handle than their bytes suggest.
pub(crate) const PIECE_BYTES: usize = 4 << 10;
/// A quiet peer saves up this much of its rate.
const BURST: Duration = Duration::from_millis(250);

/// A token bucket, kept as the time at which it would be full again.
pub(crate) struct Budget {
    bytes_per_second: u64,
    full_at: Instant,
}

impl Budget {
    pub fn new(bytes_per_second: u64, now: Instant) -> Self {
        Self { bytes_per_second, full_at: now }
    }

    pub fn charge(&mut self, bytes: usize, pieces: usize, now: Instant) {
        let cost = (bytes + pieces * PIECE_BYTES) as u64;
        let time = Duration::from_nanos(cost * 1_000_000_000 / self.bytes_per_second);
        self.full_at = self.full_at.max(now) + time;
    }

    /// When the peer may be read again, if not now.
    pub fn spent_until(&self, now: Instant) -> Option<Instant> {
        (self.full_at > now + BURST).then(|| self.full_at - BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_may_burst_but_cannot_save_up_for_long() {
        let start = Instant::now();
        let mut budget = Budget::new(1000 * PIECE_BYTES as u64, start);
        let now = start + Duration::from_secs(3600);
        budget.charge(0, 250, now);
        assert_eq!(budget.spent_until(now), None);
        budget.charge(100 * PIECE_BYTES, 0, now);
        let until = now + Duration::from_millis(100);
        assert_eq!(budget.spent_until(now), Some(until));
        assert_eq!(budget.spent_until(until), None);
    }
}
