//! What the lab's liars leave out of their blocks. A validator of the product is never told any.
//!
//! Other lies rewrite what the core sends. This one cannot, because a core whose block has been swapped
//! for another misses its next turns, and the liars that use it must miss none.

use tallyrun_protocol::ValidatorId;

use crate::mempool::holdings::Offer;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mischief {
    /// The lanes of which it orders nothing.
    pub omits: Vec<ValidatorId>,
    /// Of the other lanes it leaves out what came in the last so many ms.
    pub stale_ms: u64,
}

impl Mischief {
    pub(crate) fn shorten(&self, offers: &mut [Offer], now_ms: u64) {
        for Offer { run, arrived_ms, .. } in offers {
            if run.first().is_some_and(|batch| self.omits.contains(&batch.lane)) {
                run.clear();
            }
            let is_stale = |at_ms: &&u64| now_ms.saturating_sub(**at_ms) >= self.stale_ms;
            run.truncate(arrived_ms.iter().take_while(is_stale).count());
        }
    }
}
