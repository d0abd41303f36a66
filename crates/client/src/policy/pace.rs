//! How the chain is doing, as the client's own results show it.

use std::collections::BTreeMap;

use tallyrun_protocol::{Height, timing::REACH_MS};

/// The chain's rate is taken over this long at least, since blocks are uneven.
const SPAN_MS: u64 = 1_000;
/// The usual delay follows about this many envelopes.
const MEMORY_ENVELOPES: u64 = 32;
/// An envelope is late if it is ordered this long after it has reached its lead, and that much later than usual.
const LATE_MS: u64 = 900;
const MARGIN_MS: u64 = 500;
/// Honest validators report a block's results closer together than this, also if one is far and loses a packet.
const WITHHELD_MS: u64 = 900;
/// The blocks of some seconds are remembered.
const KEPT_BLOCKS: usize = 32;
/// A rescue takes one block that shows the omission, and another that is made meanwhile.
const RESCUE_BLOCKS: u64 = 2;
/// For this long after a sign that lines are full, the client assumes nothing of them.
const STRAIN_MS: u64 = 600_000;

/// The block that has ordered an envelope, by its certified result.
#[derive(Clone, Copy, Debug)]
pub struct Ordered {
    /// When it was made, on the policy's clock.
    pub at: u64,
    pub height: Height,
    /// The chain's work up to it.
    pub work: u64,
}

struct Sighting {
    made: u64,
    /// When the first result from it came.
    heard: u64,
}

#[derive(Default)]
pub(super) struct Pace {
    /// The latest blocks with results.
    blocks: BTreeMap<Height, Sighting>,
    /// The block since which the rate is being taken.
    mark: Option<Ordered>,
    /// Of work, which is about the envelopes' bytes.
    per_second: u64,
    /// How long a lead takes to have an envelope ordered, times the memory.
    usual_ms: u64,
    strained_until: u64,
}

impl Pace {
    pub(super) fn note_block(&mut self, block: Ordered, now: u64) {
        self.blocks.entry(block.height).or_insert(Sighting { made: block.at, heard: now });
        if self.blocks.len() > KEPT_BLOCKS {
            self.blocks.pop_first();
        }
        let mark = *self.mark.get_or_insert(block);
        if block.at >= mark.at + SPAN_MS {
            let work = block.work.saturating_sub(mark.work);
            self.per_second = work.saturating_mul(1_000) / (block.at - mark.at);
            self.mark = Some(block);
        }
    }

    pub(super) fn per_second(&self) -> u64 {
        self.per_second
    }

    /// A lead has had an envelope ordered without help. It got the envelope at `arrived`.
    pub(super) fn note_delay(&mut self, arrived: u64, block: Ordered) {
        self.usual_ms -= self.usual_ms / MEMORY_ENVELOPES;
        self.usual_ms += block.at.saturating_sub(arrived);
    }

    /// Whether an envelope waited for its block far longer than is usual. On full lines honest lanes pass each other.
    pub(super) fn is_late(&self, arrived: u64, block: Ordered) -> bool {
        block.at >= arrived + LATE_MS.max(self.usual_ms / MEMORY_ENVELOPES + MARGIN_MS)
    }

    /// Whether too few blocks were made meanwhile for a rescue. It was then the chain that was slow, whatever
    /// standbys say.
    pub(super) fn was_stalled(&self, arrived: u64, block: Ordered) -> bool {
        let is_too_early = |(_, seen): &(&Height, &Sighting)| seen.made < arrived + REACH_MS;
        let last = self.blocks.iter().rfind(is_too_early);
        last.is_some_and(|(&height, _)| block.height.since(height) <= RESCUE_BLOCKS)
    }

    /// Whether the result comes long after others have shown that its block was certified. It has been owed since `due`.
    pub(super) fn was_withheld(&self, due: u64, block: Ordered, now: u64) -> bool {
        let heard = self.blocks.range(block.height..).map(|(_, seen)| seen.heard).min();
        heard.is_some_and(|heard| now >= heard.max(due) + WITHHELD_MS)
    }

    pub(super) fn note_strain(&mut self, now: u64) {
        self.strained_until = now + STRAIN_MS;
    }

    pub(super) fn is_strained(&self, now: u64) -> bool {
        now < self.strained_until
    }
}
