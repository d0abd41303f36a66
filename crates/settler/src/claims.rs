//! What is set aside for the envelopes that are underway, so that they can commit in any order.

use foldhash::HashMap;

use crate::funds::Position;

/// The most that one envelope has taken from a position at any point.
pub(crate) type Claim = (Position, i128);

#[derive(Default)]
pub(crate) struct Claims(HashMap<Position, i128>);

impl Claims {
    pub(crate) fn on(&self, position: Position) -> i128 {
        self.0.get(&position).copied().unwrap_or(0)
    }

    /// With a `sign` of -1 it takes them out again.
    pub(crate) fn add(&mut self, claims: &[Claim], sign: i128) {
        for &(position, amount) in claims {
            let sum = self.0.entry(position).or_default();
            *sum += sign * amount;
            if *sum == 0 {
                self.0.remove(&position);
            }
        }
    }
}
