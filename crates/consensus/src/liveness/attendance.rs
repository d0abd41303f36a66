//! Who is away: those who have fallen quiet, and those who have declined their turns.
//!
//! While messages are timely no honest validator is quiet, and one declines only while it starts.

use tallyrun_protocol::{Committee, ValidatorId, View};

use super::peers::Peers;

/// So many views after the last that rule 6 closes, a validator may propose on any parent.
pub(crate) const FIRST_TURN_AFTER: u64 = 3;

pub(crate) struct Attendance {
    max_faulty: usize,
    /// By seat. It holds for at most f.
    is_quiet: Vec<bool>,
    /// By seat: the highest that its beats have named. So it does not matter in which order they come.
    first_turns: Vec<View>,
    /// So many started while the last epoch was closing. Rule 10 keeps them out of our first two views.
    first_starters: usize,
}

impl Attendance {
    pub(crate) fn new(committee: &Committee) -> Self {
        Self {
            max_faulty: committee.max_faulty(),
            is_quiet: vec![false; committee.seats()],
            first_turns: vec![View(0); committee.seats()],
            first_starters: 0,
        }
    }

    /// `closing` is the view of the last epoch's closing block.
    pub(crate) fn follow(&mut self, last: &Self, closing: View) {
        self.first_starters = last.starters(closing);
    }

    /// How many rule 6 may well keep out of this view.
    pub(crate) fn starters(&self, view: View) -> usize {
        let sits_out = |first_turn: &&View| **first_turn >= view + FIRST_TURN_AFTER;
        let announced = self.first_turns.iter().filter(sits_out).count();
        if view <= View(2) { announced.max(self.first_starters) } else { announced }
    }

    /// Finds those from whom nothing has come for `quiet_ms`. Returns whether they have changed.
    pub(crate) fn call_roll(&mut self, peers: &Peers, quiet_ms: u64, now_ms: u64) -> bool {
        let roll = || peers.others().map(|(id, peer)| (id, peer.attended_ms + quiet_ms <= now_ms));
        // If more than f seem to be away, the fault may as well be ours.
        let may_add = roll().filter(|&(_, is_overdue)| is_overdue).count() <= self.max_faulty;
        let mut has_changed = false;
        for (id, is_overdue) in roll() {
            let was_quiet = self.is_quiet[id.index()];
            let is_quiet = is_overdue && (was_quiet || may_add);
            self.is_quiet[id.index()] = is_quiet;
            has_changed |= is_quiet != was_quiet;
        }
        has_changed
    }

    pub(crate) fn is_quiet(&self, validator: ValidatorId) -> bool {
        self.is_quiet[validator.index()]
    }

    pub(crate) fn first_turn(&self, validator: ValidatorId) -> View {
        self.first_turns[validator.index()]
    }

    /// The last view that it has said it sits out.
    pub(crate) fn closed(&self, validator: ValidatorId) -> View {
        View(self.first_turn(validator).0.saturating_sub(FIRST_TURN_AFTER))
    }

    pub(crate) fn decline_before(&mut self, validator: ValidatorId, first_turn: View) {
        self.first_turns[validator.index()] = first_turn.max(self.first_turn(validator));
    }
}
