//! Logs and counts the consensus core's decisions, so that an operator can see why each was taken.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};
use strum::VariantNames;
use tallyrun_consensus::{Misbehaviour, Notice, SkipReason, TimeoutReason};
use tallyrun_protocol::api::ViewGivenUp;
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

    pub(crate) fn register(&self, page: &mut Registry) {
        // Prometheus sees a rise only in a series that was there before it rose.
        for (family, reasons) in [
            (&self.timeouts, TimeoutReason::VARIANTS),
            (&self.misbehaviours, Misbehaviour::VARIANTS),
            (&self.skipped_leaders, SkipReason::VARIANTS),
        ] {
            reasons.iter().for_each(|&reason| drop(family.get_or_create(&[("reason", reason)])));
        }
        for (name, help, family) in [
            ("timeouts_sent", "Views that this validator gave up on", &self.timeouts),
            ("misbehaviours", "Peers caught doing what no honest one does", &self.misbehaviours),
            ("skipped_leaders", "Validators that began to be passed over", &self.skipped_leaders),
        ] {
            page.register(name, help, family.clone());
        }
        page.register("deputy_blocks", "Committed blocks by deputies", self.deputy_blocks.clone());
        page.register("late_batches", "Votes held up by a lane", self.late_batches.clone());
        page.register("clock_jumps", "Jumps of the system clock", self.clock_jumps.clone());
    }
}
