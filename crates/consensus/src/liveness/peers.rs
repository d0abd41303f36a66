//! What this validator has seen of the others. It shapes our own choices, never what is valid.

use std::cmp::Reverse;

use tallyrun_protocol::{Batch, Block, Committee, Digest, Schedule, Signers, ValidatorId};

use crate::LaneAcks;

/// After an outage all have left requests unanswered, and must be tried again in turn.
const MAX_UNANSWERED: u8 = 3;

/// Misconduct that is held against a validator for twice as long with each point.
#[derive(Clone, Copy, Default)]
pub struct Grudge<const BASE_MS: u64> {
    points: u32,
    until_ms: u64,
}

impl<const BASE_MS: u64> Grudge<BASE_MS> {
    const MAX_POINTS: u32 = 8;

    pub fn add(&mut self, points: u32, now_ms: u64) {
        if now_ms > self.until_ms + (BASE_MS << Self::MAX_POINTS) {
            self.points = 0;
        }
        self.points = (self.points + points).min(Self::MAX_POINTS);
        self.until_ms = now_ms + (BASE_MS << self.points);
    }

    /// Adds a point unless the last is very recent, so that one mishap counts once or twice.
    pub fn add_incident(&mut self, now_ms: u64) {
        let last_ms = self.until_ms.saturating_sub(BASE_MS << self.points);
        if self.points == 0 || now_ms >= last_ms + 2 * BASE_MS {
            self.add(1, now_ms);
        }
    }

    pub fn ease(&mut self) {
        self.points = self.points.saturating_sub(1);
    }

    pub fn is_held(&self, now_ms: u64) -> bool {
        self.points > 0 && now_ms < self.until_ms
    }
}

#[derive(Clone, Default)]
pub struct Peer {
    /// Its last vote or timeout in a recent view.
    pub heard_ms: u64,
    /// The block of the highest QC that it has shown us.
    pub announced: Option<Digest>,
    pub marks: LaneAcks,
    /// A committed block that it has shown to hold with all before it, and when it did.
    pub holds: Option<(Block, u64)>,
    /// The last of its batches whose signature we have found good.
    pub vouched: Option<Digest>,
    /// When we may next ask it for a gap in its lane.
    pub ask_gap_ms: u64,
    /// How often we have asked it for history since it last gave us any.
    pub unanswered: u8,
    /// For missed and late turns.
    pub as_leader: Grudge<60_000>,
    /// For lies. Whatever would cost us a pairing is ignored meanwhile.
    pub as_signer: Grudge<300_000>,
    pub turns_led: u64,
    pub turns_missed: u64,
}

pub struct Peers {
    me: ValidatorId,
    peers: Vec<Peer>,
    /// For batches that did not come in time from their authors. It is held against nobody in
    /// particular, or f withholders could each have a first offence.
    pub withholding: Grudge<500>,
    /// Spreads our requests over the others.
    cursor: usize,
}

impl std::ops::Index<ValidatorId> for Peers {
    type Output = Peer;

    fn index(&self, validator: ValidatorId) -> &Peer {
        &self.peers[validator.index()]
    }
}

impl std::ops::IndexMut<ValidatorId> for Peers {
    fn index_mut(&mut self, validator: ValidatorId) -> &mut Peer {
        &mut self.peers[validator.index()]
    }
}

impl Peers {
    /// Those whom the chain has benched stay in doubt, so that a restart forgives nobody.
    pub fn new(me: ValidatorId, committee: &Committee, benched: &Signers, now_ms: u64) -> Self {
        let peer = |validator| {
            let mut peer = Peer { heard_ms: now_ms, ..Peer::default() };
            if benched.contains(validator) {
                peer.as_leader.add(1, now_ms);
            }
            peer
        };
        Self {
            me,
            peers: committee.validators().map(peer).collect(),
            withholding: Grudge::default(),
            cursor: me.index(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (ValidatorId, &Peer)> {
        (0..).map(ValidatorId).zip(&self.peers)
    }

    /// Whether it has taken part since `since_ms`.
    pub fn is_active(&self, validator: ValidatorId, since_ms: u64) -> bool {
        validator == self.me || self[validator].heard_ms >= since_ms
    }

    pub fn active(&self, since_ms: u64) -> impl Iterator<Item = ValidatorId> {
        self.iter().map(|(id, _)| id).filter(move |&id| self.is_active(id, since_ms))
    }

    /// The next in turn to be asked for something: one that is `likely` to have it, if any is,
    /// and of those one that has been answering.
    pub fn source(&mut self, likely: impl Fn(&Self, ValidatorId) -> bool) -> Option<ValidatorId> {
        let size = self.peers.len();
        let mut ring = (1..=size)
            .map(|step| ValidatorId(((self.cursor + step) % size) as u16))
            .filter(|&id| id != self.me);
        let best =
            ring.clone().filter(|&id| likely(self, id)).min_by_key(|&id| self[id].unanswered);
        let source = best.or_else(|| ring.next())?;
        self.cursor = source.index();
        self[source].unanswered = MAX_UNANSWERED.min(self[source].unanswered + 1);
        Some(source)
    }

    /// The `most` that we would least like to lead. Ties go the way the chain already leans.
    pub fn doubted(&self, chain: &Schedule, most: usize, since_ms: u64, now_ms: u64) -> Signers {
        let mut ranked: Vec<_> = (self.iter().filter(|&(id, _)| id != self.me))
            .map(|(id, peer)| {
                let points = if peer.as_leader.is_held(now_ms) { peer.as_leader.points } else { 0 };
                (!self.is_active(id, since_ms), points, chain.doubt[id.index()], Reverse(id))
            })
            .filter(|&(silent, points, ..)| silent || points > 0)
            .collect();
        ranked.sort_unstable();
        ranked.into_iter().rev().take(most).map(|(.., Reverse(id))| id).collect()
    }

    /// How many of the active, ourselves included, accuse no author of withholding.
    pub fn content(&self, since_ms: u64, now_ms: u64) -> usize {
        let active = self.active(since_ms).filter(|&id| !self[id].marks.withheld);
        active.count() - usize::from(self.withholding.is_held(now_ms))
    }

    /// How many batches at the start of `run` are held by `quorum` validators, ourselves included.
    pub fn acknowledged(&self, lane: ValidatorId, run: &[Batch], quorum: usize) -> usize {
        let Some(first) = run.first() else { return 0 };
        let holds = |(id, peer): (ValidatorId, &Peer)| {
            if id == self.me {
                return Some(run.len());
            }
            let mark = peer.marks.tips.get(lane.index())?;
            let nth = mark.sequence.checked_sub(first.tip().sequence)? as usize;
            (run.get(nth)?.tip() == *mark).then(|| nth + 1)
        };
        let mut counts: Vec<_> = self.iter().map(|peer| holds(peer).unwrap_or(0)).collect();
        *counts.select_nth_unstable_by_key(quorum - 1, |&count| Reverse(count)).1
    }
}
