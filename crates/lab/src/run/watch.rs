//! Follows this machine's honest validators through their status and metrics, for the report.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Epoch, Height, ValidatorId, View, api::Status};
use tokio::time::sleep;

use super::{context::Run, fleet::Fleet};

pub(crate) const STAGE_SUM: &str = "tallyrun_stage_seconds_sum";
pub(crate) const STAGE_COUNT: &str = "tallyrun_stage_seconds_count";
pub(crate) const SYNC_SUM: &str = "tallyrun_sync_seconds_sum";
pub(crate) const SYNC_COUNT: &str = "tallyrun_sync_seconds_count";
pub(crate) const HOLDS: &str = "tallyrun_holds_total";
pub(crate) const FRAME_BYTES: &str = "tallyrun_received_frame_bytes_total";
pub(crate) const THREAD_CPU: &str = "tallyrun_thread_cpu_seconds_total";
/// The links' counters, each with its name in the report.
pub(crate) const LINKS: [(&str, &str); 7] = [
    ("packets", "tallyrun_peer_sent_packets_total"),
    ("bytes", "tallyrun_peer_sent_bytes_total"),
    ("parity repairs", "tallyrun_link_parity_repairs_total"),
    ("requested repairs", "tallyrun_link_requested_repairs_total"),
    ("unrepaired", "tallyrun_link_unrepaired_total"),
    ("dropped frames", "tallyrun_peer_dropped_frames_total"),
    ("slowdowns", "tallyrun_peer_slowdowns_total"),
];

/// Between two requests for a status, among all the machine's validators together.
const POLL_US: u64 = 4_000;
/// The same for one validator.
const PERIOD_US: Range<u64> = 40_000..500_000;
const SCRAPE_US: u64 = 5_000_000;
/// How many validators a machine that has none follows. It may be the only one to stay up.
const BORROWED: usize = 4;

/// The chain's progress during the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// When a height was first seen committed, in milliseconds. Not every height is here.
    pub commits_ms: BTreeMap<Height, u64>,
    /// The most, in each second, that a validator had yet to execute.
    pub lags: Vec<Lag>,
    /// The most that one validator went through.
    pub views: u64,
    pub timeouts: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lag {
    pub blocks: u64,
    pub work: u64,
}

impl Lag {
    pub(crate) fn max(self, other: Self) -> Self {
        Self { blocks: self.blocks.max(other.blocks), work: self.work.max(other.work) }
    }
}

/// How much each of a validator's Prometheus counters rose during the load.
pub(crate) type Counters = BTreeMap<String, f64>;

pub(crate) struct Watch {
    run: Arc<Run>,
    /// Twice the bound past which submissions must be refused, so that sampling cannot miss a dip.
    far_behind_work: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    progress: Progress,
    far_behind: BTreeMap<ValidatorId, bool>,
    backlog_since_us: Option<u64>,
    backlogs_us: Vec<Range<u64>>,
}

/// What the watch found.
pub(crate) struct Watched {
    pub progress: Progress,
    pub counters: BTreeMap<ValidatorId, Counters>,
    /// When all validators of the network lagged far past their bound.
    pub backlogs_us: Vec<Range<u64>>,
}

impl Watch {
    /// Returns when the load ends.
    pub(crate) async fn keep(run: Arc<Run>, fleet: Arc<Fleet>) -> Watched {
        let bound = fleet.sites.first().map(|site| site.config.admission.max_lag_work);
        let far_behind_work = bound.map_or(u64::MAX, |bound| bound.saturating_mul(2));
        let watch = Arc::new(Self { run, far_behind_work, state: Mutex::default() });
        let seconds = watch.run.plan.scenario.load.seconds as usize;
        watch.state.lock().progress.lags = vec![Lag::default(); seconds];

        let borrowed = if fleet.sites.is_empty() { BORROWED } else { 0 };
        let ids = fleet.sites.iter().map(|site| site.id);
        let ids = ids.chain(watch.run.plan.validators().take(borrowed));
        let honest = Vec::from_iter(ids.filter(|&id| watch.run.plan.is_honest(id)));
        let count = honest.len() as u64;
        let period_us = (POLL_US * count).clamp(PERIOD_US.start, PERIOD_US.end);
        let mut tasks = tokio::task::JoinSet::new();
        for (validator, nth) in honest.into_iter().zip(0..) {
            let (watch, offset_us) = (watch.clone(), period_us * nth / count);
            tasks.spawn(async move {
                let polls = watch.poll(validator, offset_us, period_us);
                (validator, tokio::join!(polls, watch.scrape(validator, offset_us)).1)
            });
        }
        let counters = tasks.join_all().await.into_iter().collect();
        let State { progress, backlogs_us, .. } = std::mem::take(&mut *watch.state.lock());
        Watched { progress, counters, backlogs_us }
    }

    async fn poll(&self, validator: ValidatorId, offset_us: u64, period_us: u64) {
        let (mut last, mut views, mut timeouts) = (None::<(Epoch, View)>, 0, Rise::default());
        self.run.clock.reach(offset_us).await;
        while self.run.clock.now_us() < self.run.end_us() {
            let (asked_us, status) =
                (self.run.clock.now_us(), self.run.status(validator).await.ok());
            self.note_backlog(validator, asked_us, status.as_ref());
            if let Some(status) = status {
                timeouts.sample(status.timeouts as f64);
                // Each epoch counts its views anew.
                let (epoch, view) = *last.get_or_insert((status.epoch, status.view));
                if (status.epoch, status.view) > (epoch, view) {
                    views += status.view.since(if status.epoch == epoch { view } else { View(0) });
                    last = Some((status.epoch, status.view));
                }
                self.note_progress(&status, views, timeouts.total as u64);
            }
            sleep(Duration::from_micros(period_us)).await;
        }
    }

    fn note_progress(&self, status: &Status, views: u64, timeouts: u64) {
        let (progress, now_ms) = (&mut self.state.lock().progress, self.run.clock.now_us() / 1_000);
        if progress.commits_ms.last_key_value().is_none_or(|(top, _)| *top < status.committed) {
            progress.commits_ms.insert(status.committed, now_ms);
        }
        if let Some(lag) = progress.lags.get_mut(now_ms as usize / 1_000) {
            let blocks = status.committed.since(status.executed);
            *lag = lag.max(Lag { blocks, work: status.lag_work });
        }
        progress.views = progress.views.max(views);
        progress.timeouts = progress.timeouts.max(timeouts);
    }

    fn note_backlog(&self, validator: ValidatorId, asked_us: u64, status: Option<&Status>) {
        let mut state = self.state.lock();
        let far_behind = status.is_some_and(|status| status.lag_work > self.far_behind_work);
        state.far_behind.insert(validator, far_behind);
        if state.far_behind.values().filter(|far| **far).count() == self.run.urls.len() {
            state.backlog_since_us.get_or_insert(self.run.clock.now_us());
        } else if let Some(since_us) = state.backlog_since_us.take() {
            state.backlogs_us.push(since_us..asked_us.saturating_sub(2 * PERIOD_US.end));
        }
    }

    async fn scrape(&self, validator: ValidatorId, offset_us: u64) -> Counters {
        let mut counters = BTreeMap::<String, Rise>::new();
        let times = (offset_us..self.run.end_us()).step_by(SCRAPE_US as usize);
        for at_us in times.chain([self.run.end_us()]) {
            self.run.clock.reach(at_us).await;
            let Ok(page) = self.run.metrics(validator).await else { continue };
            let samples = page.lines().filter(|line| is_wanted(line));
            for (name, value) in samples.filter_map(|line| line.rsplit_once(' ')) {
                // A hold's end appears when it is first counted, and has risen from nothing.
                let first = || Rise { last: name.starts_with(HOLDS).then_some(0.0), total: 0.0 };
                counters
                    .entry(name.into())
                    .or_insert_with(first)
                    .sample(value.parse().unwrap_or(0.0));
            }
        }
        counters.into_iter().map(|(name, rise)| (name, rise.total)).collect()
    }
}

/// Whether a line of a validator's metrics is one of those that the report uses.
fn is_wanted(line: &str) -> bool {
    let names =
        [STAGE_SUM, STAGE_COUNT, SYNC_SUM, SYNC_COUNT, THREAD_CPU, HOLDS, FRAME_BYTES].into_iter();
    names.chain(LINKS.map(|(_, name)| name)).any(|name| line.starts_with(name))
}

/// How much a counter has risen since its first sample. A restart takes it back to zero.
#[derive(Default)]
struct Rise {
    last: Option<f64>,
    total: f64,
}

impl Rise {
    fn sample(&mut self, value: f64) {
        let last = self.last.replace(value).unwrap_or(value);
        self.total += if value < last { value } else { value - last };
    }
}

impl Progress {
    pub(crate) fn add(&mut self, other: &Self) {
        for (&height, &ms) in &other.commits_ms {
            self.commits_ms.entry(height).and_modify(|first| *first = ms.min(*first)).or_insert(ms);
        }
        self.lags.resize(self.lags.len().max(other.lags.len()), Lag::default());
        self.lags.iter_mut().zip(&other.lags).for_each(|(own, &its)| *own = own.max(its));
        self.views = self.views.max(other.views);
        self.timeouts = self.timeouts.max(other.timeouts);
    }

    pub(crate) fn blocks(&self) -> u64 {
        let (first, last) = (self.commits_ms.keys().next(), self.commits_ms.keys().next_back());
        last.zip(first).map_or(0, |(last, first)| last.since(*first))
    }

    /// The longest time, up to `end_ms`, in which no validator was seen to commit a transaction. A block
    /// that the checker has not read is not among the `filled`, and so ends no gap.
    pub(crate) fn longest_gap_ms(&self, end_ms: u64, filled: &BTreeSet<Height>) -> u64 {
        let (mut before, mut sightings_ms) = (Height(0), Vec::new());
        for (&height, &ms) in &self.commits_ms {
            if (before.0 + 1..=height.0).any(|new| filled.contains(&Height(new))) {
                sightings_ms.push(ms);
            }
            before = height;
        }
        let (mut later_ms, mut longest) = (end_ms, 0);
        for ms in sightings_ms.into_iter().rev() {
            longest = longest.max(later_ms.saturating_sub(ms));
            later_ms = later_ms.min(ms);
        }
        longest.max(later_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_ends_when_any_machine_sees_a_new_block_with_transactions_or_the_load_ends() {
        let seen = |commits: &[(u64, u64)]| Progress {
            commits_ms: commits.iter().map(|&(height, ms)| (Height(height), ms)).collect(),
            ..Progress::default()
        };
        let mut progress = seen(&[(1, 0), (2, 900), (4, 1_000)]);
        progress.add(&seen(&[(1, 50), (3, 600)]));
        let gap = |end_ms, empty: &[u64]| {
            let filled = (1..=4).filter(|height| !empty.contains(height));
            progress.longest_gap_ms(end_ms, &filled.map(Height).collect())
        };
        assert_eq!((gap(1_100, &[]), progress.blocks()), (600, 3));
        assert_eq!(gap(3_000, &[]), 2_000);
        assert_eq!(gap(1_100, &[2, 3]), 1_000);
        assert_eq!(gap(1_100, &[2, 3, 4]), 1_100);
        assert_eq!(gap(1_100, &[1, 2, 3]), 1_000, "the first payment comes late");
        assert_eq!(gap(1_100, &[1, 2, 3, 4]), 1_100, "none ever comes");
    }
}
