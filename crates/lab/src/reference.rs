//! The lab's references, each of which stands for a number, such as the time at which its entry was
//! meant to be sent. The digits are all 94 visible characters, so that a run sends few bytes for them.

use tallyrun_protocol::Reference;

const FIRST: u8 = b'!';
const BASE: u64 = 94;

/// The lowest digit comes first.
pub(crate) fn of(number: u64) -> Reference {
    let rest = std::iter::successors(Some(number), |&rest| Some(rest / BASE).filter(|&it| it > 0));
    let digits = String::from_iter(rest.map(|rest| char::from(FIRST + (rest % BASE) as u8)));
    digits.parse().expect("ten digits are enough")
}

/// Any other reference stands for some number too.
pub(crate) fn number(reference: &Reference) -> u64 {
    let digits = reference.as_bytes().iter().rev().map(|digit| digit.saturating_sub(FIRST));
    digits.fold(0, |number, digit| number.wrapping_mul(BASE).wrapping_add(digit.into()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_reference_gives_its_number_back() {
        for number in [0, 93, 94, 59_999_999, u64::MAX] {
            assert_eq!(super::number(&super::of(number)), number);
        }
    }
}
