//! A limit on how fast something may be used.

use std::{
    num::NonZeroU64,
    time::{Duration, Instant},
};

use tallyrun_protocol::api::{Code, Problem};

use crate::api::problem::retry;

/// An idle user saves up this much of its rate.
const BURST: Duration = Duration::from_secs(1);

/// A token bucket, kept as the time at which it would be full again. It can go into debt, so a cost
/// need not be known in advance, and no cost is too large ever to pass.
pub struct Rate {
    per_second: NonZeroU64,
    full_at: Instant,
}

impl Rate {
    pub fn new(per_second: NonZeroU64, now: Instant) -> Self {
        Self { per_second, full_at: now }
    }

    /// Refuses while the bucket is empty, and says for how long. `what` completes the reason.
    pub fn check(&self, now: Instant, what: &str) -> Result<(), Problem> {
        let Some(wait) = self.full_at.checked_duration_since(now + BURST) else { return Ok(()) };
        let reason = format!("more than {} {what} a second", self.per_second);
        Err(retry(Code::RateLimited, reason, wait.as_millis() as u64 + 1))
    }

    pub fn charge(&mut self, cost: usize, now: Instant) {
        let time = Duration::from_nanos(cost as u64 * 1_000_000_000 / self.per_second);
        self.full_at = self.full_at.max(now) + time;
    }

    /// A full bucket may as well be forgotten.
    pub fn is_full(&self, now: Instant) -> bool {
        self.full_at <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idleness_saves_one_second_and_a_debt_says_when_it_is_paid() {
        let start = Instant::now();
        let mut rate = Rate::new(NonZeroU64::new(100).unwrap(), start);
        let now = start + Duration::from_secs(3_600);
        rate.charge(99, now);
        assert_eq!(rate.check(now, "things"), Ok(()));
        rate.charge(51, now);
        let wait_ms = rate.check(now, "things").unwrap_err().retry_after_ms.unwrap();
        assert_eq!(wait_ms, 501);
        assert_eq!(rate.check(now + Duration::from_millis(wait_ms), "things"), Ok(()));
    }
}
