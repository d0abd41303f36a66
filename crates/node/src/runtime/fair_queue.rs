//! Work that peers ask of one thread, in a queue for each peer.
//!
//! A peer that is over its [budget](Budget) waits, and of the others whoever has used least goes first.
//! So a flood delays and displaces only its sender's own work.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tallyrun_net::{Budget, Payer};
use tallyrun_protocol::ValidatorId;

/// Many liars who have used nothing yet could each get one long step in ahead of an honest peer. So
/// what a step is expected to take counts as used, this many times over. With a much larger weight, a
/// flood of short steps could do the same to an honest peer's long one. Waiting works this off, because
/// on a machine that is short of time even a flooder stays within its share.
const PRICE_WEIGHT: u32 = 8;

/// Peers that are less than this ahead of their shares, with the price of their next step, simply take turns.
const NEGLIGIBLE: Duration = Duration::from_millis(1);

pub struct FairQueue<T> {
    /// Each item with its price: the longest that it is expected to take.
    queues: Vec<VecDeque<(T, Duration)>>,
    /// The peers whose queues are not empty, in the order in which equals go. Each has the time since
    /// which its first item has been passed over.
    turns: VecDeque<(ValidatorId, Option<Instant>)>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { queues: Vec::new(), turns: VecDeque::new() }
    }
}

impl<T> FairQueue<T> {
    pub fn push(&mut self, peer: ValidatorId, item: T, price: Duration) {
        self.queue_of(peer).push_back((item, price));
    }

    /// Puts back what is left to do of the item that was just popped.
    pub(crate) fn resume(&mut self, peer: ValidatorId, item: T, price: Duration) {
        self.queue_of(peer).push_front((item, price));
    }

    /// For adding an item to.
    fn queue_of(&mut self, peer: ValidatorId) -> &mut VecDeque<(T, Duration)> {
        self.queues.resize_with(self.queues.len().max(peer.index() + 1), VecDeque::new);
        let queue = &mut self.queues[peer.index()];
        if queue.is_empty() {
            self.turns.push_back((peer, None));
        }
        queue
    }

    /// Takes out the peer's oldest item, if it has more than `depth`.
    pub(crate) fn displace(&mut self, peer: ValidatorId, depth: usize) -> Option<T> {
        (self.queues[peer.index()].len() > depth.max(1)).then(|| self.take_first(peer))
    }

    fn take_first(&mut self, peer: ValidatorId) -> T {
        self.queues[peer.index()].pop_front().expect("the peer has items").0
    }

    /// The peers that have more than `depth` items.
    pub(crate) fn deeper_than(&self, depth: usize) -> impl Iterator<Item = ValidatorId> {
        self.turns
            .iter()
            .map(|&(peer, _)| peer)
            .filter(move |peer| self.queues[peer.index()].len() > depth)
    }

    pub(crate) fn discard(&mut self, peer: ValidatorId) {
        self.queues.get_mut(peer.index()).into_iter().for_each(VecDeque::clear);
        self.turns.retain(|&(waiting, _)| waiting != peer);
    }

    /// The next item of the peer that is least ahead of its share, unless all are too far ahead.
    pub(crate) fn pop(&mut self, budget: &Budget, now: Instant) -> Option<(ValidatorId, T)> {
        let &(first, _) = self.turns.front()?;
        let (_, price) = self.queues[first.index()][0];
        let peer = if budget.debt(Payer::Peer(first), now) + price * PRICE_WEIGHT < NEGLIGIBLE {
            self.turns.pop_front()?.0
        } else {
            self.choose(budget, now)?
        };
        let item = self.take_first(peer);
        if !self.queues[peer.index()].is_empty() {
            self.turns.push_back((peer, None));
        }
        Some((peer, item))
    }

    /// Takes that peer out of the turns.
    fn choose(&mut self, budget: &Budget, now: Instant) -> Option<ValidatorId> {
        let rank = |(place, (peer, since)): (usize, &mut (ValidatorId, Option<Instant>))| {
            let (peer, waited) = (*peer, now - *since.get_or_insert(now));
            let debt =
                Some(budget.debt(Payer::Peer(peer), now)).filter(|&debt| debt <= Budget::BURST)?;
            let (_, price) = self.queues[peer.index()][0];
            // However high its price, an item goes before those of a peer that is near its limit.
            Some((
                debt + (price * PRICE_WEIGHT).min(Budget::BURST / 2).saturating_sub(waited),
                place,
            ))
        };
        let (_, place) = self.turns.iter_mut().enumerate().filter_map(rank).min()?;
        let (peer, _) = self.turns.remove(place)?;
        // Steps of about this length or less wait anew, or a whole volley would come due at once.
        let (_, price) = self.queues[peer.index()][0];
        for (other, since) in &mut self.turns {
            since.take_if(|_| self.queues[other.index()][0].1 < 2 * price);
        }
        Some(peer)
    }

    /// When there will next be something to pop, unless all queues are empty.
    pub(crate) fn next_turn(&self, budget: &Budget, now: Instant) -> Option<Instant> {
        let least_debt =
            self.turns.iter().map(|&(peer, _)| budget.debt(Payer::Peer(peer), now)).min()?;
        Some(now + least_debt.saturating_sub(Budget::BURST))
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
            let (mut queue, mut budget) = (FairQueue::default(), Budget::new("test"));
            let mut served = vec![0_usize; peers];
            for now in (0..100_000).step_by(5).map(|ms| start + Duration::from_millis(ms)) {
                for peer in (0..peers as u16).map(ValidatorId) {
                    queue.push(peer, (), Duration::ZERO);
                    queue.displace(peer, 4);
                }
                while let Some((peer, ())) = queue.pop(&budget, now) {
                    budget.charge_whole(Payer::Peer(peer), COST, now);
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
        let (mut queue, budget) = (FairQueue::default(), Budget::new("test"));
        let mut push = |peer, item| {
            queue.push(peer, item, Duration::ZERO);
            queue.displace(peer, 100)
        };
        let displaced = (0..1_000).filter_map(|_| push(flooder, "junk")).count();
        assert_eq!((displaced, push(honest, "vote")), (900, None));
        assert_eq!(queue.pop(&budget, now), Some((flooder, "junk")));
        assert_eq!(queue.pop(&budget, now), Some((honest, "vote")));
    }

    /// How long the honest peer's item waits while 33 liars, who have used nothing yet, keep sending.
    fn wait_behind_liars(their_price: Duration, honest_price: Duration) -> Duration {
        let (start, honest) = (Instant::now(), ValidatorId(33));
        let (mut queue, mut budget, mut now) = (FairQueue::default(), Budget::new("test"), start);
        (0..33).for_each(|liar| queue.push(ValidatorId(liar), (), their_price));
        budget.charge_whole(Payer::Peer(honest), Duration::from_millis(1), now);
        queue.push(honest, (), honest_price);
        while let Some((liar, ())) = queue.pop(&budget, now).filter(|(peer, ())| *peer != honest) {
            now += their_price;
            budget.charge(Payer::Peer(liar), their_price, now);
            queue.push(liar, (), their_price);
        }
        now - start
    }

    #[test]
    fn a_short_step_goes_before_a_volley_of_long_ones_and_a_long_one_soon_passes_a_flood() {
        assert_eq!(wait_behind_liars(COST, Duration::from_micros(10)), Duration::ZERO);
        assert!(wait_behind_liars(Duration::from_micros(10), COST / 5) < 2 * COST);
    }

    #[test]
    fn a_short_step_also_goes_before_the_rest_of_a_volley_that_has_long_been_waiting() {
        let (mut now, honest) = (Instant::now(), ValidatorId(33));
        let (mut queue, mut budget) = (FairQueue::default(), Budget::new("test"));
        (0..33).for_each(|liar| queue.push(ValidatorId(liar), (), COST));
        for _ in 0..2 * PRICE_WEIGHT {
            queue.pop(&budget, now);
            now += COST;
        }
        budget.charge_whole(Payer::Peer(honest), COST, now);
        queue.push(honest, (), Duration::ZERO);
        assert_eq!(queue.pop(&budget, now), Some((honest, ())));
    }

    #[test]
    fn a_long_step_is_not_starved_by_a_flooder_that_stays_within_its_share() {
        let (start, [flooder, honest]) = (Instant::now(), [0, 1].map(ValidatorId));
        let (mut queue, budget) = (FairQueue::default(), Budget::new("test"));
        queue.push(honest, (), COST);
        let mut next = |tenths: u32| {
            queue.push(flooder, (), Duration::ZERO);
            queue.pop(&budget, start + COST * tenths / 10)
        };
        assert!((0..=10 * PRICE_WEIGHT).any(|tenths| next(tenths) == Some((honest, ()))));
    }

    #[test]
    fn a_peer_that_is_over_its_share_waits_and_loses_nothing() {
        let (now, peer) = (Instant::now(), ValidatorId(0));
        let (mut queue, mut budget) = (FairQueue::default(), Budget::new("test"));
        budget.charge_whole(Payer::Peer(peer), Budget::BURST + COST, now);
        queue.push(peer, "vote", Duration::ZERO);
        assert_eq!(
            (queue.pop(&budget, now), queue.next_turn(&budget, now)),
            (None, Some(now + COST))
        );
        assert_eq!(queue.pop(&budget, now + COST), Some((peer, "vote")));
        assert_eq!(queue.next_turn(&budget, now), None);
    }
}
