//! Numbers of any width, one after another. The lowest bit comes first.

/// Enough for any width from 0 to 64.
pub(crate) const WIDTH_BITS: u32 = 7;

/// So many bits fit in a word, wherever in a byte they begin.
pub(crate) const AT_ONCE_BITS: u32 = 56;

#[inline]
pub(crate) fn width(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

#[derive(Default)]
pub(crate) struct Writer {
    bytes: Vec<u8>,
    /// Less than a byte.
    pending: u64,
    pending_bits: u32,
}

impl Writer {
    /// The lowest bits of the number.
    #[inline(always)]
    pub(crate) fn put(&mut self, number: u64, width: u32) {
        if width > AT_ONCE_BITS {
            return self.put_in_halves(number, width);
        }
        let word = self.pending | (number & ((1 << width) - 1)) << self.pending_bits;
        let bits = self.pending_bits + width;
        let end = self.bytes.len() + bits as usize / 8;
        self.bytes.extend_from_slice(&word.to_le_bytes());
        self.bytes.truncate(end);
        self.pending = word >> (bits / 8 * 8);
        self.pending_bits = bits % 8;
    }

    #[inline(never)]
    fn put_in_halves(&mut self, number: u64, width: u32) {
        self.put(number, 32);
        self.put(number >> 32, width - 32);
    }

    /// With its width before it.
    pub(crate) fn put_sized(&mut self, number: u64) {
        self.put(width(number).into(), WIDTH_BITS);
        self.put(number, width(number));
    }

    pub(crate) fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending.to_le_bytes()[..self.pending_bits.div_ceil(8) as usize]);
        self.bytes
    }
}

/// Beyond the end it reads zeros, so that only [`Self::is_at_end`] needs to check.
pub(crate) struct Reader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> Reader<'a> {
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// More than the next [`AT_ONCE_BITS`], and then zeros.
    #[inline(always)]
    fn peek(&self) -> u64 {
        let start = self.position / 8;
        let word = match self.bytes.get(start..start + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("they are eight")),
            None => last_word(self.bytes.get(start..).unwrap_or_default()),
        };
        word >> (self.position % 8)
    }

    /// The width is at most 64.
    #[inline(always)]
    pub(crate) fn take(&mut self, width: u32) -> u64 {
        if width > AT_ONCE_BITS {
            return self.take_at_once(32) | self.take_at_once(width - 32) << 32;
        }
        self.take_at_once(width)
    }

    #[inline(always)]
    fn take_at_once(&mut self, width: u32) -> u64 {
        let number = self.peek() & ((1 << width) - 1);
        self.position += width as usize;
        number
    }

    /// How many zeros come before the next one, which it takes too. It stops after 64.
    #[inline(always)]
    pub(crate) fn take_unary(&mut self) -> u32 {
        let mut word = self.peek();
        if word == 0 {
            word = Self { ..*self }.take(u64::BITS);
        }
        self.position += word.trailing_zeros() as usize + 1;
        word.trailing_zeros()
    }

    pub(crate) fn take_width(&mut self) -> Option<u32> {
        Some(self.take(WIDTH_BITS) as u32).filter(|&width| width <= u64::BITS)
    }

    pub(crate) fn take_sized(&mut self) -> Option<u64> {
        self.take_width().map(|width| self.take(width))
    }

    pub(crate) fn is_at_end(&self) -> bool {
        self.position.div_ceil(8) == self.bytes.len()
    }
}

#[cold]
fn last_word(rest: &[u8]) -> u64 {
    rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))
}
