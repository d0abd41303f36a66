//! How the ordering thread takes turns between its peers' work and its own, and what each peer pays.
//!
//! This reads no clock, so that the simulator shares a thread out exactly as a validator does.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tallyrun_consensus::Charge;
use tallyrun_net::{Budget, Payer};
use tallyrun_protocol::ValidatorId;

use crate::runtime::fair_queue::FairQueue;

/// After this much work for peers the core acts on what it has, and the links are read again.
const TURN: Duration = Duration::from_millis(1);
/// A peer with more steps waiting is not read. Its budget alone would not see to that, since an ordinary
/// peer is never over it.
const MOST_WAITING: usize = 256;
/// An honest proposal takes up to this many pairings: its QC, its state certificate and a TC's groups.
const USUAL_PAIRINGS: usize = 4;

/// `T` is one bounded step of a peer's work. A peer that is over its budget waits, and only one that is
/// cut off loses its steps.
pub struct Turns<T> {
    pub queue: FairQueue<T>,
    /// The links charge the peers' packets to it too.
    pub budget: Arc<Mutex<Budget>>,
    /// How long the present turn has taken.
    taken: Duration,
}

impl<T> Turns<T> {
    pub fn new(budget: Arc<Mutex<Budget>>) -> Self {
        Self { queue: FairQueue::default(), budget, taken: Duration::ZERO }
    }

    /// What checking a message may take, if that is so long that it should let others go first.
    pub fn price(&self, most_pairings: usize, pairing: Duration) -> Option<Duration> {
        (most_pairings > USUAL_PAIRINGS).then(|| pairing * most_pairings as u32)
    }

    /// The next step of this turn. After `None`, the next call begins another turn.
    pub fn next(&mut self, now: Instant) -> Option<(ValidatorId, T)> {
        let step = if self.taken < TURN { self.pop(now) } else { None };
        if step.is_none() {
            self.taken = Duration::ZERO;
            for peer in self.queue.deeper_than(MOST_WAITING) {
                self.budget.lock().stop_reading(peer, now);
            }
        }
        step
    }

    fn pop(&mut self, now: Instant) -> Option<(ValidatorId, T)> {
        let budget = self.budget.lock();
        loop {
            match self.queue.pop(&budget, now) {
                Some((peer, _)) if budget.is_cut_off(peer, now) => self.queue.discard(peer),
                step => return step,
            }
        }
    }

    /// When there will next be a step to take, unless none is waiting.
    pub fn next_turn(&self, now: Instant) -> Option<Instant> {
        self.queue.next_turn(&self.budget.lock(), now)
    }

    /// How long a step took, apart from its pairings and in them. Only the core can say whose those were.
    pub fn took(&mut self, peer: ValidatorId, time: Duration, pairings: Duration, now: Instant) {
        self.taken += time + pairings;
        self.budget.lock().charge_step(Payer::Peer(peer), time, now);
    }

    /// `pairing` is how long one takes on this machine.
    pub fn charge(&mut self, charge: Charge, pairing: Duration, now: Instant) {
        let time = pairing * charge.pairings as u32;
        self.budget.lock().charge(Payer::Peer(charge.peer), time, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_of_the_machine_does_not_hold_up_the_peer_whose_step_it_fell_into() {
        let (now, peer) = (Instant::now(), ValidatorId(0));
        let mut turns = Turns::new(Arc::new(Mutex::new(Budget::new("test"))));
        turns.took(peer, Duration::from_millis(630), Duration::ZERO, now);
        turns.queue.push(peer, "vote", Duration::ZERO);
        assert_eq!(turns.next_turn(now), Some(now));
        assert_eq!(turns.budget.lock().heard_late(now).count(), 0);
    }

    /// The part of a minute that 33 liars get with such steps, and the longest that an honest peer's vote waits.
    fn flood(step: Duration, price: Duration) -> (f64, Duration) {
        let (start, honest, minute) = (Instant::now(), ValidatorId(33), Duration::from_secs(60));
        let mut turns = Turns::new(Arc::new(Mutex::new(Budget::new("test"))));
        (0..33).for_each(|liar| turns.queue.push(ValidatorId(liar), start, price));
        let (mut now, mut next_vote) = (start, start);
        let (mut taken, mut longest) = (Duration::ZERO, Duration::ZERO);
        while now < start + minute {
            while next_vote <= now {
                turns.queue.push(honest, next_vote, Duration::ZERO);
                next_vote += Duration::from_millis(50);
            }
            match turns.next(now) {
                Some((peer, sent)) if peer == honest => longest = longest.max(now - sent),
                Some((liar, _)) => {
                    turns.took(liar, step, Duration::ZERO, now);
                    (now, taken) = (now + step, taken + step);
                    turns.queue.push(liar, now, price);
                }
                None => now += Duration::from_micros(200),
            }
        }
        (taken.div_duration_f64(minute), longest)
    }

    /// A false epoch that is all seats is the longest step that needs no request of ours.
    #[test]
    fn their_excuses_give_33_liars_little_more_of_the_thread() {
        let (share, longest) = flood(Duration::from_micros(6_200), Duration::from_millis(5));
        assert!(share < 0.75 && longest < Duration::from_millis(50), "{share}, {longest:?}");
    }

    #[test]
    fn a_peer_whose_steps_pile_up_is_not_read_although_it_has_used_little() {
        let (now, [flooder, honest]) = (Instant::now(), [0, 1].map(ValidatorId));
        let mut turns = Turns::new(Arc::new(Mutex::new(Budget::new("test"))));
        (0..2 * MOST_WAITING).for_each(|_| turns.queue.push(flooder, (), Duration::ZERO));
        (0..2).for_each(|_| turns.queue.push(honest, (), Duration::ZERO));
        while let Some((peer, ())) = turns.next(now) {
            turns.took(peer, TURN, Duration::ZERO, now);
        }
        let is_read = |peer| turns.budget.lock().unread_until(Payer::Peer(peer), now).is_none();
        assert_eq!([flooder, honest].map(is_read), [false, true]);
        assert!(turns.next_turn(now) == Some(now));
    }
}
