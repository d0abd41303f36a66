//! Keeps out of the own lane what its first signer, the payer, would not pay for.

use std::collections::HashMap;

use tallyrun_ledger::{Allowance, Holder, Registry};
use tallyrun_protocol::{
    BatchBody, Envelope, Timestamp,
    api::{Code, Problem},
};

use crate::api::problem::refuse;

#[derive(Clone, Copy)]
pub struct Payer {
    holder: Holder,
    quota: u64,
}

impl Payer {
    /// Refuses unless, by the latest state, the envelope is within its payer's bytes for the day.
    pub fn of(envelope: &Envelope, registry: &Registry, now: Timestamp) -> Result<Self, Problem> {
        let stranger = "the first signer, who pays for the envelope, is no party and no governor";
        let holder = registry
            .holder(envelope.payer())
            .ok_or_else(|| refuse(Code::UnknownSigner, stranger))?;
        if let Holder::Party(party) = holder
            && registry.is_suspended(party)
        {
            let message = format!("the governors have suspended party {party}");
            return Err(refuse(Code::Suspended, message));
        }
        let Allowance { used, quota } = registry.allowance(holder, now);
        let payer = Self { holder, quota };
        payer.check(used, BatchBody::envelope_work(envelope.bytes())).map(|()| payer)
    }

    fn check(self, used: u64, work: u64) -> Result<(), Problem> {
        let Self { holder, quota } = self;
        if used.saturating_add(work) <= quota {
            return Ok(());
        }
        let message = format!(
            "{holder} has used {used} of its {quota} bytes a day, and this envelope takes {work}; \
             a day begins at midnight UTC"
        );
        Err(refuse(Code::BytesQuota, message))
    }
}

/// What this validator has admitted from each payer today.
///
/// The ledger's meter misses what is still on its way, and what is dropped after ordering. A party
/// could have the second happen without end, for instance with envelopes that expire a moment after
/// they are admitted. So a validator never admits more than a day's quota, paid for or not.
#[derive(Default)]
pub struct AdmittedToday {
    day: u64,
    work: HashMap<Holder, u64>,
}

impl AdmittedToday {
    pub fn check(&mut self, payer: Payer, work: u64, now: Timestamp) -> Result<(), Problem> {
        if now.day() != self.day {
            *self = Self { day: now.day(), work: HashMap::new() };
        }
        payer.check(self.work.get(&payer.holder).copied().unwrap_or(0), work)
    }

    pub fn charge(&mut self, payer: Payer, work: u64) {
        *self.work.entry(payer.holder).or_default() += work;
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::PartyId;

    use super::*;

    #[test]
    fn a_validator_admits_one_quota_a_day_from_a_payer_even_if_none_of_it_commits() {
        let [heavy, other] =
            [1, 2].map(|id| Payer { holder: Holder::Party(PartyId(id)), quota: 500 });
        let (mut admitted, today) = (AdmittedToday::default(), Timestamp(Timestamp::DAY_MS));
        assert_eq!(admitted.check(heavy, 400, today), Ok(()));
        admitted.charge(heavy, 400);
        assert_eq!(admitted.check(heavy, 100, today), Ok(()));
        assert_eq!(admitted.check(heavy, 101, today).unwrap_err().code, Code::BytesQuota);
        assert_eq!(admitted.check(other, 500, today), Ok(()));
        assert_eq!(admitted.check(heavy, 500, today + Timestamp::DAY_MS), Ok(()));
    }
}
