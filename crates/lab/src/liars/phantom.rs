//! Claims room in every block for batches that can never be ordered, because they are not signed.
//!
//! A leader that shares out a block's room first, and checks signatures afterwards, is left with an
//! empty block. Nobody has missed a turn, so nobody is blamed.

use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Batch, BatchBody, LaneLimits, Signature};

use super::{Lie, Rogue};

/// Once would do, but for those who restart or clear the lane.
const PERIOD_MS: u64 = 10_000;
/// After this many halvings, what is left of a block holds no honest batch.
const MOST_HALVINGS: usize = 11;

#[derive(Default)]
pub(crate) struct Phantom {
    next_ms: u64,
}

impl Lie for Phantom {
    /// A true batch that was ordered would take the place of the phantoms.
    fn takes_envelopes(&self) -> bool {
        false
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        rogue.pass(honest);
        if rogue.now.ms < self.next_ms || !rogue.sees_load() {
            return;
        }
        self.next_ms = rogue.now.ms + PERIOD_MS;
        let everybody = [&rogue.honest[..], &rogue.accomplices].concat();
        let mut parent = rogue.latest_block().cut[rogue.me.index()];
        // The lane that has had least goes next, so a tiny batch comes first to fix the gang's order.
        for size in [rogue.rank(), large_size(rogue)] {
            let (envelopes, signature) = (vec![vec![0xff; size].into()], Signature([0xee; 64]));
            let batch = Batch::new(BatchBody {
                epoch: rogue.committee.epoch(),
                lane: rogue.me,
                parent,
                envelopes,
                surcharge: 0,
                signature,
            });
            parent = batch.tip();
            rogue.tell(&everybody, Message::Batch(batch));
        }
    }
}

/// As large as a batch and the lane's credit allow. In a gang that can fill a block the last few halve
/// in size, and so fill whatever room the others leave.
fn large_size(rogue: &Rogue) -> usize {
    let credit = LaneLimits::first(&rogue.parameters, rogue.committee.size()).of(rogue.me);
    let overhead = BatchBody::BASE_WORK + BatchBody::envelope_work(&Default::default());
    let gang = rogue.accomplices.len() + 1;
    // A newcomer's seat may have no first credit to keep to.
    let largest =
        BatchBody::MAX_WORK.min(credit.checked_sub(overhead + gang as u64).unwrap_or(u64::MAX));
    let needed = (rogue.parameters.max_block_work.div_ceil(largest) - 1) as usize;
    let smaller = gang.saturating_sub(needed).min(MOST_HALVINGS);
    let halvings = (rogue.rank() + smaller).saturating_sub(rogue.accomplices.len());
    (largest >> halvings).saturating_sub(overhead) as usize
}
