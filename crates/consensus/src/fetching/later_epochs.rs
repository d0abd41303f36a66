//! Fetching ahead in the epochs after the core's own, if those have ended too.
//!
//! A core serves one epoch, so each would take a round trip for its blocks and one for their batches, however
//! short it was. This asks once for the last page of each, and for the batches of those that are short. What
//! comes is handed to that epoch's core, which checks it like any answer and asks for whatever is missing.

use std::collections::BTreeMap;

use tallyrun_protocol::{Batch, Block, Digest, Epoch, Epochs, Height, ValidatorId};

use super::blocks::PAGE;
use crate::{BatchRange, Message, query::MESSAGE_WORK};

/// Each may keep a page of blocks and one message of batches in memory.
const EPOCHS_AHEAD: u64 = 8;

#[derive(Default)]
pub(crate) struct LaterEpochs {
    epochs: BTreeMap<Epoch, Fetched>,
}

struct Fetched {
    closing: Digest,
    /// It ends in the closing block. Its sender is asked for the batches.
    page: Option<(ValidatorId, Vec<Block>)>,
    batches_from: Option<ValidatorId>,
    batches: Vec<Batch>,
}

impl LaterEpochs {
    /// The next epoch after `ours` whose last page is yet to be asked for.
    pub(crate) fn unasked(&self, ours: Epoch, epochs: &Epochs) -> Option<Epoch> {
        let next = self.epochs.last_key_value().map_or(ours, |(&last, _)| last.max(ours)) + 1;
        (next <= ours + EPOCHS_AHEAD && next < epochs.latest().epoch()).then_some(next)
    }

    pub(crate) fn request_page(&mut self, epoch: Epoch, epochs: &Epochs) -> Option<Message> {
        let opened = epochs.end_of(Epoch(epoch.0 - 1))?.checkpoint.height;
        let end = epochs.end_of(epoch)?.checkpoint;
        let fetched =
            Fetched { closing: end.block, page: None, batches_from: None, batches: Vec::new() };
        self.epochs.insert(epoch, fetched);
        let after = opened.max(Height(end.height.0.saturating_sub(PAGE)));
        Some(Message::FetchBlocks { after, toward: end.block })
    }

    pub(crate) fn on_blocks(&mut self, from: ValidatorId, epoch: Epoch, blocks: &[Block]) {
        if let Some(Fetched { closing, page: page @ None, .. }) = self.epochs.get_mut(&epoch)
            && let Some(last) = blocks.iter().position(|block| block.id() == *closing)
            && blocks.is_sorted_by(|parent, child| child.parent == parent.id())
        {
            *page = Some((from, blocks[(last + 1).saturating_sub(PAGE as usize)..=last].to_vec()));
        }
    }

    /// A request for all batches of an epoch, and whom it goes to. They must fit one message, and begin where
    /// the block before that epoch says. `committed` is the last that the core has.
    pub(crate) fn request_batches(&mut self, committed: &Block) -> Option<(ValidatorId, Message)> {
        let mut before = committed;
        for Fetched { page, batches_from, .. } in self.epochs.values_mut() {
            let Some((sender, blocks)) = page else { continue };
            let (first, last) = blocks.first().zip(blocks.last())?;
            if batches_from.is_none()
                && first.parent == before.id()
                && (1..=MESSAGE_WORK).contains(&last.work.saturating_sub(before.work))
            {
                *batches_from = Some(*sender);
                let range = |lane| BatchRange {
                    lane,
                    after: before.tip(lane).sequence,
                    tip: last.tip(lane),
                };
                let ranges = last.lane_order().map(range);
                let ranges = ranges.filter(|range| range.tip.sequence > range.after);
                return Some((*sender, Message::FetchBatches(ranges.collect())));
            }
            before = last;
        }
        None
    }

    pub(crate) fn on_batches(&mut self, from: ValidatorId, epoch: Epoch, batches: &[Batch]) {
        if let Some(fetched) = self.epochs.get_mut(&epoch)
            && fetched.batches_from == Some(from)
        {
            fetched.batches = batches.to_vec();
        }
    }

    /// The next answer for the core of this epoch, and its sender. The core must be polled between two.
    pub(crate) fn next_answer(&mut self, ours: Epoch) -> Option<(ValidatorId, Message)> {
        self.epochs.retain(|&epoch, _| epoch >= ours);
        if let Some((from, blocks)) = self.epochs.get_mut(&ours)?.page.take() {
            return Some((from, Message::Blocks { blocks, qc: None }));
        }
        let Fetched { batches_from, batches, .. } = self.epochs.remove(&ours)?;
        Some((batches_from?, Message::Batches(batches)))
    }
}
