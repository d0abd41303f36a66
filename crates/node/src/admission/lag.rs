//! How far execution is behind the commits, in work and in time.

use std::collections::VecDeque;

/// Commits closer together than this count as one.
const RESOLUTION_MS: u64 = 50;
/// Past this many, the lag is long enough to need no detail.
const MAX_COMMITS: usize = 4_096;

/// Work is the chain's running total, and times are in `Now::ms`.
#[derive(Default)]
pub(crate) struct Lag {
    executed_work: u64,
    /// When the unexecuted work was committed, and up to where.
    commits: VecDeque<(u64, u64)>,
}

impl Lag {
    pub(crate) fn committed(&mut self, work: u64, now_ms: u64) {
        let full = self.commits.len() >= MAX_COMMITS;
        match self.commits.back_mut() {
            _ if work <= self.executed_work => {}
            Some((at_ms, last)) if full || now_ms < *at_ms + RESOLUTION_MS => *last = work,
            _ => self.commits.push_back((now_ms, work)),
        }
    }

    pub(crate) fn executed(&mut self, work: u64) {
        self.executed_work = work;
        while self.commits.pop_front_if(|(_, committed)| *committed <= work).is_some() {}
    }

    pub(crate) fn work(&self) -> u64 {
        self.commits.back().map_or(0, |(_, committed)| committed - self.executed_work)
    }

    pub(crate) fn ms(&self, now_ms: u64) -> u64 {
        self.commits.front().map_or(0, |(at_ms, _)| now_ms - at_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_is_that_of_the_oldest_unexecuted_work() {
        let mut lag = Lag::default();
        for (work, at_ms) in [(0, 0), (10, 100), (30, 200), (30, 300)] {
            lag.committed(work, at_ms);
        }
        assert_eq!((lag.work(), lag.ms(1_000)), (30, 900));
        lag.executed(10);
        assert_eq!((lag.work(), lag.ms(1_000)), (20, 800));
        lag.executed(30);
        assert_eq!((lag.work(), lag.ms(1_000)), (0, 0));
    }
}
