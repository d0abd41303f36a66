//! What a roster adds against lanes that hold up votes: voters distrust them for long, and leaders push their batches.

use tallyrun_protocol::{Batch, Urgency, ValidatorId};

use super::Consensus;
use crate::{Message, mempool::distrust::Offence, query::MESSAGE_WORK};

/// The most that a leader pushes for one block, to all voters together. That takes 1 Gbit/s a sixth of a view.
const PUSHED_WORK: u64 = 4 << 20;

impl Consensus {
    pub(super) fn note_offence(&mut self, lane: ValidatorId, offence: Offence) {
        if self.has_roster
            && self.holdings.note_offence(lane, offence, self.now.ms)
            && offence == Offence::Late
        {
            self.arrears.excuse_first_offence();
        }
    }

    /// Sends voters what they may lack of the lanes that they distrust, so that they need not ask. Those who lack least
    /// come first, and nobody gets a part, since it would have to ask all the same.
    pub(super) fn push_distrusted(&mut self, runs: &[Vec<Batch>]) {
        if !self.has_roster || self.holdings.needs_acks(self.now.ms) {
            return;
        }
        let push = |(voter, _): (ValidatorId, _)| {
            let others = runs.iter().filter(|run| ![self.me, voter].contains(&run[0].lane));
            let lacking =
                others.flat_map(|run| self.holdings.unacknowledged(voter, run).iter().rev());
            let batches = Vec::from_iter(lacking.cloned());
            (batches.iter().map(Batch::work).sum::<u64>(), voter, batches)
        };
        let mut pushes = Vec::from_iter(self.peers.active().map(push));
        pushes.retain(|&(work, voter, _)| {
            (1..MESSAGE_WORK).contains(&work) && !self.is_suspect(voter)
        });
        pushes.sort_by_key(|&(work, ..)| work);
        let mut pushed = 0;
        for (work, voter, batches) in pushes {
            pushed += work;
            if pushed > PUSHED_WORK {
                break;
            }
            self.outbox.send([voter], Urgency::Prompt, Message::Batches(batches));
        }
    }
}
