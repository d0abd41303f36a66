//! Peers that have provably done what no honest one does, and so have no claim on an even share.
//!
//! One that is merely read slowly is heard seconds late, and at other times by each validator, which does
//! more harm than its silence would. So a culprit that costs anything to speak of is cut off altogether.
//! The proof must be in what the peer itself has sent, so that nobody can bring this on another.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tallyrun_protocol::ValidatorId;

/// An offence is remembered for as long as the protocol suspects its culprit.
const MEMORY: Duration = Duration::from_secs(600);
/// The first time is short, since a fault of a machine's memory can look like an offence.
const FIRST_CUT: Duration = Duration::from_secs(1);
const CUT_GROWTH: u32 = 8;
/// Beyond what ordinary peers take, a culprit may have one part in this many of the thread.
const PARTS: u32 = 300;
/// It may get this far ahead of that, which is 20 ms of work.
const BURST: Duration = Duration::from_secs(6);

struct Culprit {
    remembered_until: Instant,
    paid_until: Instant,
    cut_at: Instant,
    cut_until: Instant,
    next_cut: Duration,
}

#[derive(Default)]
pub(crate) struct Culprits(BTreeMap<ValidatorId, Culprit>);

impl Culprits {
    /// Returns whether that is news.
    pub(crate) fn convict(&mut self, peer: ValidatorId, now: Instant) -> bool {
        let is_news = self.0.get(&peer).is_none_or(|culprit| culprit.remembered_until <= now);
        self.record(peer, now);
        is_news
    }

    pub(crate) fn forgive(&mut self, peer: ValidatorId) {
        self.0.remove(&peer);
    }

    /// Returns whether the peer is a culprit that has now taken more than it may.
    pub(crate) fn charge(&mut self, peer: ValidatorId, time: Duration, now: Instant) -> bool {
        let culprit = self.0.get_mut(&peer).filter(|culprit| now < culprit.remembered_until);
        culprit.is_some_and(|culprit| {
            culprit.paid_until = culprit.paid_until.max(now) + time * PARTS;
            culprit.paid_until > now + BURST
        })
    }

    /// Returns for how long, unless it is cut off already, or is a validator and `faulty` others are.
    /// One more would be honest, so the fault would be our own. No cut outlasts the memory of the last offence.
    pub(crate) fn cut_off(
        &mut self,
        peer: ValidatorId,
        faulty: usize,
        is_validator: impl Fn(ValidatorId) -> bool,
        now: Instant,
    ) -> Option<Duration> {
        let cut = self.0.iter().filter(|(_, culprit)| now < culprit.cut_until);
        let already = cut.filter(|&(&id, _)| is_validator(id)).count();
        let culprit = self.0.get_mut(&peer)?;
        if now < culprit.cut_until || is_validator(peer) && already >= faulty {
            return None;
        }
        let length = culprit.next_cut.min(culprit.remembered_until - now);
        culprit.next_cut = (length * CUT_GROWTH).min(MEMORY);
        culprit.cut_until = now + length;
        culprit.cut_at = now;
        Some(length)
    }

    /// Ends each cut as soon as a first one would have ended.
    pub(crate) fn relent(&mut self) {
        for culprit in self.0.values_mut() {
            culprit.cut_until = culprit.cut_until.min(culprit.cut_at + FIRST_CUT);
        }
    }

    pub(crate) fn cut_until(&self, peer: ValidatorId, now: Instant) -> Option<Instant> {
        self.0.get(&peer).map(|culprit| culprit.cut_until).filter(|&until| now < until)
    }

    fn record(&mut self, peer: ValidatorId, now: Instant) {
        self.0.retain(|_, culprit| now < culprit.remembered_until);
        let first = Culprit {
            remembered_until: now,
            paid_until: now,
            cut_at: now,
            cut_until: now,
            next_cut: FIRST_CUT,
        };
        self.0.entry(peer).or_insert(first).remembered_until = now + MEMORY;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIAR: ValidatorId = ValidatorId(1);

    #[test]
    fn each_offence_costs_longer_than_the_last_until_all_are_forgotten() {
        let (mut culprits, mut now) = (Culprits::default(), Instant::now());
        for seconds in [1, 8, 64, 512, 600, 1] {
            culprits.convict(LIAR, now);
            assert_eq!(
                culprits.cut_off(LIAR, 1, |_| true, now),
                Some(Duration::from_secs(seconds))
            );
            assert_eq!(
                culprits.cut_off(LIAR, 1, |_| true, now),
                None,
                "what was on its way adds nothing"
            );
            now = culprits.cut_until(LIAR, now).unwrap();
        }
    }

    #[test]
    fn no_more_are_cut_off_than_can_be_faulty() {
        let (mut culprits, now) = (Culprits::default(), Instant::now());
        assert!((0..10).all(|peer| culprits.convict(ValidatorId(peer), now)));
        let cuts = (0..10).filter_map(|peer| culprits.cut_off(ValidatorId(peer), 3, |_| true, now));
        assert_eq!(cuts.count(), 3);
    }
}
