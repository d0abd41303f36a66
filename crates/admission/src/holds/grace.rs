//! How much longer than the own lane another may take, because lanes are busy.
//!
//! A large batch takes time to leave its author, and may then need acknowledgements. So on a busy chain honest lanes
//! pass each other all the time, and copies would come just when there is least room for them.

use tallyrun_protocol::{Block, Height};

/// What a lane sends to all its peers for each block earns no grace up to this, which is over twice what
/// 40,000 transactions a second take.
const LIGHT_WORK: u64 = 512 << 10;
const WORK_PER_MS: u64 = 3 << 10;
/// A round trip for acknowledgements, and a block.
const LONGEST_MS: u64 = 600;
const MEMORY_BLOCKS: u64 = 4;

#[derive(Default)]
pub(super) struct Grace {
    /// Of the last block that was seen, with each lane's running total of work.
    last: Option<(Height, Vec<u64>)>,
    usual_work: u64,
}

impl Grace {
    /// It goes by the median lane, which liars cannot make busier than an honest one.
    pub(super) fn follow(&mut self, block: &Block) {
        let totals = Vec::from_iter(block.cut.iter().map(|tip| tip.work));
        if let Some((height, before)) =
            self.last.take().filter(|(height, _)| *height < block.height)
        {
            let gain = |(total, before): (&u64, u64)| total.saturating_sub(before);
            let mut gains = Vec::from_iter(totals.iter().zip(before).map(gain));
            gains.sort_unstable();
            let median = gains.get(gains.len().saturating_sub(1) / 2).copied().unwrap_or(0);
            let work = median.saturating_mul(gains.len() as u64) / block.height.since(height);
            self.usual_work =
                self.usual_work - self.usual_work / MEMORY_BLOCKS + work / MEMORY_BLOCKS;
        }
        self.last = Some((block.height, totals));
    }

    pub(super) fn ms(&self) -> u64 {
        (self.usual_work.saturating_sub(LIGHT_WORK) / WORK_PER_MS).min(LONGEST_MS)
    }
}
