//! One column of numbers in few bits, by whichever of three forms is shortest.
//!
//! Each form comes down to *runs*. A run states its least number and the step that divides all the others'
//! distances from it, and then each distance in steps. So a constant takes no bits, and round lots few.

use crate::bits::{Reader, WIDTH_BITS, Writer, width};

const FORM_BITS: u32 = 2;
/// The numbers themselves.
const PLAIN: u64 = 0;
/// The first, and the differences from one to the next. It suits times and serial numbers.
const DIFFERENCES: u64 = 1;
/// The distinct numbers, by their differences, and then the place of each number among those.
const DICTIONARY: u64 = 2;

/// No other form could save much of a column that is shorter.
const WORTH_A_SEARCH_BITS: u64 = 192;

/// There must be some.
pub(crate) fn write(numbers: &[u64], to: &mut Writer) {
    let plain = Run::of(numbers.to_vec());
    if plain.bits < WORTH_A_SEARCH_BITS {
        to.put(PLAIN, FORM_BITS);
        return plain.write(to);
    }
    let mut distinct = numbers.to_vec();
    distinct.sort_unstable();
    distinct.dedup();
    let place = |number: &u64| distinct.partition_point(|other| other < number) as u64;
    let places = Run::of(numbers.iter().map(place).collect());
    let gaps = Run::of(distinct.windows(2).map(|pair| pair[1] - pair[0]).collect());
    let difference = |pair: &[u64]| zigzag(pair[1].wrapping_sub(pair[0]));
    let differences = Run::of(numbers.windows(2).map(difference).collect());

    let forms: [(_, &[u64], &[&Run]); 3] = [
        (PLAIN, &[], &[&plain]),
        (DIFFERENCES, &[numbers[0]], &[&differences]),
        (DICTIONARY, &[distinct.len() as u64, distinct[0]], &[&gaps, &places]),
    ];
    let shortest = forms.iter().min_by_key(|(_, heading, runs)| {
        heading.iter().copied().map(sized_bits).chain(runs.iter().map(|run| run.bits)).sum::<u64>()
    });
    let (form, heading, runs) = shortest.expect("there are three");
    to.put(*form, FORM_BITS);
    heading.iter().for_each(|&number| to.put_sized(number));
    runs.iter().for_each(|run| run.write(to));
}

/// Fills the column, which is not empty. It takes time in proportion to its length, whatever the bits say.
pub(crate) fn read(from: &mut Reader, numbers: &mut [u64]) -> Option<()> {
    match from.take(FORM_BITS) {
        PLAIN => Run::read(from, numbers),
        DIFFERENCES => read_sums(from, numbers, unzigzag),
        DICTIONARY => {
            let count = usize::try_from(from.take_sized()?).ok()?;
            let mut distinct = vec![0; (count <= numbers.len()).then_some(count)?];
            read_sums(from, &mut distinct, |gap| gap)?;
            Run::read(from, numbers)?;
            for number in numbers {
                *number = *distinct.get(usize::try_from(*number).ok()?)?;
            }
            Some(())
        }
        _ => None,
    }
}

fn read_sums(from: &mut Reader, numbers: &mut [u64], addend: impl Fn(u64) -> u64) -> Option<()> {
    let (first, rest) = numbers.split_first_mut()?;
    *first = from.take_sized()?;
    Run::read(from, rest)?;
    let mut sum = *first;
    for number in rest {
        sum = sum.wrapping_add(addend(*number));
        *number = sum;
    }
    Some(())
}

fn zigzag(difference: u64) -> u64 {
    difference << 1 ^ (difference.cast_signed() >> 63).cast_unsigned()
}

fn unzigzag(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

fn sized_bits(number: u64) -> u64 {
    (WIDTH_BITS + width(number)).into()
}

struct Run {
    least: u64,
    /// Zero if all are the same.
    step: u64,
    distances: Vec<u64>,
    /// Each distance takes so many bits, unless the run is skewed.
    width: u32,
    /// Then a distance can be longer, and begins with as many zeros as it has further bits, and a one.
    is_skewed: bool,
    bits: u64,
}

impl Run {
    fn of(mut distances: Vec<u64>) -> Self {
        let least = distances.iter().copied().min().unwrap_or(0);
        let step = distances.iter().fold(0, |step, number| divisor(step, number - least));
        let mut by_width = [0; u64::BITS as usize + 1];
        for number in &mut distances {
            *number = if step > 1 { (*number - least) / step } else { *number - least };
            by_width[width(*number) as usize] += 1;
        }
        let widths = Vec::from_iter((0..).zip(by_width).filter(|&(_, count)| count > 0));
        let widest = widths.last().map_or(0, |&(width, _)| width);
        // The zeros before the widest distance must fit in a number.
        let skewed = (widest / u64::BITS..widest).map(|usual: u32| {
            let bits = |width: u32| u64::from(usual + 1.max(2 * width.saturating_sub(usual)));
            (widths.iter().map(|&(width, count)| count * bits(width)).sum(), true, usual)
        });
        let even = (distances.len() as u64 * u64::from(widest), false, widest);
        let (bits, is_skewed, width) = skewed.fold(even, Ord::min);
        let bits = bits + sized_bits(least) + sized_bits(step) + u64::from(WIDTH_BITS);
        Self { least, step, distances, width, is_skewed, bits }
    }

    fn write(&self, to: &mut Writer) {
        to.put_sized(self.least);
        to.put((self.step > 0).into(), 1);
        if self.step == 0 {
            return;
        }
        to.put_sized(self.step - 1);
        to.put(self.width.into(), WIDTH_BITS);
        to.put(self.is_skewed.into(), 1);
        for &distance in &self.distances {
            let further = width(distance).saturating_sub(self.width);
            if self.is_skewed {
                to.put(1 << further, further + 1);
            }
            // The highest of the further bits is a one.
            to.put(distance, self.width + further.saturating_sub(1));
        }
    }

    fn read(from: &mut Reader, numbers: &mut [u64]) -> Option<()> {
        let least = from.take_sized()?;
        if from.take(1) == 0 {
            numbers.fill(least);
            return Some(());
        }
        let step = from.take_sized()?.wrapping_add(1);
        let width = from.take_width()?;
        let number = |distance: u64| least.wrapping_add(distance.wrapping_mul(step));
        if from.take(1) == 0 {
            numbers.fill_with(|| number(from.take(width)));
            return Some(());
        }
        for place in numbers {
            let further = from.peek().trailing_zeros();
            if width + further > u64::BITS {
                return None;
            }
            from.skip(further + 1);
            let stated = width + further.saturating_sub(1);
            *place = number(from.take(stated) | u64::from(further > 0).wrapping_shl(stated));
        }
        Some(())
    }
}

/// The greatest common one.
fn divisor(mut one: u64, mut other: u64) -> u64 {
    while one > 1 {
        (one, other) = (other % one, one);
    }
    if one == 1 { 1 } else { other }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Checks that the numbers come back.
    fn bits_for_each(numbers: impl IntoIterator<Item = u64>) -> f64 {
        let (numbers, mut writer) = (Vec::from_iter(numbers), Writer::default());
        write(&numbers, &mut writer);
        let (bytes, mut back) = (writer.finish(), vec![0; numbers.len()]);
        let mut reader = Reader::new(&bytes);
        read(&mut reader, &mut back).unwrap();
        assert!(reader.is_at_end());
        assert_eq!(back, numbers);
        8.0 * bytes.len() as f64 / numbers.len() as f64
    }

    #[test]
    fn each_kind_of_column_takes_about_the_bits_that_it_has_to_tell() {
        let mut dice = StdRng::seed_from_u64(1);
        let mut draws =
            |below: u64| Vec::from_iter((0..1_000).map(|_| dice.random_range(0..below)));
        let times = draws(16).into_iter().scan(1 << 40, |time, gap| {
            *time += gap;
            Some(*time)
        });
        let accounts = draws(1 << 28);
        assert!(bits_for_each([u64::MAX; 1_000]) < 0.1);
        assert!(bits_for_each(times) < 4.2);
        assert!(bits_for_each(draws(32).iter().map(|lots| 100 * lots)) < 5.2);
        assert!(bits_for_each(draws(8).iter().map(|&nth| accounts[nth as usize])) < 3.4);
        assert!(bits_for_each(draws(1 << 10).into_iter().chain([u64::MAX])) < 11.3);
        assert!(bits_for_each(accounts) < 28.2);
    }

    #[test]
    fn numbers_of_all_widths_come_back() {
        let mut dice = StdRng::seed_from_u64(2);
        for count in (1..40).cycle().take(4_000) {
            let shifts = dice.random_range(1..=65);
            let mut number = || {
                let bits = [u64::MAX, 1 << 63, dice.random()][dice.random_range(0..3)];
                bits.checked_shr(64 - dice.random_range(0..shifts)).unwrap_or(0)
            };
            bits_for_each((0..count).map(|_| number()));
        }
    }
}
