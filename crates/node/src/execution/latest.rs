//! The last few transactions executed, so that the console need not follow whole blocks.

use std::collections::VecDeque;

use schemars::JsonSchema;
use serde::Serialize;
use tallyrun_protocol::{
    Checkpoint, Digest, Envelope, EnvelopeResult, Height, Outcome, Transaction,
};
use tallyrun_state::Executed;

const KEPT: usize = 12;

#[derive(Default)]
pub(crate) struct Latest {
    /// The newest first.
    items: VecDeque<Item>,
    /// The blocks up to here have not been looked at, since execution began after them.
    unread: Height,
}

#[derive(Clone, Serialize, JsonSchema)]
#[schemars(rename = "LatestTransaction")]
pub(crate) struct Item {
    height: Height,
    index: u32,
    envelope: Digest,
    transaction: Transaction,
    outcome: Outcome,
}

impl Latest {
    /// For a state that was loaded. A chain without any work has no transactions.
    pub(crate) fn after(loaded: &Checkpoint) -> Self {
        let unread = if loaded.work > 0 { loaded.height } else { Height(0) };
        Self { items: VecDeque::new(), unread }
    }

    /// The whole list, or else the height from which history must be read downwards for the rest.
    pub(crate) fn list(&self) -> Result<&VecDeque<Item>, Height> {
        let is_whole = self.items.len() == KEPT || self.unread == Height(0);
        if is_whole { Ok(&self.items) } else { Err(self.unread) }
    }

    /// That of the newest.
    pub(crate) fn height(&self) -> Height {
        self.items.front().map_or(Height(0), |item| item.height)
    }

    /// `envelopes` are those that were given to be executed.
    pub(crate) fn record(&mut self, executed: &Executed, envelopes: &[Envelope]) {
        let kept = executed.kept.iter().map(|&at| &envelopes[at]);
        let newest = newest_of(executed.checkpoint.height, executed.results.iter().zip(kept));
        self.items = newest.chain(std::mem::take(&mut self.items)).take(KEPT).collect();
    }

    /// Adds the block at `height`, above which there are only empty ones up to `unread`. Of several
    /// who have read it at once, only the first does.
    pub(crate) fn recall(
        &mut self,
        (height, unread): (Height, Height),
        results: &[EnvelopeResult],
        envelopes: &[Envelope],
    ) {
        if self.unread == unread {
            let room = KEPT - self.items.len();
            self.items.extend(newest_of(height, results.iter().zip(envelopes)).take(room));
            self.unread = Height(height.0.saturating_sub(1));
        }
    }
}

fn newest_of<'a>(
    height: Height,
    block: impl DoubleEndedIterator<Item = (&'a EnvelopeResult, &'a Envelope)>,
) -> impl Iterator<Item = Item> {
    let items = block.flat_map(move |(result, envelope)| {
        let entries = envelope.content().entries.iter().zip(&result.outcomes);
        entries.enumerate().map(move |(position, (entry, &outcome))| Item {
            height,
            index: result.first_index + position as u32,
            envelope: result.envelope,
            transaction: entry.transaction.clone(),
            outcome,
        })
    });
    items.rev()
}
