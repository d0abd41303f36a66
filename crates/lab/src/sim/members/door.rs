//! A simulated validator's admission: the product's own rules, told what a real validator tells them.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tallyrun_admission::{
    asker::Asker,
    budgets::{Budgets, Request},
    config::Admission,
    gauge::{Gauge, Moment, Reading},
    lag::Transactions,
    purpose::Purpose,
    refusal::Refusal,
    room::{Line, Load, Loads, NodeStatus},
};
use tallyrun_consensus::Record;
use tallyrun_protocol::{BatchBody, Block, Height, ValidatorId, api::Problem};

use super::{Envelope, Envelopes};
use crate::sim::{machine::Process, time::START, world::World};

/// The simulated links have no limit on their rate.
const LINE: Line = Line { wait: Duration::ZERO, bytes_per_second: 125_000_000 };
/// The simulator's envelopes hold no transactions, so each counts as one for so much of its work.
const WORK_PER_TRANSACTION: u64 = 32;

pub(super) struct Door {
    me: ValidatorId,
    validators: usize,
    /// Only the differences of instants matter, so any one can stand for the simulator's time 0.
    origin: Instant,
    limits: Admission,
    gauge: Gauge,
    status: NodeStatus,
    budgets: Budgets,
    loads: Loads,
    /// What has been admitted and not executed, by the envelopes' numbers.
    pending: BTreeMap<usize, Load>,
    executed: Option<Height>,
}

impl Door {
    pub(super) fn new(me: ValidatorId, validators: usize) -> Self {
        let origin = Instant::now();
        Self {
            me,
            validators,
            origin,
            limits: Admission::default(),
            gauge: Gauge::new(me, START),
            status: NodeStatus::default(),
            budgets: Budgets::new(validators, origin),
            loads: Loads::default(),
            pending: BTreeMap::new(),
            executed: None,
        }
    }

    pub(super) fn observe(&mut self, now_ms: u64, record: &Record) {
        match record {
            Record::Commit(committed) => {
                self.gauge.committed(self.at(now_ms));
                self.gauge.reached(&committed.block, now_ms);
            }
            Record::Restore(block) => self.gauge.reached(block, now_ms),
            _ => {}
        }
    }

    /// Call it before each round of requests.
    pub(super) fn update(&mut self, world: &World, process: &Process, all: &Envelopes) {
        let now = Moment { ms: world.now, at: self.at(world.now) };
        let block = |height| &world.chain.link(height).block;
        let before = self.executed.replace(process.executed);
        if before != self.executed {
            let last = block(process.executed);
            let transactions = self.transactions(before.map_or(last, block), last, world);
            self.gauge.executed(last.work, transactions, now.ms);
            self.budgets.executed(last.work, self.validators);
            self.settle(process.executed, all, now.at);
        }
        if before.is_none() {
            self.gauge.reached(block(process.committed), now.ms);
        }
        let (status, lanes) = (process.core.status(), self.validators as u64);
        let reading = Reading { status, executed: process.executed, lanes, line: LINE };
        self.gauge.update(&mut self.status, reading, &self.limits, now);
    }

    pub(super) fn standing_by(&self, now_ms: u64) -> Result<(), Problem> {
        self.status.standing_by(&self.limits, self.at(now_ms))
    }

    /// `on_its_way` is the work that the core has been given and has not looked at.
    pub(super) fn admit(
        &mut self,
        (number, envelope): (usize, &Envelope),
        purpose: Purpose,
        on_its_way: u64,
        now_ms: u64,
    ) -> Result<(), Refusal> {
        let work = BatchBody::envelope_work(&envelope.bytes);
        let party = Asker::party(envelope.member as u64);
        let load = Load { party, work, transactions: work / WORK_PER_TRANSACTION };
        let request = Request { load, purpose, on_its_way, at: self.at(now_ms) };
        self.budgets.check(&self.status, &self.limits, &mut self.loads, request)?;
        self.budgets.spend(load, purpose);
        self.loads.take(load);
        self.pending.insert(number, load);
        Ok(())
    }

    fn transactions(&self, before: &Block, last: &Block, world: &World) -> Transactions {
        let blocks = last.height.since(before.height);
        let pace_ms = world.machines[self.me.index()].pace.execute_ms.div_ceil(2);
        Transactions {
            own: (last.tip(self.me).work - before.tip(self.me).work) / WORK_PER_TRANSACTION,
            all: (last.work - before.work) / WORK_PER_TRANSACTION,
            took: Duration::from_millis(blocks * pace_ms),
        }
    }

    /// Ends what has its result. It earns credit if no other lane ordered it first.
    fn settle(&mut self, executed: Height, all: &Envelopes, at: Instant) {
        let has_result = |number: &usize, _: &mut Load| {
            all.get(*number).is_none_or(|it| it.height.is_some_and(|height| height <= executed))
        };
        let mut paid = Vec::new();
        for (number, load) in self.pending.extract_if(.., has_result) {
            self.loads.give_back(load);
            let is_ours = all.get(number).is_some_and(|it| it.lane == Some(self.me));
            paid.extend(is_ours.then_some((load.party, load.work)));
        }
        self.budgets.earn(paid, at);
    }

    fn at(&self, now_ms: u64) -> Instant {
        self.origin + Duration::from_millis(now_ms)
    }
}
