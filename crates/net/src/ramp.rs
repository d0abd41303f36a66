//! Spreads a sudden burst over a few tenths of a second.
//!
//! One large batch for all peers is more than the queue of a modest line holds, although that line could carry
//! it in less time than a repair takes. And the [`Rate`](crate::rate::Rate) hears of the loss only a round trip
//! later. So what goes beyond the line's recent traffic leaves gently, and waits about as long as a repair at most.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use crate::token_bucket::TokenBucket;

/// A burst leaves at so many bytes a second for each peer, which is ten times an ordinary load.
const RATE_PER_PEER: f64 = 350e3;
/// Fewer peers are no sign of a slower line.
const FEWEST_PEERS: usize = 15;
/// Or at this multiple of what the line has lately carried, so that a steady flow is not held back.
const HEADROOM: f64 = 1.25;
/// Or at the rate that would clear all that waits within this time.
const LONGEST_WAIT: Duration = Duration::from_millis(400);
/// No modest line could carry more than so many bytes for each peer in time, so they are not held back. On a
/// fast line their queue would look as if that were full.
const MOST_PER_PEER: f64 = 250e3;
/// This much of the rate may leave at once.
const BURST: Duration = Duration::from_millis(25);
/// What the line has lately carried in this time is no burst.
const USUAL_LUMP: Duration = Duration::from_secs(1);

pub(crate) struct Ramp {
    bytes_per_second: f64,
    is_bursting: bool,
    /// Counts the time that packets take at the rate, so that the rate can change.
    pacer: TokenBucket,
}

impl Ramp {
    pub(crate) fn new(now: Instant) -> Self {
        let nanoseconds = NonZeroU64::new(1_000_000_000).expect("it is not zero");
        let pacer = TokenBucket::new(nanoseconds, BURST, now);
        Self { bytes_per_second: RATE_PER_PEER * FEWEST_PEERS as f64, is_bursting: false, pacer }
    }

    /// The line has lately `delivered` so many bytes a second, and so many are `waiting` for it.
    pub(crate) fn follow(&mut self, peers: usize, delivered: f64, waiting: f64) {
        let gentle = (RATE_PER_PEER * peers.max(FEWEST_PEERS) as f64).max(HEADROOM * delivered);
        self.bytes_per_second = if waiting > MOST_PER_PEER * peers as f64 {
            f64::INFINITY
        } else {
            gentle.max(waiting / LONGEST_WAIT.as_secs_f64())
        };
        // A busy line's ordinary lumps are no news, and would make leaders wait for acknowledgements all day.
        let usual = delivered * USUAL_LUMP.as_secs_f64();
        self.is_bursting = waiting > usual.max(gentle * (2 * BURST).as_secs_f64());
    }

    /// One frame can be such a burst, and must not wait until the queues are next measured.
    pub(crate) fn expect_frame(&mut self, bytes: usize) {
        if bytes as f64 > MOST_PER_PEER {
            self.bytes_per_second = f64::INFINITY;
        }
    }

    pub(crate) fn charge(&mut self, bytes: usize, now: Instant) {
        self.pacer.charge((1e9 * bytes as f64 / self.bytes_per_second) as u64, now);
    }

    pub(crate) fn is_bursting(&self) -> bool {
        self.is_bursting
    }

    pub(crate) fn debt(&self, now: Instant) -> Option<Duration> {
        self.pacer.debt(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the last of so many bytes wait, and whether they count as a burst.
    fn wait_ms(delivered: f64, bytes: usize) -> (u128, bool) {
        let now = Instant::now();
        let mut ramp = Ramp::new(now);
        ramp.follow(20, delivered, bytes as f64);
        ramp.charge(bytes, now);
        (ramp.debt(now).unwrap_or_default().as_millis(), ramp.is_bursting())
    }

    #[test]
    fn a_burst_is_spread_but_never_for_long_and_not_on_a_line_that_carries_as_much() {
        assert_eq!(wait_ms(0.0, 100_000), (0, false));
        assert_eq!(wait_ms(0.0, 700_000), (75, true));
        assert_eq!(wait_ms(0.0, 4_000_000), (375, true));
        assert_eq!(wait_ms(0.0, 70_000_000), (0, true));
        assert_eq!(wait_ms(50e6, 700_000), (0, false));
    }

    #[test]
    fn a_busy_line_s_ordinary_lump_is_spread_but_is_no_burst() {
        assert_eq!(wait_ms(3e6, 700_000), (75, false));
        assert_eq!(wait_ms(3e6, 4_000_000), (375, true));
    }
}
