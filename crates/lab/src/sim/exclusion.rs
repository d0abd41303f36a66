//! Holds the chain to the bound on how long a roster can keep an honest lane out. It takes timely messages, and lanes
//! that are light and have credit.

use std::collections::{BTreeMap, VecDeque};

use tallyrun_protocol::{
    Batch, Block, Committee, Epoch, ValidatorId, View,
    timing::{LEASE_VIEWS, SHUFFLE_EVERY_VIEWS},
};

use super::violation::{Checked, require};

/// No honest validator consents once it has held a batch for more than so many views, and for so many Δ.
const OVERDUE_VIEWS: u64 = 12;
const OVERDUE_DELAYS: u64 = 8;

pub(crate) struct Exclusion {
    delta_ms: u64,
    epoch: Epoch,
    /// When the first honest validator entered each view of that epoch.
    entered: Vec<(u64, View)>,
    /// For each honest lane, the sequences that have yet to commit, and when each was sent.
    sent: BTreeMap<ValidatorId, VecDeque<(u64, u64)>>,
    /// The most views for which any batch has been kept out, from the first in which all held it.
    pub longest: u64,
}

impl Exclusion {
    pub(super) fn new(delta_ms: u64) -> Self {
        Self { delta_ms, epoch: Epoch(0), entered: Vec::new(), sent: BTreeMap::new(), longest: 0 }
    }

    /// The batches of an epoch are void in the next, where the count begins again.
    pub(super) fn note_view(&mut self, now_ms: u64, epoch: Epoch, view: View) {
        if epoch > self.epoch {
            *self = Self { epoch, longest: self.longest, ..Self::new(self.delta_ms) };
        }
        if epoch == self.epoch && self.entered.last().is_none_or(|&(_, last)| last < view) {
            self.entered.push((now_ms, view));
        }
    }

    pub(super) fn note_batch(&mut self, now_ms: u64, batch: &Batch) {
        let (sent, sequence) = (self.sent.entry(batch.lane).or_default(), batch.tip().sequence);
        if batch.epoch == self.epoch && sent.back().is_none_or(|&(last, _)| last < sequence) {
            sent.push_back((sequence, now_ms));
        }
    }

    pub(super) fn check(&mut self, committee: &Committee, block: &Block) -> Checked {
        if block.epoch != self.epoch || block.schedule.roster.is_none() {
            return Ok(());
        }
        let first_after = |ms: u64| self.entered.get(self.entered.partition_point(|it| it.0 < ms));
        for (&lane, sent) in &mut self.sent {
            sent.retain(|&(sequence, _)| sequence > block.tip(lane).sequence);
            let Some(&(_, sent_ms)) = sent.front() else { continue };
            let Some(&(held_ms, held)) = first_after(sent_ms + self.delta_ms) else { continue };
            self.longest = self.longest.max((block.view + 1).since(held));
            let old = first_after(held_ms + OVERDUE_DELAYS * self.delta_ms);
            let Some(&(_, old)) = old else { continue };
            let lapsed = old.max(held + OVERDUE_VIEWS) + LEASE_VIEWS;
            let orders = 1 + block.view.0 / SHUFFLE_EVERY_VIEWS
                - held.0.min(block.view.0) / SHUFFLE_EVERY_VIEWS;
            let due = lapsed + orders * committee.max_faulty() as u64 + 1;
            require!(
                block.view < due,
                Progress,
                "view {} lacks a batch of {lane} that all have held since view {held}",
                block.view
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{BlockBody, Timestamp, Tip, development, validity::genesis_block};

    use super::*;
    use tallyrun_protocol::BatchBody;

    #[test]
    fn a_batch_that_is_kept_out_for_f_and_25_views_is_caught() {
        let genesis = development::genesis(16, 0, Timestamp(0));
        let committee = Committee::new(&genesis).unwrap();
        let (lane, first) = (ValidatorId(3), genesis_block(&genesis, &committee));
        let key = development::validator_keys(lane).identity;
        let mut exclusion = Exclusion::new(200);
        exclusion.note_batch(0, &BatchBody::seal(&committee, &key, lane, Tip::START, Vec::new()));
        let caught = (1..100).map(View).find(|&view| {
            exclusion.note_view(200 * view.0, Epoch(0), view);
            exclusion
                .check(&committee, &Block::new(BlockBody { view, ..(*first).clone() }))
                .is_err()
        });
        assert_eq!(caught, Some(View(1 + 5 + 25)));
    }
}
