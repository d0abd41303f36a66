//! Keeps the answers to peers from crowding this validator's own batches and votes off the line.
//!
//! A flooder cannot be told from a validator that is catching up, so both get their share of the
//! budget for answers. Two rules make that harmless.
//!
//! A voter that lacks a batch needs it at once, so such answers are live traffic. But the asker chooses
//! what it lacks. So only a small part of the budget is sent live, and the rest as bulk, which waits for
//! all else. And the budget may be more than the line carries. So on a line that has lately been full,
//! bulk gets only a small part of it too.
//!
//! A peer that fetches a snapshot goes on replaying, and whichever ends first brings it back. A request for batches
//! is worth twenty for pieces, so the two are given equal bytes, and not equal turns.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tallyrun_net::{Budget, Payer};
use tallyrun_protocol::{Committee, Urgency, ValidatorId};

/// The small part, which is about all the batches of 40,000 transactions a second.
const SMALL_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// Bulk is tried at the whole budget again after this. Each try fills a small line for about a second.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// A peer's download counts as over once it has been sent no piece for this long.
const DOWNLOAD_SILENCE: Duration = Duration::from_secs(1);

/// What a peer asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Piece,
    OldHistory,
    Other,
}

pub(crate) struct Rationing {
    /// Of live traffic.
    accounts: Budget,
    last_full: Option<Instant>,
    /// When each peer was last sent a piece, and how many bytes more of old history than of pieces.
    downloads: BTreeMap<ValidatorId, (Instant, i64)>,
}

impl Rationing {
    pub(crate) fn new() -> Self {
        Self { accounts: Budget::new("live answers"), last_full: None, downloads: BTreeMap::new() }
    }

    /// Whether the request is to be dropped in favour of the peer's download.
    pub(crate) fn gives_way(&mut self, peer: ValidatorId, kind: Kind, now: Instant) -> bool {
        self.downloads.retain(|_, (last, _)| now < *last + DOWNLOAD_SILENCE);
        kind == Kind::OldHistory && self.downloads.get(&peer).is_some_and(|&(_, lead)| lead > 0)
    }

    pub(crate) fn sent(&mut self, peer: ValidatorId, kind: Kind, bytes: usize, now: Instant) {
        if kind == Kind::Piece {
            let (last, lead) = self.downloads.entry(peer).or_insert((now, 0));
            (*last, *lead) = (now, *lead - bytes as i64);
        } else if kind == Kind::OldHistory {
            self.downloads.entry(peer).and_modify(|(_, lead)| *lead += bytes as i64);
        }
    }

    pub(crate) fn line_is_full(&mut self, now: Instant) {
        self.last_full = Some(now);
    }

    /// What most validators ask for, as after a restart of all, is no flood. So it is sent live, unless the
    /// line has no room for it.
    pub(crate) fn follow(&mut self, committee: &Committee, now: Instant) {
        self.accounts.validators = if self.is_narrow(now) { 0 } else { committee.size() };
        let seats = (0..committee.seats() as u16).map(ValidatorId);
        self.accounts.non_voters = seats.filter(|&id| !committee.is_validator(id)).collect();
    }

    fn is_narrow(&self, now: Instant) -> bool {
        self.last_full.is_some_and(|at| now < at + RETRY_AFTER)
    }

    /// How many bytes a frame uses up of a `budget` of so many a second.
    pub(crate) fn price(&self, urgency: Urgency, bytes: usize, budget: f64, now: Instant) -> usize {
        let surcharge = (budget / SMALL_BYTES_PER_SECOND).max(1.0);
        if self.is_narrow(now) && urgency == Urgency::Bulk {
            (surcharge * bytes as f64) as usize
        } else {
            bytes
        }
    }

    /// How urgently to send a frame of `bytes` that the protocol would send as `wanted`.
    pub(crate) fn grant(
        &mut self,
        peer: ValidatorId,
        wanted: Urgency,
        bytes: usize,
        now: Instant,
    ) -> Urgency {
        self.accounts.review(now);
        if wanted == Urgency::Bulk || self.accounts.debt(Payer::Peer(peer), now) > Budget::BURST {
            return Urgency::Bulk;
        }
        let time = Duration::from_secs_f64(bytes as f64 / SMALL_BYTES_PER_SECOND);
        self.accounts.charge_whole(Payer::Peer(peer), time, now);
        wanted
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Timestamp, development};

    use super::*;

    const FRAME_BYTES: usize = 16 << 10;

    #[test]
    fn flooders_get_a_small_part_of_the_budget_live_and_a_modest_asker_gets_all_of_its_answers_so()
    {
        for flooders in [1, 33] {
            let (start, modest) = (Instant::now(), ValidatorId(flooders));
            let (mut rationing, mut live_bytes) = (Rationing::new(), 0);
            for ms in 0..20_000 {
                let now = start + Duration::from_millis(ms);
                let mut is_live = |peer| {
                    rationing.grant(peer, Urgency::Prompt, FRAME_BYTES, now) == Urgency::Prompt
                };
                live_bytes +=
                    FRAME_BYTES * (0..flooders).filter(|&id| is_live(ValidatorId(id))).count();
                assert!(ms % 500 != 0 || is_live(modest));
            }
            assert!((30 << 20..50 << 20).contains(&live_bytes), "{live_bytes}");
        }
    }

    #[test]
    fn a_download_gets_as_many_bytes_as_the_replay_beside_it_which_has_all_again_afterwards() {
        let (now, peer, mut rationing) = (Instant::now(), ValidatorId(1), Rationing::new());
        let mut sent = [0, 0];
        for _ in 0..1_000 {
            for (nth, kind, bytes) in [(0, Kind::Piece, 100_000), (1, Kind::OldHistory, 2_000_000)]
            {
                if !rationing.gives_way(peer, kind, now) {
                    rationing.sent(peer, kind, bytes, now);
                    sent[nth] += bytes;
                }
            }
        }
        assert_eq!(sent, [100_000_000, 102_000_000]);
        assert!(rationing.gives_way(peer, Kind::OldHistory, now));
        assert!(!rationing.gives_way(peer, Kind::Other, now));
        assert!(!rationing.gives_way(ValidatorId(2), Kind::OldHistory, now));
        assert!(!rationing.gives_way(peer, Kind::OldHistory, now + DOWNLOAD_SILENCE));
    }

    #[test]
    fn on_a_line_that_has_lately_been_full_bulk_gets_little_and_live_answers_lose_nothing() {
        let now = Instant::now();
        let (mut rationing, budget) = (Rationing::new(), f64::from(32 << 20));
        assert_eq!(rationing.price(Urgency::Bulk, 100, budget, now), 100);
        rationing.line_is_full(now);
        assert_eq!(rationing.price(Urgency::Bulk, 100, budget, now), 1_600);
        assert_eq!(rationing.price(Urgency::Prompt, 100, budget, now), 100);
        assert_eq!(rationing.price(Urgency::Bulk, 100, budget, now + RETRY_AFTER), 100);
    }

    #[test]
    fn when_all_peers_lack_a_block_at_once_their_next_answers_are_still_live() {
        let (now, mut rationing) = (Instant::now(), Rationing::new());
        rationing
            .follow(&Committee::new(&development::genesis(100, 0, Timestamp(0))).unwrap(), now);
        for now in [now, now + Duration::from_millis(100)] {
            for peer in (1..100).map(ValidatorId) {
                assert_eq!(rationing.grant(peer, Urgency::Prompt, 150_000, now), Urgency::Prompt);
            }
        }
    }
}
