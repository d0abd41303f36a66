//! Work that peers ask of one thread, in a queue for each peer and under one budget.
//!
//! The peers take turns. Those that have used the budget lately share it evenly, and one that is ahead
//! of its share waits. So a flood delays and displaces only its sender's own work.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tallyrun_protocol::ValidatorId;

/// How far ahead of its share a peer may get.
const BURST: Duration = Duration::from_millis(500);

pub(crate) struct FairQueue<T> {
    queues: Vec<VecDeque<T>>,
    /// For each peer, when its share will have covered what it has used.
    paid_until: Vec<Instant>,
    /// The peers whose queues are not empty, in the order of their turns.
    turns: VecDeque<ValidatorId>,
}

impl<T> FairQueue<T> {
    pub(crate) fn new(peers: usize, now: Instant) -> Self {
        let queues = (0..peers).map(|_| VecDeque::new()).collect();
        Self { queues, paid_until: vec![now; peers], turns: VecDeque::new() }
    }

    /// A new epoch can add seats.
    pub(crate) fn admit(&mut self, peer: ValidatorId, now: Instant) {
        if peer.index() >= self.queues.len() {
            self.queues.resize_with(peer.index() + 1, VecDeque::new);
            self.paid_until.resize(peer.index() + 1, now);
        }
    }

    /// Returns the peer's oldest item, if it now has more than `depth`.
    pub(crate) fn push(&mut self, peer: ValidatorId, item: T, depth: usize) -> Option<T> {
        self.admit(peer, Instant::now());
        let queue = &mut self.queues[peer.index()];
        if queue.is_empty() {
            self.turns.push_back(peer);
        }
        queue.push_back(item);
        if queue.len() > depth.max(1) { queue.pop_front() } else { None }
    }

    pub(crate) fn discard(&mut self, peer: ValidatorId) {
        self.queues.get_mut(peer.index()).into_iter().for_each(VecDeque::clear);
        self.turns.retain(|&waiting| waiting != peer);
    }

    /// The next item of the next peer that is within its share.
    pub(crate) fn pop(&mut self, now: Instant) -> Option<(ValidatorId, T)> {
        let place = self.turns.iter().position(|&peer| self.held_until(peer, now).is_none())?;
        self.turns.rotate_left(place);
        let peer = self.turns.pop_front()?;
        let queue = &mut self.queues[peer.index()];
        let item = queue.pop_front().expect("a peer has a turn only while it has items");
        if !queue.is_empty() {
            self.turns.push_back(peer);
        }
        Some((peer, item))
    }

    /// `cost` is how long the whole budget takes to cover the work. It is known only afterwards.
    pub(crate) fn charge(&mut self, peer: ValidatorId, cost: Duration, now: Instant) {
        let from = now.max(std::mem::replace(&mut self.paid_until[peer.index()], now));
        let others = self.paid_until.iter().filter(|&&until| until > now).count();
        self.paid_until[peer.index()] = from + cost * (1 + others as u32);
    }

    /// When the peer will be within its share again, if it is not now.
    pub(crate) fn held_until(&self, peer: ValidatorId, now: Instant) -> Option<Instant> {
        let wait = self.paid_until[peer.index()].saturating_duration_since(now + BURST);
        (!wait.is_zero()).then(|| now + wait)
    }

    /// When there will next be something to pop, unless all queues are empty.
    pub(crate) fn next_turn(&self, now: Instant) -> Option<Instant> {
        self.turns.iter().map(|&peer| self.held_until(peer, now).unwrap_or(now)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_millis(10);

    #[test]
    fn greedy_peers_share_one_budget_however_many_they_are() {
        for peers in [1, 33] {
            let start = Instant::now();
            let (mut queue, mut served) = (FairQueue::new(peers, start), vec![0_usize; peers]);
            for now in (0..100_000).step_by(5).map(|ms| start + Duration::from_millis(ms)) {
                for peer in (0..peers as u16).map(ValidatorId) {
                    queue.push(peer, (), 4);
                }
                while let Some((peer, ())) = queue.pop(now) {
                    queue.charge(peer, COST, now);
                    served[peer.index()] += 1;
                }
            }
            let fair = 10_000 / peers;
            assert!(served.iter().all(|count| count.abs_diff(fair) <= fair / 10), "{served:?}");
        }
    }

    #[test]
    fn a_flood_neither_displaces_nor_delays_another_peers_work() {
        let (now, [flooder, honest]) = (Instant::now(), [0, 1].map(ValidatorId));
        let mut queue = FairQueue::new(2, now);
        let displaced = (0..1_000).filter_map(|_| queue.push(flooder, "junk", 100)).count();
        assert_eq!((displaced, queue.push(honest, "vote", 100)), (900, None));
        assert_eq!(queue.pop(now), Some((flooder, "junk")));
        assert_eq!(queue.pop(now), Some((honest, "vote")));
    }

    #[test]
    fn a_peer_that_is_over_its_share_waits_and_loses_nothing() {
        let (now, peer) = (Instant::now(), ValidatorId(0));
        let mut queue = FairQueue::new(1, now);
        queue.charge(peer, BURST + COST, now);
        queue.push(peer, "vote", 1);
        assert_eq!((queue.pop(now), queue.next_turn(now)), (None, Some(now + COST)));
        assert_eq!(queue.pop(now + COST), Some((peer, "vote")));
        assert_eq!(queue.next_turn(now), None);
    }
}
