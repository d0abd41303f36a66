//! What each peer has cost the filling of gaps, whichever way it was asked.
//!
//! The peer that has taken the least of the thread's time is asked next. So each gets an equal share, and liars
//! who answer as slowly as they may cannot take more than theirs.
//!
//! A peer's footholds also cost stretches. Each keeps files open and leaves a gap to be asked about, and a liar that
//! alone holds some history could offer it a height at a time.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tallyrun_protocol::ValidatorId;

/// A peer may owe so many stretches. It pays for one by time or by heights.
const STRETCHES_OWED: u32 = 16;
const TIME_PER_STRETCH: Duration = Duration::from_secs(225);
const HEIGHTS_PER_STRETCH: u32 = 8;

#[derive(Default)]
pub(super) struct Accounts {
    taken: BTreeMap<ValidatorId, Duration>,
    /// A peer saves up no time while it has nothing to give, so all count as having taken at least this.
    pub floor: Duration,
    stretches_paid_at: BTreeMap<ValidatorId, Instant>,
}

impl Accounts {
    pub(super) fn taken(&self, peer: ValidatorId) -> Duration {
        self.taken.get(&peer).map_or(self.floor, |&taken| taken.max(self.floor))
    }

    pub(super) fn least_taken(&self, peers: impl Iterator<Item = ValidatorId>) -> Duration {
        peers.map(|peer| self.taken(peer)).min().unwrap_or(self.floor)
    }

    pub(super) fn charge(&mut self, peer: ValidatorId, time: Duration) {
        self.taken.insert(peer, self.taken(peer) + time);
    }

    pub(super) fn may_begin_stretch(&self, peer: ValidatorId, now: Instant) -> bool {
        let latest = now + (STRETCHES_OWED - 1) * TIME_PER_STRETCH;
        self.stretches_paid_at.get(&peer).is_none_or(|&paid_at| paid_at <= latest)
    }

    pub(super) fn charge_stretch(&mut self, peer: ValidatorId, now: Instant) {
        let paid_at = self.stretches_paid_at.entry(peer).or_insert(now);
        *paid_at = now.max(*paid_at) + TIME_PER_STRETCH;
    }

    /// The peer has supplied a whole height.
    pub(super) fn credit_height(&mut self, peer: ValidatorId, now: Instant) {
        if let Some(paid_at) = self.stretches_paid_at.get_mut(&peer) {
            let owed = paid_at.saturating_duration_since(now);
            *paid_at -= owed.min(TIME_PER_STRETCH / HEIGHTS_PER_STRETCH);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a hundred stretches of so many heights it may begin at once.
    fn stretches(heights: u32) -> usize {
        let (mut accounts, peer, now) = (Accounts::default(), ValidatorId(0), Instant::now());
        let mut begin = || {
            let may = accounts.may_begin_stretch(peer, now);
            accounts.charge_stretch(peer, now);
            (0..heights).for_each(|_| accounts.credit_height(peer, now));
            may
        };
        (0..100).take_while(|_| begin()).count()
    }

    #[test]
    fn a_peer_with_many_holes_may_go_on_and_one_that_gives_a_height_at_a_time_may_not() {
        assert_eq!([0, 1, HEIGHTS_PER_STRETCH].map(stretches), [16, 18, 100]);
    }
}
