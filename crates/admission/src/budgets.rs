//! The decision whether an envelope gets into the lane, and what its asker then owes.

use std::time::Instant;

use tallyrun_ledger::Holder;

use crate::{
    asker::Asker,
    config,
    credits::Credits,
    purpose::Purpose,
    refusal::{Reason, Refusal},
    rescues::RescueBudget,
    room::{Load, Loads, NodeStatus},
    usage::Usage,
};

/// An envelope that asks for room.
#[derive(Clone, Copy)]
pub struct Request {
    pub load: Load,
    pub purpose: Purpose,
    /// The work that has been admitted since the status.
    pub on_its_way: u64,
    pub at: Instant,
}

/// What each party has had of the lane's credit, of the rescues, and of execution.
pub struct Budgets {
    credits: Credits,
    rescues: RescueBudget,
    usage: Usage,
}

impl Budgets {
    pub fn new(validators: usize, at: Instant) -> Self {
        Self {
            credits: Credits::new(at),
            rescues: RescueBudget::new(validators),
            usage: Usage::new(at),
        }
    }

    /// Refuses an envelope for which there is no room, or not for its asker.
    pub fn check(
        &self,
        node_status: &NodeStatus,
        limits: &config::Admission,
        pending: &mut Loads,
        Request { load, purpose, on_its_way, at }: Request,
    ) -> Result<(), Refusal> {
        node_status.accepting(limits, at)?;
        self.usage.check(load.party.holder, node_status.lag_ms, limits)?;
        node_status.check_room(limits, (pending, on_its_way), load, at)?;
        if purpose == Purpose::Rescue && !self.rescues.allows(&load.party) {
            return Reason::Rescues.refuse("this standby has admitted its share of envelopes");
        }
        self.credits.check(load.party, load.work, node_status.credit(on_its_way))
    }

    /// The envelope has gone into the lane. Neither a forgery nor a repeat may use up anything of the asker's.
    pub fn spend(&mut self, load: Load, purpose: Purpose) {
        if purpose == Purpose::Rescue {
            self.rescues.spend(load.party, load.work);
        }
        self.credits.spend(load.party, load.work);
    }

    /// Call it with each block that is executed, for the envelopes that were paid for as the own lane's.
    pub fn earn(&mut self, paid: impl IntoIterator<Item = (Asker, u64)>, at: Instant) {
        for (asker, work) in paid {
            self.credits.earn(asker, work);
        }
        self.credits.fade(at);
    }

    /// Call it with each block too, for the envelopes of all lanes: who has paid for how many transactions. The block
    /// has been executed `lag_ms` after its commit.
    pub fn count_usage(
        &mut self,
        paid: impl IntoIterator<Item = (Holder, u64)>,
        lag_ms: u64,
        limits: &config::Admission,
        at: Instant,
    ) {
        self.usage.executed(paid, lag_ms, limits, at);
    }

    /// `work` is the chain's running total at the block that was executed.
    pub fn executed(&mut self, work: u64, validators: usize) {
        self.rescues.set_validators(validators);
        self.rescues.executed(work);
    }
}
