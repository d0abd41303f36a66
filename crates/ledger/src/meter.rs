//! The quota of work, which bounds how much of every validator's time and disk a party can take.
//!
//! An envelope's first signer pays for it, whatever becomes of its transactions. A block's envelopes
//! are all paid for before any runs, so the meters are no concern of the parallel executor.
//!
//! A validator refuses what it knows to be over the quota, but it cannot know what the others have
//! just taken. So a payer has an *overdraft*, as large as all that can be on its way at once. An
//! envelope within it is paid for and fails with a certified `work_quota`, and the debt comes out of
//! the next days' quota. An envelope beyond it is dropped, and its lane has to answer for it.

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Envelope, EpochRecord, Timestamp};

use crate::limits::{OPENING_WORK, UPKEEP_WORK_PER_DAY};
use crate::{Holder, Registry, cover};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Meter {
    day: u64,
    /// Paid for on that day, with the debt of earlier days.
    work: u64,
}

impl Meter {
    pub(crate) fn new(now: Timestamp, work: u64) -> Self {
        Self { day: now.day(), work }
    }

    #[inline]
    pub(crate) fn used(self, now: Timestamp, quota: u64) -> u64 {
        self.work.saturating_sub(quota.saturating_mul(now.day().saturating_sub(self.day)))
    }
}

/// What full lanes hold, and what may be ordered without being certified.
pub(crate) fn overdraft(epoch: &EpochRecord) -> u64 {
    let lanes = epoch.parameters.max_lane_work.saturating_mul(epoch.validators().count() as u64);
    lanes.saturating_add(epoch.parameters.max_uncertified_work)
}

/// How a payer's quota stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    pub used: u64,
    pub quota: u64,
}

/// An envelope that somebody can pay for.
#[derive(Clone, Copy)]
pub struct Bill<'a> {
    pub envelope: &'a Envelope,
    payer: Holder,
    /// What its payer has used, with this envelope.
    used: Meter,
    /// Then none of its transactions runs.
    pub(crate) is_overdrawn: bool,
}

impl Registry {
    #[inline]
    pub fn allowance(&self, payer: Holder, now: Timestamp) -> Allowance {
        let (meter, quota) = match payer {
            Holder::Party(id) => (self.record(id).meter, self.record(id).quotas.work_per_day),
            Holder::Recovery(id) => (self.record(id).recovery_meter, UPKEEP_WORK_PER_DAY),
            Holder::Governor(place) => (self.governor_meters[place], UPKEEP_WORK_PER_DAY),
            Holder::Validator(id) => {
                (self.succession.occupants[id.index()].meter, UPKEEP_WORK_PER_DAY)
            }
        };
        Allowance { used: meter.used(now, quota), quota }
    }

    /// Nothing, if the payer, who holds the envelope's first key, would be beyond its overdraft.
    #[inline]
    pub fn bill<'a>(
        &self,
        envelope: &'a Envelope,
        payer: Holder,
        now: Timestamp,
    ) -> Option<Bill<'a>> {
        let Allowance { used, quota } = self.allowance(payer, now);
        let used = used.saturating_add(envelope.charge());
        let bill =
            Bill { envelope, payer, used: Meter::new(now, used), is_overdrawn: used > quota };
        (used <= quota.saturating_add(self.overdraft)).then_some(bill)
    }

    /// A bill must be paid, or given up, before the next is made out.
    #[inline]
    pub fn pay(&mut self, bill: &Bill<'_>) {
        *self.meter_mut(bill.payer) = bill.used;
    }

    #[inline]
    fn meter_mut(&mut self, payer: Holder) -> &mut Meter {
        match payer {
            Holder::Party(id) => &mut self.record_mut(id).meter,
            Holder::Recovery(id) => &mut self.record_mut(id).recovery_meter,
            Holder::Governor(place) => &mut self.governor_meters[place],
            Holder::Validator(id) => &mut self.succession.occupants[id.index()].meter,
        }
    }
}

/// Ends a block. There is a bill for each obligation that a transaction has opened.
///
/// The charge stops at the quota, since the overdraft is only as large as what can be on its way.
pub(crate) fn charge_openings<'a>(
    registry: &mut Registry,
    bills: impl Iterator<Item = &'a Bill<'a>>,
    now: Timestamp,
) {
    if registry.epoch().protocol < cover::PROTOCOL {
        return;
    }
    for bill in bills {
        let payer = match bill.payer {
            // The block may have moved or removed it.
            Holder::Governor(_) => {
                let holder = registry.registered(bill.envelope.payer());
                holder.filter(|holder| matches!(holder, Holder::Governor(_)))
            }
            Holder::Party(_) | Holder::Recovery(_) | Holder::Validator(_) => Some(bill.payer),
        };
        let Some(payer) = payer else { continue };
        let Allowance { used, quota } = registry.allowance(payer, now);
        let charged = used.saturating_add(OPENING_WORK).min(quota);
        *registry.meter_mut(payer) = Meter::new(now, charged.max(used));
    }
}
