//! How many envelopes may be underway.
//!
//! Settlement can wait a few seconds, and the payments behind it in a lane cannot. Validators refuse work only once
//! everybody's results are late, so the settler yields before that, as soon as its own take longer than they did.

use std::time::Duration;

use foldhash::HashMap;

const FIRST: f64 = 128.0;
const LEAST: f64 = 16.0;
/// Between continents, half of a lane's healthy results come within 250 ms of its quickest.
const SLACK: Duration = Duration::from_millis(400);

pub(crate) struct Window {
    envelopes: f64,
    most: f64,
    /// By lane.
    quickest: HashMap<usize, Duration>,
}

impl Window {
    pub(crate) fn up_to(most: usize) -> Self {
        let most = most as f64;
        Self { envelopes: FIRST.min(most), most, quickest: HashMap::default() }
    }

    pub(crate) fn envelopes(&self) -> usize {
        self.envelopes as usize
    }

    /// What the network took in an earlier pass says little about it now.
    pub(crate) fn forget_times(&mut self) {
        self.quickest.clear();
        self.envelopes = self.envelopes.max(FIRST).min(self.most);
    }

    /// The results of one round trip add half, or take it away.
    pub(crate) fn observe(&mut self, lane: usize, took: Duration) {
        let quickest = self.quickest.entry(lane).or_insert(took);
        *quickest = took.min(*quickest);
        let step = if took > *quickest + SLACK { -0.5 } else { 0.5 };
        self.envelopes = (self.envelopes + step).max(LEAST).min(self.most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_closes_while_results_come_late_and_not_because_a_lane_is_far() {
        let mut window = Window::up_to(512);
        for (later_ms, envelopes) in [(0, 512), (900, 16), (300, 512)] {
            for (lane, usual_ms) in [500, 1_200, 1_200].into_iter().enumerate().cycle().take(2_000)
            {
                window.observe(lane, Duration::from_millis(usual_ms + later_ms));
            }
            assert_eq!(window.envelopes(), envelopes);
        }
    }
}
