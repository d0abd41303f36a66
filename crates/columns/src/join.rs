//! The receiver's side: from columns to rows. Nothing in them is trusted.

use std::ops::Range;

use bytes::Bytes;

use crate::{
    DIGITS, LONGEST_RUN, MOST_BYTES, MOST_NUMBERS,
    bits::Reader,
    layout::{COLUMNS, Column, LONGEST_TEXT, Layout, Mover, Text},
    numbers,
};

/// The two digits of each number below a hundred.
const PAIRS: [[u8; 2]; 100] = {
    let (mut pairs, mut number) = ([[0; 2]; 100], 0);
    while number < 100 {
        pairs[number as usize] = [b'0' + number / 10, b'0' + number % 10];
        number += 1;
    }
    pairs
};

pub(crate) struct Join<'a> {
    bits: Reader<'a>,
    opaque: &'a [u8],
    /// Of all the columns that have been needed so far.
    numbers: Vec<u64>,
    /// For each column, where its unused numbers are among those. It ends at zero until it is needed.
    unused: [Range<usize>; COLUMNS],
    last_count: usize,
    /// Of the rows so far.
    bytes: Vec<u8>,
}

impl<'a> Join<'a> {
    pub(crate) fn all(
        count: u16,
        layout: Layout,
        bits: &'a [u8],
        opaque: &'a [u8],
    ) -> Option<Vec<Bytes>> {
        let mut join = Self {
            bits: Reader::new(bits),
            opaque,
            numbers: Vec::with_capacity(MOST_NUMBERS.min(2 * bits.len())),
            unused: [const { 0..0 }; COLUMNS],
            last_count: 0,
            bytes: Vec::with_capacity(MOST_BYTES.min(4 * bits.len() + opaque.len())),
        };
        let mut rows = Vec::new();
        for _ in 0..count {
            let start = join.bytes.len();
            layout.move_row(&mut join).filter(|()| join.bytes.len() <= MOST_BYTES)?;
            rows.push(start..join.bytes.len());
        }
        let is_used_up = join.unused.iter().all(Range::is_empty) && join.opaque.is_empty();
        (is_used_up && join.bits.is_at_end()).then_some(())?;
        let bytes = Bytes::copy_from_slice(&join.bytes);
        Some(rows.into_iter().map(|row| bytes.slice(row)).collect())
    }

    #[inline(always)]
    fn take(&mut self, column: Column) -> Option<u64> {
        match self.unused[column].next() {
            Some(place) => Some(self.numbers[place]),
            None => self.take_first(column),
        }
    }

    #[cold]
    fn take_first(&mut self, column: Column) -> Option<u64> {
        if self.bits.take(1) == 0 {
            self.last_count = usize::try_from(self.bits.take_sized()?).ok()?;
        }
        let start = self.numbers.len();
        if self.unused[column].end > 0 || !(1..=MOST_NUMBERS - start).contains(&self.last_count) {
            return None;
        }
        self.numbers.resize(start + self.last_count, 0);
        numbers::read(&mut self.bits, &mut self.numbers[start..])?;
        self.unused[column] = start + 1..self.numbers.len();
        Some(self.numbers[start])
    }
}

impl Mover for Join<'_> {
    #[inline(always)]
    fn number(&mut self, column: Column) -> Option<u64> {
        let number = self.take(column)?;
        // A column's numbers are mostly of one length, so these branches cost less than doing without them.
        let mut rest = number;
        while rest >= 0x80 {
            self.bytes.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        self.bytes.push(rest as u8);
        Some(number)
    }

    fn word(&mut self, column: Column) -> Option<()> {
        self.take(column).map(|word| self.bytes.extend(word.to_le_bytes()))
    }

    fn text(&mut self, columns: Text) -> Option<()> {
        let (start, mut runs) = (self.bytes.len() + 1, 0);
        self.bytes.push(0);
        for place in 0..usize::try_from(self.take(columns.count())?).ok()? {
            let symbol = self.take(columns.symbol(place)?)?;
            let Some(digits) = symbol.checked_sub(DIGITS) else {
                self.bytes.push(symbol as u8);
                continue;
            };
            let digits =
                usize::try_from(digits).ok().filter(|it| (1..=LONGEST_RUN).contains(it))?;
            let (mut number, end) = (self.take(columns.run(runs))?, self.bytes.len());
            runs += 1;
            self.bytes.extend_from_slice(&[b'0'; LONGEST_RUN]);
            self.bytes.truncate(end + digits);
            let (first, pairs) = self.bytes[end..].as_rchunks_mut();
            for pair in pairs.iter_mut().rev() {
                *pair = PAIRS[(number % 100) as usize];
                number /= 100;
            }
            first.iter_mut().for_each(|digit| *digit += (number % 10) as u8);
        }
        let length = self.bytes.len() - start;
        self.bytes[start - 1] = length as u8;
        // Every entry and ending has a text, so this also stops a row that is too long.
        (length <= LONGEST_TEXT && start <= MOST_BYTES).then_some(())
    }

    fn opaque(&mut self, length: u64) -> Option<()> {
        self.bytes.extend(self.opaque.split_off(..usize::try_from(length).ok()?)?);
        Some(())
    }
}
