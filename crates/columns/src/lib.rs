//! Packs a [batch](Columns) or a page of [notices] for the wire, with each field in a column of its own.
//!
//! Every validator receives every transaction, so bandwidth is what a large network runs out of first. Like
//! fields have like values, and take few bits side by side: `layout` says which field goes to which column, and
//! `numbers` packs each. The receiver gets the very bytes back, so what is hashed, signed and stored does not
//! change. journal/columns.md has the figures.

mod batch;
mod bits;
mod join;
mod layout;
pub mod notices;
mod numbers;
mod split;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::Envelope;

pub use self::batch::Columns;
use self::{join::Join, layout::Layout, split::Split};

/// A column of equal numbers takes no bits, so these bound what a short table can cost its receiver.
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

/// Some envelopes, or some notices.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Table {
    rows: u16,
    bits: Bytes,
    /// Signatures, and the transactions that have no columns.
    opaque: Bytes,
}

impl Table {
    /// Absent if the rows are too long, or hold what the layout does not describe.
    fn of(rows: &[Bytes], layout: Layout) -> Option<Self> {
        if rows.iter().map(Bytes::len).sum::<usize>() > MOST_BYTES {
            return None;
        }
        let mut split = Split::of(rows, layout, SHORTEST_RUN)?;
        if split.has_random_texts() {
            split = Split::of(rows, layout, SHORTEST_RUN_IF_RANDOM)?;
        }
        let [bits, opaque] = split.finish()?.map(Bytes::from);
        Some(Self { rows: rows.len().try_into().ok()?, bits, opaque })
    }

    /// Absent if no honest validator has made it.
    fn join(&self, layout: Layout) -> Option<Vec<Bytes>> {
        Join::all(self.rows, layout, &self.bits, &self.opaque)
    }
}
