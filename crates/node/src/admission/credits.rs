//! Keeps one party from using up the own lane's credit.
//!
//! A lane may be ordered only as far as its [credit](tallyrun_protocol::lane_limits) allows, and earns
//! more only with work that was paid for. But a party can hand an honest validator envelopes that
//! nobody will pay for: ones that expire a moment later, or that it also gives to other validators. No
//! check at the ingress can tell those from good ones.
//!
//! So each payer has a credit here that works like the lane's, and is a little smaller. Whatever it
//! wastes, the lane has some left for the others, who treble that with each result.

use std::{collections::HashMap, time::Instant};

use tallyrun_ledger::Holder;
use tallyrun_protocol::{
    BatchBody, Envelope, Parameters,
    api::{Code, Problem},
    lane_limits::{EARNED_PER_PAID, REFILL_MS, first_credit, most_credit},
};

use crate::{admission::purpose::Purpose, api::problem::retry};

/// In sixteenths of a lane's credit. All that a party can spend, also with its recovery key, stays
/// below the whole.
const PARTY_PART: u64 = 12;
const OTHER_PAYER_PART: u64 = 1;
/// Whoever sees a party's envelopes early can spend its credit by submitting copies. So a party has
/// this much more, for rescues alone.
const RESERVE_PART: u64 = 1;
/// A payer's credit comes back at half the rate of the lane's, so that the lane's recovers.
const PAYER_REFILL_MS: u64 = 2 * REFILL_MS;
const LARGEST_WORK: u64 = Envelope::MAX_BYTES as u64 + BatchBody::BASE_WORK;

pub(crate) struct Credits {
    /// The lane's first credit, and the most that it can save up.
    lane: (u64, u64),
    payers: HashMap<Holder, Credit>,
}

struct Credit {
    work: u64,
    refilled: Instant,
}

impl Credits {
    pub(crate) fn new(parameters: &Parameters, validators: usize) -> Self {
        let mut credits = Self { lane: (0, 0), payers: HashMap::new() };
        credits.follow(parameters, validators);
        credits
    }

    /// A lane's credit depends on these, and an epoch may change them.
    pub(crate) fn follow(&mut self, parameters: &Parameters, validators: usize) {
        let first = first_credit(parameters, validators);
        self.lane = (first, most_credit(parameters, first));
    }

    pub(crate) fn check(
        &mut self,
        payer: Holder,
        work: u64,
        purpose: Purpose,
        now: Instant,
    ) -> Result<(), Problem> {
        let kept_back = if purpose == Purpose::Rescue { 0 } else { self.reserve(payer) };
        let credit = self.of(payer, now).work.saturating_sub(kept_back);
        if work <= credit {
            return Ok(());
        }
        let reason = format!(
            "{payer} has credit for {credit} work at this validator, and this envelope takes {work}; \
             envelopes earn credit when they get a result, unless another validator ordered them first"
        );
        Err(retry(Code::RateLimited, reason, 100))
    }

    /// The payer's envelope has gone into the own lane.
    pub(crate) fn spend(&mut self, payer: Holder, work: u64, now: Instant) {
        let credit = self.of(payer, now);
        credit.work = credit.work.saturating_sub(work);
    }

    /// The payer has paid for an envelope that the own lane carried.
    pub(crate) fn earn(&mut self, payer: Holder, work: u64, now: Instant) {
        let most = self.part(payer, self.lane.1);
        let credit = self.of(payer, now);
        credit.work = most.min(credit.work + EARNED_PER_PAID * work);
    }

    fn reserve(&self, payer: Holder) -> u64 {
        if matches!(payer, Holder::Party(_)) { self.lane.0 / 16 * RESERVE_PART } else { 0 }
    }

    fn part(&self, payer: Holder, whole: u64) -> u64 {
        match payer {
            Holder::Party(_) => LARGEST_WORK.max(whole / 16 * PARTY_PART) + self.reserve(payer),
            _ => whole / 16 * OTHER_PAYER_PART,
        }
    }

    fn of(&mut self, payer: Holder, now: Instant) -> &mut Credit {
        let first = self.part(payer, self.lane.0);
        let credit = self.payers.entry(payer).or_insert(Credit { work: first, refilled: now });
        let elapsed_ms = now.saturating_duration_since(credit.refilled).as_millis() as u64;
        let refill = first.saturating_mul(elapsed_ms) / PAYER_REFILL_MS;
        if refill > 0 {
            credit.work = credit.work.max(first.min(credit.work + refill));
            credit.refilled = now;
        }
        credit
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tallyrun_protocol::{LaneLimits, PartyId, Tip, ValidatorId};

    use super::{Purpose::*, *};

    const WASTER: Holder = Holder::Party(PartyId(1));
    const HONEST: Holder = Holder::Party(PartyId(2));

    /// Spends all of the payer's credit, and returns how much that was.
    fn exhaust(credits: &mut Credits, payer: Holder, purpose: Purpose, now: Instant) -> u64 {
        let mut spent = 0;
        while credits.check(payer, 1_000, purpose, now).is_ok() {
            credits.spend(payer, 1_000, now);
            spent += 1_000;
        }
        spent
    }

    #[test]
    fn a_party_that_wastes_all_it_can_with_both_its_keys_leaves_the_lane_open() {
        for validators in [4, 16, 100] {
            let parameters = Parameters::for_validators(validators);
            let (mut credits, start) = (Credits::new(&parameters, validators), Instant::now());
            let mut limits = LaneLimits::first(&parameters, validators);
            let (mut cut, paid) = (vec![Tip::START; validators], vec![0; validators]);
            for second in 0..3_600 {
                let now = start + Duration::from_secs(second);
                cut[0].work += exhaust(&mut credits, WASTER, Rescue, now)
                    + exhaust(&mut credits, Holder::Recovery(PartyId(1)), Rescue, now);
                assert!(limits.of(ValidatorId(0)) > cut[0].work + 25_000);
                limits = limits.after((&parameters, validators), &cut, &paid, 1_000);
            }
            assert_eq!(credits.check(HONEST, LARGEST_WORK, Submission, start), Ok(()));
        }
    }

    #[test]
    fn copies_that_a_liar_submits_leave_room_for_a_rescue() {
        let (mut credits, now) =
            (Credits::new(&Parameters::for_validators(100), 100), Instant::now());
        exhaust(&mut credits, HONEST, Submission, now);
        assert_eq!(credits.check(HONEST, 20_000, Rescue, now), Ok(()));
    }

    #[test]
    fn a_party_that_pays_trebles_its_credit_until_it_can_fill_the_lane() {
        let (parameters, now) = (Parameters::for_validators(100), Instant::now());
        let mut credits = Credits::new(&parameters, 100);
        let rounds = [(); 5].map(|()| {
            let spent = exhaust(&mut credits, HONEST, Submission, now);
            credits.earn(HONEST, spent, now);
            spent / 1_000
        });
        assert_eq!(rounds, [262, 786, 2_358, 3_145, 3_145]);
    }
}
