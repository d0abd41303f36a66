//! The batches and proposals of the last moment, for a hold that begins before it arrives.

use std::{collections::VecDeque, hash::BuildHasher, mem};

use foldhash::{HashMap, quality::RandomState};
use tallyrun_protocol::{Batch, Block, Height, Timestamp, ValidatorId, timing::OLDEST_HOLD_MS};

/// A batch's lane and sequence.
type Position = (ValidatorId, u64);

#[derive(Default)]
pub(super) struct Recent {
    /// Where and when each envelope was seen, by a hash of its bytes. Two with one hash would only make a
    /// rescue wait for another block.
    envelopes: HashMap<u64, (Position, Timestamp)>,
    earlier_envelopes: HashMap<u64, (Position, Timestamp)>,
    /// When the first of those two was begun.
    turned: Timestamp,
    hasher: RandomState,
    /// Each with the time at which it came.
    proposals: VecDeque<(Block, Timestamp)>,
    /// The highest of all that came before those.
    earlier_height: Height,
}

impl Recent {
    pub(super) fn scanned(&mut self, batch: &Batch, now: Timestamp) {
        if is_old(self.turned, now) {
            self.turned = now;
            mem::swap(&mut self.envelopes, &mut self.earlier_envelopes);
            self.envelopes.clear();
        }
        let sighting = ((batch.lane, batch.tip().sequence), now);
        for envelope in &batch.envelopes {
            self.envelopes.insert(self.hasher.hash_one(&envelope[..]), sighting);
        }
    }

    pub(super) fn proposed(&mut self, block: &Block, now: Timestamp) {
        while let Some((old, _)) = self.proposals.pop_front_if(|(_, came)| is_old(*came, now)) {
            self.earlier_height = self.earlier_height.max(old.height);
        }
        self.proposals.push_back((block.clone(), now));
    }

    /// What a hold would know that had been here `since`: a batch with the envelope that no block orders yet,
    /// and the highest height that may have it.
    pub(super) fn look_back(
        &self,
        envelope: &[u8],
        since: Timestamp,
    ) -> (Option<Position>, Height) {
        let hash = self.hasher.hash_one(envelope);
        let sighting = self.envelopes.get(&hash).or_else(|| self.earlier_envelopes.get(&hash));
        let mut seen = sighting.filter(|(_, came)| *came > since).map(|&(position, _)| position);
        let mut awaits = self.earlier_height;
        for (block, came) in &self.proposals {
            let ordered = seen.take_if(|(lane, sequence)| *sequence <= block.tip(*lane).sequence);
            if ordered.is_some() || *came <= since {
                awaits = awaits.max(block.height);
            }
        }
        (seen, awaits)
    }
}

/// The clock may also have been set back.
fn is_old(time: Timestamp, now: Timestamp) -> bool {
    now.0.abs_diff(time.0) > OLDEST_HOLD_MS
}
