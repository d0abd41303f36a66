//! The clock by which blocks are dated and their dates judged.
//!
//! Block time never goes back. So if one bad time source made every system clock jump ahead for a
//! moment, and blocks followed, all envelopes would count as expired until real time had caught up.
//! This clock therefore runs on through a jump, as long as the chain goes on without it.

use tallyrun_protocol::Timestamp;

use crate::Now;

/// If no QC forms for this long, our own disbelief may be the cause. It exceeds a failed view.
const STALL_MS: u64 = 3_000;
/// A jump that lasts this long was a correction. Operators have this time to say otherwise.
const DISBELIEF_MS: u64 = 600_000;

/// Each clock is kept as its offset from [`Now::ms`], which changes only when that clock jumps.
#[derive(Default)]
pub(crate) struct Clock {
    offset: i64,
    /// The offset of the last block that got a QC, and when that was.
    chain: Option<(i64, u64)>,
    /// Since when the system clock has been disbelieved.
    jumped_ms: Option<u64>,
}

impl Clock {
    pub(crate) fn saw_qc(&mut self, time: Timestamp, now_ms: u64) {
        self.chain = Some((time.0.wrapping_sub(now_ms) as i64, now_ms));
    }

    /// Corrects `now`. Returns the size of a jump when that is first ignored.
    pub(crate) fn correct(&mut self, now: &mut Now, max_skew_ms: u64) -> Option<i64> {
        let system = now.wall.0.wrapping_sub(now.ms) as i64;
        // A time by which we would refuse the chain's own blocks is not worth keeping.
        let chain_is_with_us = self.chain.is_some_and(|(chain, at_ms)| {
            now.ms <= at_ms + STALL_MS
                && chain.abs_diff(self.offset) < chain.abs_diff(system)
                && chain <= self.offset.saturating_add_unsigned(max_skew_ms)
        });
        let has_lasted = self.jumped_ms.is_some_and(|since_ms| now.ms > since_ms + DISBELIEF_MS);
        if system.abs_diff(self.offset) <= max_skew_ms || !chain_is_with_us || has_lasted {
            (self.offset, self.jumped_ms) = (system, None);
            return None;
        }
        now.wall = Timestamp(now.ms.wrapping_add_signed(self.offset));
        let is_news = self.jumped_ms.is_none();
        self.jumped_ms.get_or_insert(now.ms);
        is_news.then(|| system.saturating_sub(self.offset))
    }
}
