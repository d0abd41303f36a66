//! The only source of chance in a run.

use rand::{RngExt, seq::IndexedRandom};

pub(crate) type Dice = rand_chacha::ChaCha8Rng;

/// Picks a scale first, so that small values are as common as large ones.
pub(crate) fn up_to_one_of(dice: &mut Dice, limits: &[u64]) -> u64 {
    let limit = *limits.choose(dice).expect("there is a limit to choose");
    dice.random_range(limit.min(1)..=limit)
}
