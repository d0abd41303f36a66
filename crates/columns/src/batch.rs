//! A new batch, for its way to many peers.

#[cfg(test)]
pub(crate) mod tests;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Batch, BatchBody};

use crate::{Layout, Table};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Columns {
    /// Without its envelopes.
    rest: BatchBody,
    envelopes: Table,
}

impl Columns {
    /// Absent if the batch is too long, or holds something else than the usual transactions.
    pub fn of(batch: &Batch) -> Option<Self> {
        let envelopes = Table::of(&batch.envelopes, Layout::Envelope)?;
        Some(Self { rest: BatchBody { envelopes: Vec::new(), ..**batch }, envelopes })
    }

    /// Absent if no honest validator has made it.
    pub fn join(self) -> Option<Batch> {
        let envelopes = self.envelopes.join(Layout::Envelope)?;
        self.rest.envelopes.is_empty().then(|| Batch::new(BatchBody { envelopes, ..self.rest }))
    }
}
