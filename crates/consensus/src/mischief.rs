//! What the lab's liars leave out of their blocks. A validator of the product is never told any.
//!
//! Other lies rewrite what the core sends. This one cannot, because a core whose block has been swapped
//! for another misses its next turns, and the liars that use it must miss none.

use tallyrun_protocol::{ValidatorId, leader_election::Petitions};

use crate::mempool::holdings::Offer;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mischief {
    /// The lanes of which it orders nothing.
    pub omits: Vec<ValidatorId>,
    /// Of the other lanes it leaves out what came in the last so many ms.
    pub stale_ms: u64,
    /// Its blocks take the least step in time, or carry their parents' certificate.
    pub stops_clock: bool,
    pub stops_certificates: bool,
    /// It carries no verdict against these.
    pub shields: Vec<ValidatorId>,
    pub lease: LeaseMischief,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LeaseMischief {
    #[default]
    None,
    /// It consents whatever is overdue.
    Keeps,
    /// It never consents, and carries no consents.
    Ends,
}

impl Mischief {
    pub(crate) fn bury(&self, mut petitions: Petitions) -> Petitions {
        petitions.verdict.take_if(|verdict| self.shields.contains(&verdict.leader));
        petitions.consents.take_if(|_| self.lease == LeaseMischief::Ends);
        petitions
    }

    pub(crate) fn consents(&self, is_content: bool) -> bool {
        match self.lease {
            LeaseMischief::None => is_content,
            LeaseMischief::Keeps => true,
            LeaseMischief::Ends => false,
        }
    }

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
