//! Follows ordering and execution, and turns what they do into a [`NodeStatus`].

use std::time::Instant;

use tallyrun_consensus::Status;
use tallyrun_protocol::{Block, Height, Timestamp, ValidatorId};

use crate::{
    config,
    lag::{Lag, Totals, Transactions},
    room::{Line, NodeStatus},
};

/// One moment by both steady clocks.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// By the ordering thread's clock, which is the core's.
    pub ms: u64,
    /// By the clock that all threads share.
    pub at: Instant,
}

/// What the validator knows at the end of a turn of its ordering thread.
pub struct Reading {
    pub status: Status,
    pub executed: Height,
    pub lanes: u64,
    pub line: Line,
}

pub struct Gauge {
    me: ValidatorId,
    lag: Lag,
    last_commit: Option<Instant>,
    /// That of the last block that the chain has reached.
    time: Timestamp,
}

impl Gauge {
    pub fn new(me: ValidatorId, genesis_time: Timestamp) -> Self {
        Self { me, lag: Lag::default(), last_commit: None, time: genesis_time }
    }

    /// The chain has got as far as this block: by a commit, by a snapshot, or before the start.
    pub fn reached(&mut self, block: &Block, now_ms: u64) {
        self.time = block.time;
        let totals = Totals { chain: block.work, own_lane: block.tip(self.me).work };
        self.lag.committed(totals, now_ms);
    }

    /// Only a commit shows that there is a quorum.
    pub fn committed(&mut self, at: Instant) {
        self.last_commit = Some(at);
    }

    /// `work` is the chain's running total at the block that was executed.
    pub fn executed(&mut self, work: u64, transactions: Transactions, now_ms: u64) {
        self.lag.executed(work, transactions, now_ms);
    }

    pub fn update(
        &mut self,
        node_status: &mut NodeStatus,
        Reading { status, executed, lanes, line }: Reading,
        limits: &config::Admission,
        now: Moment,
    ) {
        if status.answer_from.is_some() {
            node_status.joined.get_or_insert(now.at);
        }
        node_status.window.update((&status, lanes), &mut self.lag, line, now.ms);
        let last_commit = self.last_commit.map(|at| (at, self.time));
        node_status.absence.note(now.at, status.hears_quorum, last_commit);
        node_status.status = status;
        node_status.judge_steadiness(now.at);
        node_status.last_commit = self.last_commit;
        node_status.time = self.time;
        node_status.judge_lag(&self.lag, executed, now.ms, limits, now.at);
    }
}
