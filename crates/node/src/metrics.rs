//! What the validator counts and times.

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge, histogram::Histogram},
    registry::Registry,
};
use tallyrun_protocol::{Batch, ValidatorId, api::Code};

use crate::ordering::notices::Notices;

const BUCKETS_SECONDS: [f64; 18] = [
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1.0, 1.5,
    2.0, 5.0,
];

pub(crate) type Label<V> = [(&'static str, V); 1];

pub(crate) struct Metrics {
    pub stages: Stages,
    pub backfill: BackfillMetrics,
    pub notices: Notices,
    pub sync_seconds: Histogram,
    pub admitted_envelopes: Counter,
    pub executed_envelopes: Counter,
    pub executed_transactions: Counter,
    pub filtered_envelopes: Counter,
    pub undecodable_frames: Counter,
    pub dropped_queries: Counter,
    pub wakeups: Counter,
    unpaid_work: Family<Label<u16>, Counter>,
    pub limited: Limited,
    refusals: Family<Label<String>, Counter>,
    no_room: Family<Label<&'static str>, Counter>,
    undone_blocks: Family<Label<&'static str>, Counter>,
    holds: Family<Label<&'static str>, Counter>,
    stage_seconds: Family<Label<&'static str>, Histogram>,
}

/// How often the API has held a client to its limits, by reason.
#[derive(Clone, Default)]
pub(crate) struct Limited(Family<Label<&'static str>, Counter>);

impl Limited {
    pub(crate) fn counter(&self, reason: &'static str) -> Counter {
        self.0.get_or_create_owned(&[("reason", reason)])
    }
}

/// The stages of the wait for a certified result, in their order.
#[derive(Clone)]
pub(crate) struct Stages {
    /// From admission until the envelope is sealed in a batch.
    pub lane: Histogram,
    /// From there until a block that orders the batch is seen.
    pub proposal: Histogram,
    pub commit: Histogram,
    pub execution: Histogram,
    pub certificate: Histogram,
}

/// Of the history that this validator skipped.
#[derive(Clone, Default)]
pub(crate) struct BackfillMetrics {
    pub missing_heights: Gauge,
    pub filled_heights: Counter,
    pub failed_requests: Family<Label<&'static str>, Counter>,
}

impl Default for Metrics {
    fn default() -> Self {
        let histogram: fn() -> Histogram = || Histogram::new(BUCKETS_SECONDS);
        let stage_seconds = Family::new_with_constructor(histogram);
        let stages = ["lane", "proposal", "commit", "execution", "certificate"];
        let [lane, proposal, commit, execution, certificate] =
            stages.map(|stage| stage_seconds.get_or_create_owned(&[("stage", stage)]));
        Self {
            stages: Stages { lane, proposal, commit, execution, certificate },
            backfill: BackfillMetrics::default(),
            notices: Notices::default(),
            sync_seconds: histogram(),
            admitted_envelopes: Counter::default(),
            executed_envelopes: Counter::default(),
            executed_transactions: Counter::default(),
            filtered_envelopes: Counter::default(),
            undecodable_frames: Counter::default(),
            dropped_queries: Counter::default(),
            wakeups: Counter::default(),
            unpaid_work: Family::default(),
            limited: Limited::default(),
            refusals: Family::default(),
            no_room: Family::default(),
            undone_blocks: Family::default(),
            holds: Family::default(),
            stage_seconds,
        }
    }
}

impl Metrics {
    pub(crate) fn refused(&self, code: Code) {
        let code = serde_json::to_string(&code).expect("a code is a string").replace('"', "");
        self.refusals.get_or_create(&[("code", code)]).inc();
    }

    /// An alert misses the first increase of a counter that did not begin at zero.
    pub(crate) fn may_lack_room(&self, reason: &'static str) {
        self.no_room.get_or_create(&[("reason", reason)]).inc_by(0);
    }

    pub(crate) fn lacked_room(&self, reason: &'static str) {
        self.no_room.get_or_create(&[("reason", reason)]).inc();
    }

    /// `paid` is how much work of these batches was paid for, by lane.
    pub(crate) fn unpaid(&self, batches: &[Batch], paid: &[u64]) {
        for run in batches.chunk_by(|one, next| one.lane == next.lane) {
            let ValidatorId(lane) = run[0].lane;
            let work = run.iter().map(|it| it.work()).sum::<u64>() - paid[usize::from(lane)];
            if work == 0 {
                continue;
            }
            self.unpaid_work.get_or_create(&[("lane", lane)]).inc_by(work);
        }
    }

    pub(crate) fn undone(&self, reason: &'static str, blocks: usize) {
        self.undone_blocks.get_or_create(&[("reason", reason)]).inc_by(blocks as u64);
    }

    pub(crate) fn hold_ended(&self, end: &'static str) {
        self.holds.get_or_create(&[("end", end)]).inc();
    }

    pub(crate) fn register(&self, page: &mut Registry) {
        self.notices.register(page);
        let help = "Time in each stage from admission to a certified result";
        page.register("stage_seconds", help, self.stage_seconds.clone());
        page.register("sync_seconds", "Time to sync the log", self.sync_seconds.clone());
        page.register("api_limited", "Clients held to their limits", self.limited.0.clone());
        page.register("refusals", "Submissions that were refused", self.refusals.clone());
        page.register("no_room", "Envelopes that found no room, and why", self.no_room.clone());
        let help = "Ordered work that no party paid for, by the lane that carried it";
        page.register("unpaid_work", help, self.unpaid_work.clone());
        let BackfillMetrics { missing_heights, filled_heights, failed_requests } =
            self.backfill.clone();
        page.register("missing_heights", "Heights that are skipped or pruned", missing_heights);
        page.register("filled_heights", "Heights filled in from peers", filled_heights);
        page.register("failed_fills", "Requests for history that brought none", failed_requests);
        let help = "Blocks that were executed ahead of their commit, and taken back";
        page.register("undone_blocks", help, self.undone_blocks.clone());
        page.register(
            "holds",
            "Envelopes held as a standby, by how that ended",
            self.holds.clone(),
        );
        for (name, help, counter) in [
            ("admitted_envelopes", "Envelopes put into the own lane", &self.admitted_envelopes),
            ("executed_envelopes", "Envelopes that got a result", &self.executed_envelopes),
            ("executed_transactions", "Transactions executed", &self.executed_transactions),
            ("filtered_envelopes", "Envelopes dropped after ordering", &self.filtered_envelopes),
            ("undecodable_frames", "Frames that held no message", &self.undecodable_frames),
            ("dropped_queries", "Peers' queries beyond their budget", &self.dropped_queries),
            ("ordering_wakeups", "Turns of the ordering loop", &self.wakeups),
        ] {
            page.register(name, help, counter.clone());
        }
    }
}
