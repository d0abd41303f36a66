//! Keeps a party that ignores its window from taking the part of execution that the others yield.
//!
//! Members that heed their windows sign less when execution lags. One that does not is refused in each lane at the
//! same level as they are, but it goes on to every other lane, and so gets that level n times. No lane can see that
//! by itself. But every validator executes all lanes, so it knows what each party has had of the whole.
//!
//! While execution lags, what a party has had beyond its *quota* is its *excess*. Quotas pay that off, and a party
//! with much of it is refused. That is only while blocks wait, so it leaves no capacity idle.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use tallyrun_ledger::Holder;
use tallyrun_protocol::timing::CONGESTION_MS;

use crate::{
    config,
    refusal::{Reason, Refusal},
};

/// Execution lags for a while after a block has waited for one part in so many of the allowed lag.
const LAG_PARTS: u64 = 8;
/// It is about to be idle when none has waited for this part. Any more, and the dips between blocks would let in floods.
const IDLE_PARTS: u64 = 64;
/// A quota is so many times the party's usual part of the chain, or of that fraction of an equal part.
const LEEWAY: f64 = 1.3;
const LEAST_OF_EQUAL: f64 = 0.5;
/// A party is refused when its excess is the first time's worth of its quota. No more than the second is remembered.
const TOLERATED_S: f64 = 1.0;
const LONGEST_S: f64 = 20.0;
/// The chain's present rate is a mean over the first time, and what is usual over the second.
const RECENT_S: f64 = 2.0;
const USUAL_S: f64 = 300.0;
/// Time counts only so much towards what is usual while execution lags, or an excess would soon be usual.
const LAGGING_WEIGHT: f64 = 0.1;
/// Each review walks all parties, so it is not done with each block.
const REVIEW: Duration = Duration::from_millis(200);

/// Amounts are transactions, weighed as payments.
pub(crate) struct Usage {
    parties: HashMap<Holder, Account>,
    recent: Mean,
    usual: Mean,
    reviewed: Instant,
    lagged: Option<Instant>,
}

#[derive(Default)]
struct Account {
    /// Since the last review.
    fresh: f64,
    /// A fading sum, like that of [`Usage::usual`].
    usual: f64,
    excess: f64,
    /// For a second.
    quota: f64,
}

/// Fading sums of an amount, and of the seconds in which it came.
#[derive(Default)]
struct Mean {
    amount: f64,
    seconds: f64,
}

impl Mean {
    fn add(&mut self, amount: f64, seconds: f64, kept: f64) {
        self.amount = self.amount * kept + amount;
        self.seconds = self.seconds * kept + seconds;
    }

    fn rate(&self) -> f64 {
        self.amount / self.seconds
    }
}

impl Usage {
    pub(crate) fn new(at: Instant) -> Self {
        let (parties, recent, usual) = Default::default();
        Self { parties, recent, usual, reviewed: at, lagged: None }
    }

    pub(crate) fn check(
        &self,
        party: Holder,
        lag_ms: u64,
        limits: &config::Admission,
    ) -> Result<(), Refusal> {
        let is_over = |account: &Account| account.excess > TOLERATED_S * account.quota;
        if lag_ms > limits.max_lag_ms / IDLE_PARTS && self.parties.get(&party).is_some_and(is_over)
        {
            return Reason::Excess.refuse(format!(
                "{party} has lately had far more than its usual part of execution, which lags"
            ));
        }
        Ok(())
    }

    /// With the payers of a block's envelopes, and how long after its commit it has been executed.
    pub(crate) fn executed(
        &mut self,
        paid: impl IntoIterator<Item = (Holder, u64)>,
        lag_ms: u64,
        limits: &config::Admission,
        at: Instant,
    ) {
        for (payer, transactions) in paid {
            self.parties.entry(payer).or_default().fresh += transactions as f64;
        }
        if lag_ms > limits.max_lag_ms / LAG_PARTS {
            self.lagged = Some(at);
        }
        if at >= self.reviewed + REVIEW {
            self.review(at);
        }
    }

    fn review(&mut self, at: Instant) {
        let seconds = (at - std::mem::replace(&mut self.reviewed, at)).as_secs_f64();
        let is_lagging =
            self.lagged.is_some_and(|then| at - then < Duration::from_millis(CONGESTION_MS));
        let weight = if is_lagging { LAGGING_WEIGHT } else { 1.0 };
        let kept = (-weight * seconds / USUAL_S).exp();
        let all = self.parties.values().map(|account| account.fresh).sum::<f64>();
        self.recent.add(all, seconds, (-seconds / RECENT_S).exp());
        self.usual.add(weight * all, weight * seconds, kept);

        // If execution has become slower, nobody has an excess for sending what it always has.
        let rate = self.recent.rate().max(self.usual.rate());
        let least_part = LEAST_OF_EQUAL / self.parties.len() as f64;
        self.parties.retain(|_, account| {
            let fresh = std::mem::take(&mut account.fresh);
            account.usual = account.usual * kept + weight * fresh;
            account.quota = LEEWAY * rate * least_part.max(account.usual / self.usual.amount);
            let excess =
                if is_lagging { account.excess + fresh - seconds * account.quota } else { 0.0 };
            account.excess = excess.min(LONGEST_S * account.quota).max(0.0);
            account.usual >= LAGGING_WEIGHT / 2.0
        });
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::PartyId;

    use super::*;
    use crate::START;

    const STEP_MS: u64 = 200;
    /// What is admitted is executed so many steps later.
    const DELAY: usize = 6;

    /// Ten parties each send 100 in a step for 20 s. For a minute more they would send what `wish` says, while
    /// blocks wait for `lag_ms`. Returns how much of that each gets in, in a step.
    fn admitted(lag_ms: u64, wish: impl Fn(u64) -> u64) -> [u64; 10] {
        let (limits, mut usage) = (config::Admission::default(), Usage::new(*START));
        let (mut steps, mut sums) = (Vec::new(), [0; 10]);
        for step in 0..400 {
            let lag_ms = if step < 100 { 0 } else { lag_ms };
            let mut taken = Vec::new();
            for (id, sum) in (0..).zip(&mut sums) {
                let party = Holder::Party(PartyId(id));
                if step < 100 {
                    taken.push((party, 100));
                } else if usage.check(party, lag_ms, &limits).is_ok() {
                    taken.push((party, wish(id)));
                    *sum += wish(id);
                }
            }
            steps.push(taken);
            let due = steps.iter().nth_back(DELAY).into_iter().flatten().copied();
            usage.executed(due, lag_ms, &limits, *START + Duration::from_millis(step * STEP_MS));
        }
        sums.map(|sum| sum / 300)
    }

    #[test]
    fn while_execution_lags_a_party_gets_little_more_than_its_usual_part() {
        let admitted = admitted(600, |id| if id == 0 { 500 } else { 90 });
        assert!((120..200).contains(&admitted[0]), "{admitted:?}");
        assert_eq!(admitted[1..], [90; 9]);
    }

    #[test]
    fn without_a_lag_a_party_may_take_any_part() {
        assert_eq!(admitted(200, |id| if id == 0 { 5_000 } else { 90 })[0], 5_000);
    }

    #[test]
    fn what_a_party_always_sends_is_no_excess_when_all_others_have_stopped() {
        assert_eq!(admitted(600, |id| if id == 0 { 100 } else { 0 })[0], 100);
    }

    #[test]
    fn nobody_has_an_excess_when_all_send_more_alike() {
        assert_eq!(admitted(600, |_| 200), [200; 10]);
    }
}
