//! Numbers of any width, one after another. The lowest bit comes first.

/// Enough for any width from 0 to 64.
pub(crate) const WIDTH_BITS: u32 = 7;

pub(crate) fn width(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

fn lowest(number: u64, width: u32) -> u64 {
    number & u64::MAX.checked_shr(u64::BITS - width).unwrap_or(0)
}

#[derive(Default)]
pub(crate) struct Writer {
    bytes: Vec<u8>,
    pending: u128,
    pending_bits: u32,
}

impl Writer {
    /// The lowest bits of the number.
    pub(crate) fn put(&mut self, number: u64, width: u32) {
        self.pending |= u128::from(lowest(number, width)) << self.pending_bits;
        self.pending_bits += width;
        if self.pending_bits >= u64::BITS {
            self.bytes.extend((self.pending as u64).to_le_bytes());
            self.pending >>= u64::BITS;
            self.pending_bits -= u64::BITS;
        }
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

    /// The next 64 bits.
    #[inline]
    pub(crate) fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let window = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 16];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        (u128::from_le_bytes(window) >> (self.position % 8)) as u64
    }

    #[inline]
    pub(crate) fn skip(&mut self, bits: u32) {
        self.position += bits as usize;
    }

    /// The width is at most 64.
    #[inline]
    pub(crate) fn take(&mut self, width: u32) -> u64 {
        let number = lowest(self.peek(), width);
        self.skip(width);
        number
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
