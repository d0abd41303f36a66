//! Logs and counts the consensus core's decisions, so that an operator can see why each was taken.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};
use strum::VariantNames;
use tallyrun_consensus::{Grievance, Misbehaviour, Notice, SkipReason, TimeoutReason};
use tallyrun_protocol::api::{Eviction, ViewGivenUp};
use tracing::{debug, info, warn};

use crate::runtime::clock;

const REMEMBERED_VIEWS: usize = 8;

type ByReason = Family<[(&'static str, &'static str); 1], Counter>;

#[derive(Clone, Default)]
pub(crate) struct Notices {
    timeouts: ByReason,
    misbehaviours: ByReason,
    skipped_leaders: ByReason,
    late_batches: Family<[(&'static str, u16); 1], Counter>,
    deputy_blocks: Counter,
    complaints: Family<[(&'static str, u16); 1], Counter>,
    evictions: ByReason,
    refusals: ByReason,
    lapses: Counter,
    evicted: Arc<Mutex<VecDeque<Eviction>>>,
    clock_jumps: Counter,
    given_up: Arc<Mutex<VecDeque<ViewGivenUp>>>,
}

impl Notices {
    pub(crate) fn record(&self, notice: Notice) {
        let count = |family: &ByReason, reason| {
            family.get_or_create(&[("reason", reason)]).inc();
            reason
        };
        match notice {
            Notice::TimedOut { view, leader, reason } => {
                let reason = count(&self.timeouts, reason.into());
                info!(view = view.0, leader = leader.map(|id| id.0), reason, "timed out");
                let mut given_up = self.given_up.lock();
                given_up.truncate(REMEMBERED_VIEWS - 1);
                let (reason, time) = (reason.into(), clock::wall());
                given_up.push_front(ViewGivenUp { view, leader, reason, time });
            }
            Notice::Misbehaved { peer, reason } => {
                let reason = count(&self.misbehaviours, reason.into());
                warn!(peer = peer.0, reason, "a peer misbehaved; its signatures are checked last");
            }
            Notice::LeaderSkipped { leader, reason } => {
                let reason = count(&self.skipped_leaders, reason.into());
                info!(leader = leader.0, reason, "a validator is now passed over as leader");
            }
            Notice::DeputyLed { view, leader, deputy } => {
                self.deputy_blocks.inc();
                debug!(view = view.0, leader = leader.0, deputy = deputy.0, "a deputy led");
            }
            Notice::Complained { view, leader } => {
                self.complaints.get_or_create(&[("leader", leader.0)]).inc();
                info!(view = view.0, leader = leader.0, "complained of a slow leader");
            }
            Notice::Evicted { view, leader, reason } => {
                let reason = count(&self.evictions, reason.into());
                warn!(view = view.0, leader = leader.0, reason, "a leader was evicted");
                let mut evicted = self.evicted.lock();
                evicted.truncate(REMEMBERED_VIEWS - 1);
                let (reason, time) = (reason.into(), clock::wall());
                evicted.push_front(Eviction { view, leader, reason, time });
            }
            Notice::ConsentRefused { view, grievance, subject } => {
                let reason = count(&self.refusals, grievance.into());
                let subject = subject.map(|id| id.0);
                info!(
                    view = view.0,
                    reason, subject, "something is overdue; the seats get no consent"
                );
            }
            Notice::LeaseLapsed { view } => {
                self.lapses.inc();
                warn!(
                    view = view.0,
                    "the seats' lease has lapsed; all validators lead in rotation"
                );
            }
            Notice::LeaseResumed { view } => info!(view = view.0, "the seats have a lease again"),
            Notice::LateBatch { lane } => {
                self.late_batches.get_or_create(&[("lane", lane.0)]).inc();
                info!(lane = lane.0, "a late batch held up a vote");
            }
            Notice::ClockJumped { ms } => {
                self.clock_jumps.inc();
                warn!(ms, "the system clock has jumped; blocks will follow it if it lasts");
            }
            // They are logged where they are noted.
            Notice::Forked { .. } | Notice::RivalChain { .. } => {}
        }
    }

    /// The last few, newest first.
    pub(crate) fn views_given_up(&self) -> Vec<ViewGivenUp> {
        self.given_up.lock().iter().cloned().collect()
    }

    /// The last few, newest first.
    pub(crate) fn evictions(&self) -> Vec<Eviction> {
        self.evicted.lock().iter().cloned().collect()
    }

    pub(crate) fn register(&self, page: &mut Registry) {
        // Prometheus sees a rise only in a series that was there before it rose.
        for (family, reasons) in [
            (&self.timeouts, TimeoutReason::VARIANTS),
            (&self.misbehaviours, Misbehaviour::VARIANTS),
            (&self.skipped_leaders, SkipReason::VARIANTS),
            (&self.evictions, &[SkipReason::MissedTurn, SkipReason::Verdict].map(<&str>::from)[..]),
            (&self.refusals, Grievance::VARIANTS),
        ] {
            reasons.iter().for_each(|&reason| drop(family.get_or_create(&[("reason", reason)])));
        }
        for (name, help, family) in [
            ("timeouts_sent", "Views that this validator gave up on", &self.timeouts),
            ("misbehaviours", "Peers caught doing what no honest one does", &self.misbehaviours),
            ("skipped_leaders", "Validators that began to be passed over", &self.skipped_leaders),
            ("evictions", "Leaders that the chain has taken off the roster", &self.evictions),
            (
                "consents_refused",
                "Times that this validator found something overdue",
                &self.refusals,
            ),
        ] {
            page.register(name, help, family.clone());
        }
        page.register("deputy_blocks", "Committed blocks by deputies", self.deputy_blocks.clone());
        page.register(
            "complaints",
            "Complaints that this validator signed",
            self.complaints.clone(),
        );
        page.register("lease_lapses", "Times that the seats lost their lease", self.lapses.clone());
        page.register("late_batches", "Votes held up by a lane", self.late_batches.clone());
        page.register("clock_jumps", "Jumps of the system clock", self.clock_jumps.clone());
    }
}
