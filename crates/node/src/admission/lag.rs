//! How far execution is behind the commits, and how fast the own lane gets its results.

use std::collections::VecDeque;

/// Commits closer together than this count as one.
const RESOLUTION_MS: u64 = 50;
/// Past this many, the lag is long enough to need no detail.
const MAX_COMMITS: usize = 4_096;

/// Running totals of work at some block.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub chain: u64,
    pub own_lane: u64,
}

/// Times are in `Now::ms`.
#[derive(Default)]
pub(crate) struct Lag {
    executed: Totals,
    /// When the unexecuted work was committed, and up to where.
    commits: VecDeque<(u64, Totals)>,
    /// When the own lane has lately got results, and its total before them.
    results: VecDeque<(u64, u64)>,
}

impl Lag {
    pub(crate) fn committed(&mut self, totals: Totals, now_ms: u64) {
        let full = self.commits.len() >= MAX_COMMITS;
        match self.commits.back_mut() {
            _ if totals.chain <= self.executed.chain => self.executed.own_lane = totals.own_lane,
            Some((at_ms, last)) if full || now_ms < *at_ms + RESOLUTION_MS => *last = totals,
            _ => self.commits.push_back((now_ms, totals)),
        }
    }

    pub(crate) fn executed(&mut self, work: u64, now_ms: u64) {
        self.executed.chain = work;
        while let Some((_, totals)) = self.commits.pop_front_if(|(_, totals)| totals.chain <= work)
        {
            self.results.push_back((now_ms, self.executed.own_lane));
            self.executed.own_lane = totals.own_lane;
        }
    }

    pub(crate) fn work(&self) -> u64 {
        self.commits.back().map_or(0, |(_, committed)| committed.chain - self.executed.chain)
    }

    pub(crate) fn ms(&self, now_ms: u64) -> u64 {
        self.commits.front().map_or(0, |(at_ms, _)| now_ms - at_ms)
    }

    /// The own lane's total as far as it is executed.
    pub(crate) fn own_executed(&self) -> u64 {
        self.executed.own_lane
    }

    /// How much of that has been executed since then. What is older is forgotten.
    pub(crate) fn own_results_since(&mut self, since_ms: u64) -> u64 {
        while self.results.pop_front_if(|(at_ms, _)| *at_ms < since_ms).is_some() {}
        self.results.front().map_or(0, |&(_, before)| self.executed.own_lane.saturating_sub(before))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn committed() -> Lag {
        let mut lag = Lag::default();
        for (chain, at_ms) in [(0, 0), (10, 100), (30, 200), (30, 300)] {
            lag.committed(Totals { chain, own_lane: chain / 10 }, at_ms);
        }
        lag
    }

    #[test]
    fn the_lag_is_that_of_the_oldest_unexecuted_work() {
        let mut lag = committed();
        assert_eq!((lag.work(), lag.ms(1_000)), (30, 900));
        lag.executed(10, 1_000);
        assert_eq!((lag.work(), lag.ms(1_000)), (20, 800));
        lag.executed(30, 1_000);
        assert_eq!((lag.work(), lag.ms(1_000)), (0, 0));
    }

    #[test]
    fn the_own_lanes_results_count_from_when_they_were_executed() {
        let mut lag = committed();
        lag.executed(10, 1_000);
        lag.executed(30, 2_000);
        assert_eq!([1_000, 1_001, 2_001].map(|ms| lag.own_results_since(ms)), [3, 2, 0]);
    }
}
