//! Catching up through a stretch of the chain that is longer than a page, and for which a peer has no QCs.
//!
//! A restart keeps only the highest QC, so nobody may have them. The next QC above vouches for the stretch by hash.
//! So we follow that peer's pages up to it, keep only where each ends, and then fetch them again. Each peer has a
//! trail of its own, and the usual requests go on, so a liar's trail holds nothing up.

use std::collections::VecDeque;

use tallyrun_protocol::{Block, Digest, Height, Urgency, ValidatorId, View};

use super::Consensus;
use crate::{
    Message, Misbehaviour,
    query::{BLOCKS_MAX, BLOCKS_WANTED},
};

/// A trail that has not moved for this many round trips is given up.
const PATIENCE: u64 = 8;

pub(crate) struct Trail {
    /// The last block of each page, the lowest first. Each page goes on from the one before.
    ends: VecDeque<(Height, View, Digest)>,
    /// Whether a QC has been seen on a descendant of them all.
    is_proven: bool,
    moved_ms: u64,
}

impl Consensus {
    /// Whether a page that begins with this block is the next of the peer's trail.
    pub(super) fn continues_trail(&self, from: ValidatorId, first: &Block) -> bool {
        let trail = self.catch_up.trails.get(&from).filter(|trail| !trail.is_proven);
        trail.and_then(|trail| trail.ends.back()).is_some_and(|end| end.2 == first.parent)
    }

    /// Takes note of a full page that came without a QC.
    pub(super) fn extend_trail(&mut self, from: ValidatorId, first: &Block, last: &Block) {
        if !self.lacks_high_block() || last.view >= self.rules.high_qc() {
            return;
        }
        let (continues, now_ms) = (self.continues_trail(from, first), self.now.ms);
        let end = (last.height, last.view, last.id());
        match self.catch_up.trails.get_mut(&from) {
            Some(trail) if continues => {
                // Views rise with each block, which bounds a liar's trail by the length of a true one.
                if trail.ends.back().is_some_and(|it| last.view < it.1 + BLOCKS_MAX as u64) {
                    return;
                }
                trail.ends.push_back(end);
                trail.moved_ms = now_ms;
            }
            Some(_) => return,
            None => {
                let trail = Trail { ends: [end].into(), is_proven: false, moved_ms: now_ms };
                self.catch_up.trails.insert(from, trail);
            }
        }
        self.ask_along_trail(from);
    }

    /// A page that continues the peer's trail has come with a QC, which has been verified.
    pub(super) fn prove_trail(&mut self, from: ValidatorId) {
        if let Some(trail) = self.catch_up.trails.get_mut(&from) {
            (trail.is_proven, trail.moved_ms) = (true, self.now.ms);
            self.ask_along_trail(from);
        }
    }

    /// Takes a page that ends where the peer's proven trail says. Returns whether it is one.
    pub(super) fn adopt_by_trail(
        &mut self,
        from: ValidatorId,
        blocks: &[Block],
    ) -> Result<bool, Misbehaviour> {
        let Some(trail) = self.catch_up.trails.get_mut(&from).filter(|it| it.is_proven) else {
            return Ok(false);
        };
        let Some(last) = blocks.last() else { return Ok(false) };
        if trail.ends.pop_front_if(|end| end.2 == last.id()).is_none() {
            return Ok(false);
        }
        trail.moved_ms = self.now.ms;
        if trail.ends.is_empty() {
            self.catch_up.trails.remove(&from);
        }
        self.adopt(blocks.to_vec())?;
        self.chain.vouch_for(last.id());
        self.chain_grew();
        // A liar would prove one new block at a time, to keep our requests from widening.
        if blocks.len() >= BLOCKS_WANTED / 2 {
            self.catch_up.unanswered = 0;
        }
        self.ask_along_trail(from);
        Ok(true)
    }

    /// Gives up the trails that stand still, and asks along the others again, since pages can be lost.
    pub(super) fn tend_trails(&mut self) {
        let since_ms = self.now.ms.saturating_sub(PATIENCE * self.pacemaker.round_trip_ms());
        self.catch_up.trails.retain(|_, trail| trail.moved_ms >= since_ms);
        for peer in Vec::from_iter(self.catch_up.trails.keys().copied()) {
            self.ask_along_trail(peer);
        }
    }

    /// Asks for the lowest page of a proven trail, and for the next of any other.
    fn ask_along_trail(&mut self, peer: ValidatorId) {
        let (Some(qc), Some(trail)) =
            (&self.rules.certificates().qc, self.catch_up.trails.get(&peer))
        else {
            return;
        };
        let (after, toward) = match (trail.is_proven, trail.ends.front(), trail.ends.back()) {
            (true, Some(&(height, _, id)), _) => {
                (Height(height.0.saturating_sub(BLOCKS_MAX as u64)), id)
            }
            (_, _, Some(&(height, ..))) => (height, qc.block),
            _ => return,
        };
        self.outbox.send([peer], Urgency::Urgent, Message::FetchBlocks { after, toward });
    }
}
