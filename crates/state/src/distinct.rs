//! Sorting numbers of a small range, with a bit for each.

/// Sorting takes about as long for a number as passing over so many words of a bitmap.
const WORDS_PER_NUMBER: usize = 16;

/// Sorts the numbers and drops the repeats.
pub(crate) fn sort_distinct(numbers: &mut Vec<u32>) {
    let Some(greatest) = numbers.iter().copied().max() else { return };
    let words = greatest as usize / 64 + 1;
    if words > WORDS_PER_NUMBER * numbers.len() {
        numbers.sort_unstable();
        return numbers.dedup();
    }
    let mut bitmap = vec![0_u64; words];
    for number in numbers.drain(..) {
        bitmap[number as usize / 64] |= 1 << (number % 64);
    }
    for (mut word, nth) in bitmap.into_iter().zip(0..) {
        while word != 0 {
            numbers.push(64 * nth + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

/// Divides sorted numbers and drops the repeats, without the branch that [`Vec::dedup`] mispredicts.
#[inline]
pub(crate) fn divide_distinct(numbers: &mut Vec<u32>, divisor: u32) {
    let mut kept = 0;
    let mut last = None;
    for at in 0..numbers.len() {
        let quotient = numbers[at] / divisor;
        numbers[kept] = quotient;
        kept += usize::from(last.replace(quotient) != Some(quotient));
    }
    numbers.truncate(kept);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn dense_and_sparse_numbers_come_out_as_from_a_set() {
        let mut dice = ChaCha8Rng::seed_from_u64(0);
        for (count, most) in itertools::iproduct!([0, 1, 5, 1_000], [0, 63, 64, 9_999, u32::MAX]) {
            let mut numbers = Vec::from_iter((0..count).map(|_| dice.random_range(0..=most)));
            let set = BTreeSet::from_iter(numbers.clone());
            sort_distinct(&mut numbers);
            assert!(numbers.iter().eq(&set));
            divide_distinct(&mut numbers, 4);
            assert!(numbers.iter().eq(&BTreeSet::from_iter(set.iter().map(|number| number / 4))));
        }
    }
}
