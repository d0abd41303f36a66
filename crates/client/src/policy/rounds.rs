//! How many further rounds of standbys a client can afford.
//!
//! When the client or the network is merely slow, every envelope seems to need a further round, which would add
//! to the load. So rounds are paid for with results, as in a retry budget.

use tallyrun_protocol::timing::RETRY_PAUSE_MS;

/// This holds each kind of round to an eighth of the envelopes.
const RESULTS_PER_ROUND: u64 = 8;
/// A client can save up for the envelopes of a second or two.
const MOST_ROUNDS: u64 = 64;
/// A client may meet so many lying leads in a row.
const MOST_MOVES: u64 = 5;
/// A rescue takes about this much longer than an envelope that needs none.
const PASSED_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Rounds {
    for_late: Budget,
    /// In a slow chain all envelopes are late, and would use up the rounds that a few really need. So those that
    /// were passed have a budget of their own. It must end too: on full lines some lanes always pass others.
    for_passed: Budget,
    /// The same for taking all its envelopes from a lead at once.
    for_moves: Budget,
    /// When a late envelope last had a round.
    last: u64,
    /// When the youngest envelope that has a result was sent.
    youngest_result: u64,
}

#[derive(Default)]
struct Budget {
    owed_results: u64,
}

impl Budget {
    fn has_a_round(&self) -> bool {
        self.owed_results <= (MOST_ROUNDS - 1) * RESULTS_PER_ROUND
    }

    fn spend(&mut self) {
        self.owed_results =
            (self.owed_results + RESULTS_PER_ROUND).min(MOST_ROUNDS * RESULTS_PER_ROUND);
    }
}

impl Rounds {
    pub(super) fn youngest_result(&self) -> u64 {
        self.youngest_result
    }

    pub(super) fn count_result(&mut self, sent: u64) {
        self.youngest_result = self.youngest_result.max(sent);
        for budget in [&mut self.for_late, &mut self.for_passed, &mut self.for_moves] {
            budget.owed_results = budget.owed_results.saturating_sub(1);
        }
    }

    /// Whether an envelope that was sent well after that time has its result, and a round can be paid for.
    pub(super) fn can_pay_if_passed(&self, last_round: u64) -> bool {
        self.youngest_result >= last_round + PASSED_MS && self.for_passed.has_a_round()
    }

    pub(super) fn pay_if_passed(&mut self, last_round: u64) -> bool {
        let pays = self.can_pay_if_passed(last_round);
        if pays {
            self.for_passed.spend();
        }
        pays
    }

    /// Whether a lead's envelopes can all be given to another.
    pub(super) fn pay_for_move(&mut self, envelopes: u64) -> bool {
        let price = envelopes * RESULTS_PER_ROUND;
        let pays = self.for_moves.owed_results + price <= MOST_MOVES * price;
        if pays {
            self.for_moves.owed_results += price;
        }
        pays
    }

    /// A client whose every envelope is with a liar gets no results, so it may always have a round in a
    /// block's time. One rescue is enough to show it the liar.
    pub(super) fn pay_for_late(&mut self, now: u64) -> bool {
        let pays = self.for_late.has_a_round() || now >= self.last + RETRY_PAUSE_MS;
        if pays {
            self.for_late.spend();
            self.last = now;
        }
        pays
    }
}
