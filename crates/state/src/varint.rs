//! An integer in its canonical bytes, for the loops in which going through `serde` is most of the work.

#[inline]
pub(crate) fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Writes at `at` and moves that on. There must be room for ten bytes, of which it may spoil the rest.
#[inline(always)]
pub(crate) fn put_at(out: &mut [u8], at: &mut usize, mut number: u64) {
    while number >> 28 != 0 {
        out[*at] = number as u8 | 0x80;
        *at += 1;
        number >>= 7;
    }
    // As in `take`, the last four bytes go at once.
    let number = number as u32;
    let word = (0..4).fold(0, |word, nth| word | (number << nth) & (0x7f << (8 * nth)));
    let before_last = (word | 1).ilog2() / 8;
    let word = word | 0x0080_8080 >> (24 - 8 * before_last);
    out[*at..*at + 4].copy_from_slice(&word.to_le_bytes());
    *at += before_last as usize + 1;
}

/// Nothing if it is cut short, padded or too large.
#[inline(always)]
pub(crate) fn take(bytes: &mut &[u8]) -> Option<u64> {
    if let [byte @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return Some((*byte).into());
    }
    // Up to four bytes are taken at once, since a loop would mispredict its end.
    let word = bytes.first_chunk().map_or(u32::MAX, |&first| u32::from_le_bytes(first));
    let ends = !word & 0x8080_8080;
    if ends == 0 {
        return take_long(bytes);
    }
    let (len, word) = (ends.trailing_zeros() / 8 + 1, word & (ends ^ (ends - 1)));
    *bytes = &bytes[len as usize..];
    let number = (0..4).fold(0, |number, at| number | (word >> at) & (0x7f << (7 * at)));
    (word >> (8 * (len - 1)) != 0).then_some(number.into())
}

#[inline]
fn take_long(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for at in 0..10 {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << (7 * at);
        if byte < 0x80 {
            return ((byte > 0 || at == 0) && (byte == 1 || at < 9)).then_some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::codec;

    use super::*;

    #[test]
    fn it_writes_and_accepts_what_the_codec_does() {
        for number in (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain([u64::MAX]) {
            let mut bytes = Vec::new();
            put(&mut bytes, number);
            assert_eq!(bytes, codec::encode(&number));
            let (mut room, mut end) = ([0xff; 11], 1);
            put_at(&mut room, &mut end, number);
            assert_eq!(room[1..end], bytes);
            for last in 0..=u8::MAX {
                *bytes.last_mut().unwrap() = last;
                assert_eq!(take(&mut &bytes[..]), codec::decode(&bytes).ok());
                let longer = [&bytes[..], &[0, 1, 0x81, 5]].concat();
                let mut rest = &longer[..];
                let taken = take(&mut rest).map(|number| (number, longer.len() - rest.len()));
                assert_eq!(taken, codec::decode_start(&longer).ok());
            }
        }
    }
}
