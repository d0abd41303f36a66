//! When an overload is a lasting one. A burst, an outage and a cold start leave a backlog too, and are waited out.

use std::collections::VecDeque;

use tallyrun_client::policy::Window;

use super::{Backlog, LAPSE_MS};

/// For so long results must have come, and the backlog not have shrunk from its peak.
const LASTING_MS: u64 = 3_000;
const NEAR_PEAK: f64 = 0.95;
const FRESH_MS: u64 = 250;
/// And it must have grown by so long a time's offers, which at twice the load takes twice as long. A load that can just
/// be carried has the second time to work off a delay.
const GROWTH_MS: f64 = 3_000.0;
const STANDING_MS: u64 = 20_000;
/// A client takes about so long to find out what the lines carry. What piles up meanwhile is not counted as growth.
const COLD_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Onset {
    /// All that has had no result, at each time since entries began to wait.
    backlogs: VecDeque<(u64, f64)>,
    /// The first of those since the client's cold start.
    first: Option<f64>,
    /// Since when entries have waited for longer than the patience.
    overdue: Option<u64>,
}

impl Onset {
    /// `offered` is the work that is offered in a millisecond. `is_known` if many counterparties have found the same.
    pub(super) fn is_lasting(
        &mut self,
        (window, backlog): (Window, Backlog),
        (offered, is_known): (f64, bool),
        patience_ms: u64,
        now: u64,
    ) -> bool {
        if window.silence_ms > LAPSE_MS || backlog.work == 0 {
            *self = Self::default();
            return false;
        }
        let is_overdue = backlog.longest_wait_ms > patience_ms;
        self.overdue = is_overdue.then(|| self.overdue.unwrap_or(now));
        // Results come in lumps, so backlogs are compared just after one.
        if window.silence_ms > FRESH_MS {
            return false;
        }
        let all = window.pending + backlog.work as f64;
        self.backlogs.push_back((now, all));
        while self.backlogs.get(1).is_some_and(|&(then, _)| then + LASTING_MS <= now) {
            self.backlogs.pop_front();
        }
        let peak = self.backlogs.iter().map(|&(_, all)| all).fold(0.0, f64::max);
        let has_not_shrunk = self.backlogs[0].0 + LASTING_MS <= now && all >= NEAR_PEAK * peak;
        // A burst from before the window came into force is not among the offers, so those can be nothing.
        let has_grown = is_known
            || window.running_ms >= COLD_MS
                && all - *self.first.get_or_insert(all) > GROWTH_MS * offered;
        has_not_shrunk && self.overdue.is_some_and(|since| has_grown || now >= since + STANDING_MS)
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_client::policy::{Arrival, Flow};

    use super::*;

    #[test]
    fn a_backlog_that_only_stands_has_not_grown_though_nothing_is_offered() {
        let (mut onset, mut flow) = (Onset::default(), Flow::default());
        let lasting = (100..30_000).step_by(100).find(|&now| {
            let (work, chain_work) = (1_000, 10 * now);
            let arrival = Arrival { work, gross_work: work, took_ms: 900, age_ms: 500, chain_work };
            flow.certified(arrival, now);
            let backlog = Backlog { work: 1_000_000, longest_wait_ms: now };
            onset.is_lasting((flow.window(true, now).unwrap(), backlog), (0.0, false), 1_000, now)
        });
        assert_eq!(lasting, Some(1_100 + STANDING_MS));
    }
}
