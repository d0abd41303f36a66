//! A batch with each field of its transactions in a column, for its way to many peers.
//!
//! Every validator receives every transaction, so bandwidth is what a large network runs out of first. Like
//! fields have like values, and take few bits side by side: the [`layout`] says which field goes to which
//! column, and [`numbers`] packs each. What is hashed, signed and stored is the batch itself.
//! journal/columns.md has the figures.

mod bits;
mod join;
mod layout;
mod numbers;
mod split;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Batch, BatchBody, Envelope};

use self::{join::Join, split::Split};

/// A column of equal numbers takes no bits, so these bound what a short frame can cost its receiver.
const MOST_BYTES: usize = Envelope::MAX_BYTES;
const MOST_NUMBERS: usize = 1 << 17;
/// A symbol below this is a character. From here on it is a run of so many more digits.
const DIGITS: u64 = 256;
/// So many digits fit in a number.
const LONGEST_RUN: usize = 19;
/// Serial numbers and dates are best taken as numbers.
const SHORTEST_RUN: usize = 3;
/// A random id has many runs by chance, and then only a date at its end is.
const SHORTEST_RUN_IF_RANDOM: usize = 13;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Columns {
    /// Without its envelopes.
    rest: BatchBody,
    envelopes: u16,
    bits: Bytes,
    /// Signatures, and the transactions that have no columns.
    opaque: Bytes,
}

impl Columns {
    /// Absent if the batch is too long, or holds what the layout does not describe.
    pub fn of(batch: &Batch) -> Option<Self> {
        if batch.envelopes.iter().map(Bytes::len).sum::<usize>() > MOST_BYTES {
            return None;
        }
        let mut split = Split::of(&batch.envelopes, SHORTEST_RUN)?;
        if split.has_random_texts() {
            split = Split::of(&batch.envelopes, SHORTEST_RUN_IF_RANDOM)?;
        }
        let [bits, opaque] = split.finish()?.map(Bytes::from);
        let envelopes = batch.envelopes.len().try_into().ok()?;
        Some(Self { rest: BatchBody { envelopes: Vec::new(), ..**batch }, envelopes, bits, opaque })
    }

    /// Absent if no honest validator has made it.
    pub fn join(self) -> Option<Batch> {
        let envelopes = Join::all(self.envelopes, &self.bits, &self.opaque)?;
        self.rest.envelopes.is_empty().then(|| Batch::new(BatchBody { envelopes, ..self.rest }))
    }
}
