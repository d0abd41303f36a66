//! The check digits of ISINs (ISO 6166) and LEIs (ISO 17442), which the schemas do not look at.

pub fn is_isin(text: &str) -> bool {
    let Some(digits) = digits(text, 12) else { return false };
    let weighed = |(place, digit): (usize, &u32)| match place % 2 {
        0 => *digit,
        _ => digit * 2 / 10 + digit * 2 % 10,
    };
    matches!(text.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', .., b'0'..=b'9'])
        && digits.iter().rev().enumerate().map(weighed).sum::<u32>().is_multiple_of(10)
}

pub fn is_lei(text: &str) -> bool {
    let remainder =
        |digits: Vec<u32>| digits.iter().fold(0, |rest, digit| (rest * 10 + digit) % 97);
    matches!(text.as_bytes(), [.., b'0'..=b'9', b'0'..=b'9'])
        && digits(text, 20).map(remainder) == Some(1)
}

/// With 10 to 35 in place of the capitals.
fn digits(text: &str, length: usize) -> Option<Vec<u32>> {
    if text.len() != length || text.bytes().any(|byte| byte.is_ascii_lowercase()) {
        return None;
    }
    let mut digits = Vec::with_capacity(2 * length);
    for character in text.chars() {
        let value = character.to_digit(36)?;
        digits.extend((value >= 10).then_some(value / 10));
        digits.push(value % 10);
    }
    Some(digits)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn real_identifiers_pass_and_none_does_with_one_digit_changed() {
        let isins = ["US0378331005", "DE000BAY0017", "GB00B03MLX29"]
            .map(|it| (it, is_isin as fn(&str) -> bool));
        let leis = ["FOR8UP27PHTHYVLBNG30", "W22LROWP2IHZNBB6K528"]
            .map(|it| (it, is_lei as fn(&str) -> bool));
        for (real, passes) in isins.into_iter().chain(leis) {
            assert!(passes(real) && !passes(&real.to_lowercase()) && !passes(&real[1..]));
            for (place, digit) in real.match_indices(char::is_numeric) {
                let other = (digit.parse::<u8>().unwrap() + 1) % 10;
                assert!(!passes(&format!("{}{other}{}", &real[..place], &real[place + 1..])));
            }
        }
    }
}
