//! Tells a line that has recovered from one that is full and only between two tests of its rate.

use tallyrun_net::Backlog;
use tallyrun_protocol::timing::CONGESTION_MS;

/// A line that stays full is slowed again long before its rate has risen to this multiple.
const GROWTH: u64 = 32;

#[derive(Default)]
pub(super) struct Uplink {
    /// When the line was last slowed, in `Now::ms`, and to what rate.
    slowed: Option<(u64, u64)>,
}

impl Uplink {
    /// Whether the rate has left a recent slowdown far behind. Call it with every reading.
    pub(super) fn has_grown(&mut self, line: &Backlog, now_ms: u64) -> bool {
        if line.is_slowed && line.bytes_per_second > 0 {
            self.slowed = Some((now_ms, line.bytes_per_second));
        }
        self.slowed.is_some_and(|(at_ms, rate)| {
            now_ms < at_ms + CONGESTION_MS && line.bytes_per_second / GROWTH >= rate
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading is its time, whether the line is slowed, and its rate in kB/s.
    fn has_grown(readings: &[(u64, bool, u64)]) -> bool {
        let (mut uplink, mut has_grown) = (Uplink::default(), false);
        for &(now_ms, is_slowed, kb) in readings {
            let line = Backlog { is_slowed, bytes_per_second: kb * 1_000, ..Backlog::default() };
            has_grown = uplink.has_grown(&line, now_ms);
        }
        has_grown
    }

    #[test]
    fn a_line_has_grown_once_its_rate_is_far_beyond_the_last_slowdown() {
        let after = |kb| has_grown(&[(0, true, 5), (100, true, 40), (900, false, kb)]);
        assert_eq!([0, 160, 1_279, 1_280].map(after), [false, false, false, true]);
    }

    #[test]
    fn the_end_of_a_queue_on_a_line_that_has_not_lately_been_slowed_is_no_growth() {
        assert!(!has_grown(&[(0, false, 12_500)]));
        assert!(!has_grown(&[(0, true, 5), (CONGESTION_MS, false, 12_500)]));
    }

    #[test]
    fn a_rate_that_is_not_measured_is_no_slowdown_to_nothing() {
        assert!(!has_grown(&[(0, true, 40), (100, true, 0), (200, false, 50)]));
    }
}
