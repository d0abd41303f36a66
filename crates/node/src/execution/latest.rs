//! The last few transactions executed, so that the console need not follow whole blocks.

use std::collections::VecDeque;

use schemars::JsonSchema;
use serde::Serialize;
use tallyrun_protocol::{Digest, Envelope, Height, Outcome, Transaction};
use tallyrun_state::Executed;

const KEPT: usize = 12;

/// The newest first.
#[derive(Default, Serialize)]
pub(crate) struct Latest(VecDeque<Item>);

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
    /// That of the newest.
    pub(crate) fn height(&self) -> Height {
        self.0.front().map_or(Height(0), |item| item.height)
    }

    /// `envelopes` are those that were given to be executed.
    pub(crate) fn record(&mut self, executed: &Executed, envelopes: &[Envelope]) {
        let height = executed.checkpoint.height;
        let items = executed.results.iter().zip(&executed.kept).flat_map(|(result, &at)| {
            let entries = envelopes[at].content().entries.iter().zip(&result.outcomes);
            entries.enumerate().map(move |(position, (entry, &outcome))| Item {
                height,
                index: result.first_index + position as u32,
                envelope: result.envelope,
                transaction: entry.transaction.clone(),
                outcome,
            })
        });
        let mut newest = VecDeque::from_iter(items.rev().take(KEPT));
        newest.extend(self.0.iter().take(KEPT - newest.len()).cloned());
        self.0 = newest;
    }
}
