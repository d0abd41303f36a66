//! What the validator counts and times.

pub(crate) mod leaders;
pub(crate) mod notices;

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge, histogram::Histogram},
    registry::Registry,
};
use tallyrun_protocol::{Batch, ValidatorId, api::Code};

use self::{leaders::Leaders, notices::Notices};

const BUCKETS_SECONDS: [f64; 18] = [
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1.0, 1.5,
    2.0, 5.0,
];

pub(crate) type Label<V> = [(&'static str, V); 1];

#[derive(Default)]
pub(crate) struct Metrics {
    pub stages: Stages,
    pub backfill: BackfillMetrics,
    pub notices: Notices,
    pub leaders: Mutex<Leaders>,
    /// When the disk was given the sync or the question that it has not answered.
    pub disk_asked: Mutex<Option<std::time::Instant>>,
    pub admitted_envelopes: Counter,
    pub executed_transactions: Counter,
    pub undecodable_frames: Counter,
    pub dropped_queries: Counter,
    pub wakeups: Counter,
    unpaid_work: Family<Label<u16>, Counter>,
    /// How often the API has held a client to its limits.
    pub limited: ByReason,
    refusals: Family<Label<String>, Counter>,
    pub no_room: ByReason,
    pub undone_blocks: ByReason,
    frame_bytes: Family<Label<&'static str>, Counter>,
    holds: Family<Label<&'static str>, Counter>,
}

/// How often something has happened, by its reason.
#[derive(Clone, Default)]
pub(crate) struct ByReason(Family<Label<&'static str>, Counter>);

impl ByReason {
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
    /// A sync of the log, which several stages wait for.
    pub sync: Histogram,
    by_name: Family<Label<&'static str>, Histogram>,
}

/// Of the history that this validator skipped.
#[derive(Clone, Default)]
pub(crate) struct BackfillMetrics {
    pub unchecked_heights: Gauge,
    pub filled_heights: Counter,
    pub failed_requests: ByReason,
}

impl Default for Stages {
    fn default() -> Self {
        let histogram: fn() -> Histogram = || Histogram::new(BUCKETS_SECONDS);
        let by_name = Family::new_with_constructor(histogram);
        let names = ["lane", "proposal", "commit", "execution", "certificate"];
        let [lane, proposal, commit, execution, certificate] =
            names.map(|stage| by_name.get_or_create_owned(&[("stage", stage)]));
        Self { lane, proposal, commit, execution, certificate, sync: histogram(), by_name }
    }
}

impl Metrics {
    pub(crate) fn refused(&self, code: Code) {
        let code = serde_json::to_string(&code).expect("a code is a string").replace('"', "");
        self.refusals.get_or_create(&[("code", code)]).inc();
    }

    /// `paid` is how much work of these batches was paid for, by lane.
    pub(crate) fn unpaid(&self, batches: &[Batch], paid: &[u64]) {
        for run in batches.chunk_by(|one, next| one.lane == next.lane) {
            let ValidatorId(lane) = run[0].lane;
            let stated: u64 = run.iter().map(|it| it.work()).sum();
            // The first copy of a paid envelope counts in full, even in a batch that understates its work.
            let work = stated.saturating_sub(paid[usize::from(lane)]);
            if work == 0 {
                continue;
            }
            self.unpaid_work.get_or_create(&[("lane", lane)]).inc_by(work);
        }
    }

    pub(crate) fn received(&self, kind: &'static str, bytes: usize) {
        self.frame_bytes.get_or_create(&[("kind", kind)]).inc_by(bytes as u64);
    }

    pub(crate) fn disk_wait_s(&self) -> u64 {
        self.disk_asked.lock().map_or(0, |asked| asked.elapsed().as_secs())
    }

    pub(crate) fn holds_ended(&self, end: &'static str, count: u64) {
        self.holds.get_or_create(&[("end", end)]).inc_by(count);
    }

    pub(crate) fn register(&self, page: &mut Registry) {
        self.notices.register(page);
        let help = "Time in each stage from admission to a certified result";
        page.register("stage_seconds", help, self.stages.by_name.clone());
        page.register("sync_seconds", "Time to sync the log", self.stages.sync.clone());
        page.register("api_limited", "Clients held to their limits", self.limited.0.clone());
        page.register("refusals", "Submissions that were refused", self.refusals.clone());
        page.register("no_room", "Envelopes that found no room, and why", self.no_room.0.clone());
        let help = "Ordered work that no party paid for, by the lane that carried it";
        page.register("unpaid_work", help, self.unpaid_work.clone());
        let BackfillMetrics { unchecked_heights, filled_heights, failed_requests } =
            self.backfill.clone();
        page.register(
            "unchecked_heights",
            "Held heights that are yet to be read for damage",
            unchecked_heights,
        );
        page.register("filled_heights", "Heights filled in from peers", filled_heights);
        page.register("failed_fills", "Requests for history that brought none", failed_requests.0);
        let help = "Bytes of the frames that peers have sent, by their kind";
        page.register("received_frame_bytes", help, self.frame_bytes.clone());
        let help = "Blocks that were executed ahead of their commit, and taken back";
        page.register("undone_blocks", help, self.undone_blocks.0.clone());
        page.register(
            "holds",
            "Envelopes held as a standby, by how that ended",
            self.holds.clone(),
        );
        for (name, help, counter) in [
            ("admitted_envelopes", "Envelopes put into the own lane", &self.admitted_envelopes),
            ("executed_transactions", "Transactions executed", &self.executed_transactions),
            ("undecodable_frames", "Frames that held no message", &self.undecodable_frames),
            ("dropped_queries", "Peers' queries beyond their budget", &self.dropped_queries),
            ("ordering_wakeups", "Turns of the ordering loop", &self.wakeups),
        ] {
            page.register(name, help, counter.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{BatchBody, Epoch, Signature, Tip};

    use super::*;

    #[test]
    fn a_lane_that_understates_paid_work_does_not_lower_its_unpaid_work() {
        let batches = [Batch::new(BatchBody {
            epoch: Epoch(0),
            lane: ValidatorId(0),
            parent: Tip::START,
            envelopes: vec![vec![0; 1_000].into()],
            surcharge: 0,
            signature: Signature([0; 64]),
        })];
        let (metrics, stated) = (Metrics::default(), batches[0].work());
        metrics.unpaid(&batches, &[0]);
        metrics.unpaid(&batches, &[stated + 500]);
        assert_eq!(metrics.unpaid_work.get_or_create(&[("lane", 0)]).get(), stated);
    }
}
