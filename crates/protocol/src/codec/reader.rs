//! Reads canonical bytes field by field, for the few types of which a validator reads millions a second.
//!
//! [`decode`](super::decode) defines what is canonical, and takes four times as long: it branches on every byte of
//! an integer, and goes over the value again to find padding. A `read` may only accept. It returns nothing
//! for whatever is rare or wrong, and its caller then [decodes](Reader::decode) the same bytes.
//!
//! A value with a text is read into its last place. Moving it there would load the text in other pieces than
//! those that were just stored, and such a load waits for every store before it.

use serde::{Serialize, de::DeserializeOwned};

use super::{DecodeError, writer::MORE};

/// The bytes that are still to be read.
#[derive(Clone, Copy)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub(crate) fn decode<T: Serialize + DeserializeOwned>(&mut self) -> Result<T, DecodeError> {
        let (value, length) = super::decode_start(self.0)?;
        self.0 = &self.0[length..];
        Ok(value)
    }

    /// What `read` gives, or else what the same bytes decode to.
    #[inline(always)]
    pub(crate) fn read_or_decode<T: Serialize + DeserializeOwned>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Result<T, DecodeError> {
        let start = *self;
        match read(self) {
            Some(value) => Ok(value),
            None => {
                *self = start;
                self.decode()
            }
        }
    }

    #[inline(always)]
    pub(crate) fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline(always)]
    pub(crate) fn bool(&mut self) -> Option<bool> {
        self.byte().filter(|&byte| byte <= 1).map(|byte| byte == 1)
    }

    #[inline(always)]
    pub(crate) fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*array)
    }

    /// A list of byte arrays.
    #[inline]
    pub(crate) fn arrays<const N: usize>(&mut self) -> Option<&'a [[u8; N]]> {
        let count = usize::try_from(self.integer()?).ok()?;
        Some(self.0.split_off(..count.checked_mul(N)?)?.as_chunks().0)
    }

    #[inline(always)]
    pub fn integer(&mut self) -> Option<u64> {
        let word = self.0.first_chunk().map_or(MORE, |&bytes| u64::from_le_bytes(bytes));
        let ends = !word & MORE;
        if ends == 0 {
            let (value, length) = long_integer(self.0)?;
            self.0 = &self.0[length..];
            return Some(value);
        }
        let last = ends.trailing_zeros() / 8;
        let mut value = word & (ends ^ (ends - 1)) & !MORE;
        let is_padded = (value | 1) >> (8 * last) == 0;
        value = value & 0x007f_007f_007f_007f | (value & 0x7f00_7f00_7f00_7f00) >> 1;
        value = value & 0x0000_3fff_0000_3fff | (value & 0x3fff_0000_3fff_0000) >> 2;
        value = value & 0x0fff_ffff | (value & 0x0fff_ffff_0000_0000) >> 4;
        self.0 = &self.0[last as usize + 1..];
        (!is_padded).then_some(value)
    }
}

/// Makes room first, so that the item is made where it stays.
#[inline(always)]
pub fn push_with<T>(list: &mut Vec<T>, make: impl FnOnce() -> T) -> &mut T {
    list.extend(std::iter::once_with(make));
    list.last_mut().expect("it has just been pushed")
}

#[inline(never)]
fn long_integer(bytes: &[u8]) -> Option<(u64, usize)> {
    super::decode_start(bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn an_integer_is_read_if_and_only_if_it_decodes() {
        for (length, following) in (1..12).flat_map(|length| [(length, 0), (length, 9)]) {
            for (filler, last) in [0x80, 0xd5, 0xff]
                .into_iter()
                .flat_map(|filler| [0, 1, 2, 0x7f, 0x80].map(|last| (filler, last)))
            {
                let bytes = [vec![filler; length - 1], vec![last], vec![3; following]].concat();
                let mut reader = Reader(&bytes);
                let read = reader.integer().map(|value| (value, bytes.len() - reader.0.len()));
                assert_eq!(read, codec::decode_start(&bytes).ok(), "{bytes:?}");
            }
        }
    }
}
