//! One column of numbers in few bits, by whichever of three forms is shortest.
//!
//! Each form comes down to *runs*. A run states its least number and the step that divides all the others'
//! distances from it, and then each distance in steps. So a constant takes no bits, and round lots few.

use crate::bits::{AT_ONCE_BITS, Reader, WIDTH_BITS, Writer, width};

const FORM_BITS: u32 = 2;
/// The numbers themselves.
const PLAIN: u64 = 0;
/// The first, and the differences from one to the next. It suits times and serial numbers.
const DIFFERENCES: u64 = 1;
/// The distinct numbers, by their differences, and then the place of each number among those.
const DICTIONARY: u64 = 2;

/// No other form could save much of a column that is shorter.
const WORTH_A_SEARCH_BITS: u64 = 192;
/// Sorting a number takes as long as going through a table of so many distances.
const DISTANCES_PER_SORTED: u64 = 8;

/// There must be some.
pub(crate) fn write(numbers: &[u64], to: &mut Writer) {
    let plain = Run::of(numbers);
    if plain.bits < WORTH_A_SEARCH_BITS {
        to.put(PLAIN, FORM_BITS);
        return plain.write(to);
    }
    let (distinct, places) = dictionary(&plain);
    let gaps = Vec::from_iter(distinct.windows(2).map(|pair| pair[1] - pair[0]));
    let difference = |pair: &[u64]| zigzag(pair[1].wrapping_sub(pair[0]));
    let differences = Vec::from_iter(numbers.windows(2).map(difference));

    let forms: [(_, &[u64], &[Run]); 3] = [
        (PLAIN, &[], &[plain]),
        (DIFFERENCES, &[numbers[0]], &[Run::of(&differences)]),
        (DICTIONARY, &[distinct.len() as u64, distinct[0]], &[Run::of(&gaps), Run::of(&places)]),
    ];
    let shortest = forms.iter().min_by_key(|(_, heading, runs)| {
        heading.iter().copied().map(sized_bits).chain(runs.iter().map(|run| run.bits)).sum::<u64>()
    });
    let (form, heading, runs) = shortest.expect("there are three");
    to.put(*form, FORM_BITS);
    heading.iter().for_each(|&number| to.put_sized(number));
    runs.iter().for_each(|run| run.write(to));
}

/// The distinct numbers in rising order, and the place of each number among those.
fn dictionary(run: &Run) -> (Vec<u64>, Vec<u64>) {
    let count = run.numbers.len();
    let mut distinct = Vec::with_capacity(count);
    let greatest = run.distances().max().unwrap_or(0);
    if greatest < DISTANCES_PER_SORTED * count as u64 {
        let mut table = vec![0_u32; greatest as usize + 1];
        run.distances().for_each(|distance| table[distance as usize] = 1);
        let mut place = 0;
        for entry in &mut table {
            place += std::mem::replace(entry, place);
        }
        distinct.resize(place as usize, 0);
        let places = Vec::from_iter(run.distances().map(|it| u64::from(table[it as usize])));
        places.iter().zip(run.numbers).for_each(|(&place, &it)| distinct[place as usize] = it);
        return (distinct, places);
    }
    let mut sorted = Vec::from_iter(run.numbers.iter().copied().zip(0..count));
    sorted.sort_unstable_by_key(|&(number, _)| number);
    let (mut places, mut place, mut last) = (vec![0; count], 0, run.least);
    distinct.resize(count, 0);
    for (number, position) in sorted {
        place += usize::from(std::mem::replace(&mut last, number) != number);
        distinct[place] = number;
        places[position] = place as u64;
    }
    distinct.truncate(place + 1);
    (distinct, places)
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

struct Run<'a> {
    numbers: &'a [u64],
    least: u64,
    step: Step,
    /// Each distance takes so many bits, unless the run is skewed.
    width: u32,
    /// Then a distance can be longer, and begins with as many zeros as it has further bits, and a one.
    is_skewed: bool,
    bits: u64,
}

impl<'a> Run<'a> {
    fn of(numbers: &'a [u64]) -> Self {
        let least = numbers.iter().copied().min().unwrap_or(0);
        let step = Step::of(numbers.iter().map(|number| number - least));
        let heading_bits = sized_bits(least) + sized_bits(step.size) + u64::from(WIDTH_BITS);
        let run = Self { numbers, least, step, width: 0, is_skewed: false, bits: heading_bits };
        if step.size == 0 {
            return run;
        }
        let mut by_width = [0; u64::BITS as usize + 1];
        run.distances().for_each(|distance| by_width[width(distance) as usize] += 1);
        let widest = by_width.iter().rposition(|&count| count > 0).unwrap_or(0) as u32;
        let count = numbers.len() as u64;
        let mut shortest = (count * u64::from(widest), false, widest);
        let (mut longer, mut further_bits) = (0, 0);
        // The zeros before the widest distance must fit in a number.
        for usual in (widest / u64::BITS..widest).rev() {
            longer += by_width[usual as usize + 1];
            further_bits += longer;
            let bits = count * u64::from(usual) + (count - longer) + 2 * further_bits;
            shortest = shortest.min((bits, true, usual));
        }
        let (bits, is_skewed, width) = shortest;
        Self { width, is_skewed, bits: heading_bits + bits, ..run }
    }

    #[inline]
    fn distances(&self) -> impl Iterator<Item = u64> + use<'a> {
        let (least, step) = (self.least, self.step);
        self.numbers.iter().map(move |number| step.quotient(number - least))
    }

    fn write(&self, to: &mut Writer) {
        to.put_sized(self.least);
        to.put((self.step.size > 0).into(), 1);
        if self.step.size == 0 {
            return;
        }
        to.put_sized(self.step.size - 1);
        to.put(self.width.into(), WIDTH_BITS);
        to.put(self.is_skewed.into(), 1);
        if !self.is_skewed {
            return self.distances().for_each(|distance| to.put(distance, self.width));
        }
        for distance in self.distances() {
            let further = width(distance).saturating_sub(self.width);
            // The highest of the further bits is a one.
            let stated = self.width + further.saturating_sub(1);
            if further + 1 + stated <= AT_ONCE_BITS {
                to.put((2 * distance + 1) << further, further + 1 + stated);
            } else {
                to.put(1 << further, further + 1);
                to.put(distance, stated);
            }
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
            let further = from.take_unary();
            if width + further > u64::BITS {
                return None;
            }
            let stated = width + further.saturating_sub(1);
            *place = number(from.take(stated) | u64::from(further > 0).wrapping_shl(stated));
        }
        Some(())
    }
}

/// What divides all distances of a run. A division takes ten times as long as a product with its inverse.
#[derive(Clone, Copy)]
struct Step {
    /// Zero if all numbers are the same.
    size: u64,
    /// That of its odd part, modulo 2^64.
    inverse: u64,
    twos: u32,
}

impl Step {
    fn of(distances: impl Iterator<Item = u64>) -> Self {
        let (mut step, mut greatest_quotient) = (Self { size: 0, inverse: 1, twos: 0 }, 0);
        for distance in distances {
            // The multiples take up all the quotients that fit.
            if step.quotient(distance) > greatest_quotient {
                step = Self::new(divisor(step.size, distance));
                greatest_quotient = u64::MAX / step.size;
                if step.size == 1 {
                    break;
                }
            }
        }
        step
    }

    fn new(size: u64) -> Self {
        let twos = size.trailing_zeros();
        let odd = size >> twos;
        // An odd number is its own inverse to three bits, and each of Newton's steps doubles those.
        let improve = |it: u64, _| it.wrapping_mul(2_u64.wrapping_sub(odd.wrapping_mul(it)));
        Self { size, inverse: (0..5).fold(odd, improve), twos }
    }

    /// It is right only for a multiple.
    #[inline]
    fn quotient(self, distance: u64) -> u64 {
        distance.wrapping_mul(self.inverse).rotate_right(self.twos)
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
