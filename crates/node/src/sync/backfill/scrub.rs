//! Reading all history that is held, slowly, so that damage is found while peers can still mend it.
//!
//! The store counts a height that it fails to read as a gap. Nothing more need be done here.

use std::time::{Duration, Instant};

use prometheus_client::metrics::gauge::Gauge;
use tallyrun_protocol::Height;
use tallyrun_store::{Error, Heights, Reader};

/// A pass begins at each start, and then this long after the last one began, or when that has ended.
const PERIOD: Duration = Duration::from_secs(24 * 60 * 60);
/// After a start, the cores are first left to replaying and to the links.
const FIRST_STEP_AFTER: Duration = Duration::from_secs(5);
/// A step ends after either of these. There is about one a second.
const STEP_TIME: Duration = Duration::from_millis(100);
const STEP_WORK: u64 = 32 << 20;

pub(crate) struct Scrub {
    history: Reader,
    unread: Heights,
    began: Instant,
    gauge: Gauge,
}

impl Scrub {
    /// The gauge counts the heights that the pass has yet to read.
    pub(crate) fn new(history: Reader, gauge: Gauge) -> Self {
        let unread = history.with_results();
        gauge.set(unread.count() as i64);
        Self { history, unread, began: Instant::now() + FIRST_STEP_AFTER, gauge }
    }

    pub(super) fn unread(&self) -> &Heights {
        &self.unread
    }

    /// The latest heights come first, in the order in which gaps are filled.
    pub(super) fn step(&mut self) {
        let (started, held) = (Instant::now(), self.history.with_results());
        if started < self.began {
            return;
        }
        if self.unread.count() == 0 && self.began.elapsed() >= PERIOD {
            (self.unread, self.began) = (held.clone(), started);
        }
        let (unread, mut work) = (self.unread.intersection(&held), 0);
        let mut below = Height(u64::MAX - 1);
        let heights =
            unread.ranges().rev().flat_map(|range| (range.start().0..=range.end().0).rev());
        for height in heights.map(Height) {
            let (committed, results) =
                (self.history.committed(height), self.history.results(height));
            // Such an error may pass, unless the store has taken it for damage.
            let is_io = matches!(committed, Err(Error::Io { .. }))
                || matches!(results, Err(Error::Io { .. }));
            if is_io && self.history.whole_heights().contains(height) {
                break;
            }
            work += committed
                .iter()
                .flatten()
                .flat_map(|it| &it.batches)
                .map(|it| it.work())
                .sum::<u64>();
            below = Height(height.0 - 1);
            if work >= STEP_WORK || started.elapsed() >= STEP_TIME {
                break;
            }
        }
        self.unread = unread.intersection(&Heights::from_iter([Height(1)..=below]));
        self.gauge.set(self.unread.count() as i64);
    }
}
