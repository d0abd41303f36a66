//! The sender's side: from rows to columns.

use bytes::Bytes;
use tallyrun_protocol::codec::Reader;

use crate::{
    DIGITS, LONGEST_RUN, MOST_NUMBERS,
    bits::Writer,
    layout::{self, COLUMNS, Column, Layout, Mover, Text},
    numbers,
};

/// Of an entry or an ending, on the short side.
const USUAL_BYTES: usize = 40;

#[derive(Default)]
pub(crate) struct Split<'a> {
    /// What is left of the row at hand.
    rest: &'a [u8],
    /// Fewer digits in a row count as characters.
    shortest_run: usize,
    columns: Vec<Vec<u64>>,
    /// The columns that are in use, in the order in which the receiver will first need them.
    used: Vec<Column>,
    opaque: Vec<u8>,
    /// How many numbers a column has room for at first.
    room: usize,
    texts: usize,
    /// How many of those have more runs of digits than there are columns for.
    ragged_texts: usize,
}

impl<'a> Split<'a> {
    /// Nothing if the layout does not fit some row.
    pub(crate) fn of(rows: &'a [Bytes], layout: Layout, shortest_run: usize) -> Option<Self> {
        let room = rows.iter().map(Bytes::len).sum::<usize>() / USUAL_BYTES;
        let mut split =
            Self { shortest_run, room, columns: vec![Vec::new(); COLUMNS], ..Self::default() };
        for row in rows {
            split.rest = row;
            layout.move_row(&mut split).filter(|()| split.rest.is_empty())?;
        }
        Some(split)
    }

    pub(crate) fn has_random_texts(&self) -> bool {
        self.ragged_texts > self.texts / 16
    }

    /// The columns' bits and the opaque bytes, unless they are more than a receiver takes.
    pub(crate) fn finish(self) -> Option<[Vec<u8>; 2]> {
        if self.columns.iter().map(Vec::len).sum::<usize>() > MOST_NUMBERS {
            return None;
        }
        let (mut bits, mut last_count) = (Writer::default(), 0);
        for column in self.used.iter().map(|&column| &self.columns[column]) {
            let is_as_long = std::mem::replace(&mut last_count, column.len()) == column.len();
            bits.put(is_as_long.into(), 1);
            if !is_as_long {
                bits.put_sized(column.len() as u64);
            }
            numbers::write(column, &mut bits);
        }
        Some([bits.finish(), self.opaque])
    }

    #[inline(always)]
    fn push(&mut self, column: Column, number: u64) {
        if self.columns[column].is_empty() {
            self.begin(column);
        }
        self.columns[column].push(number);
    }

    #[cold]
    fn begin(&mut self, column: Column) {
        self.used.push(column);
        self.columns[column].reserve(self.room);
    }

    /// Not a padded one, which would be joined without its padding.
    #[inline(always)]
    fn take_number(&mut self) -> Option<u64> {
        let mut reader = Reader(self.rest);
        reader.integer().inspect(|_| self.rest = reader.0)
    }

    /// Takes the text's first symbol. It comes with the number that it spells, if it is a run of digits.
    #[inline(always)]
    fn take_symbol(&self, text: &mut &[u8]) -> Option<(u64, Option<u64>)> {
        let digits = text.iter().take(LONGEST_RUN).take_while(|it| it.is_ascii_digit()).count();
        if digits < self.shortest_run {
            return text.split_off_first().map(|&character| (character.into(), None));
        }
        let append = |number: u64, digit: &u8| 10 * number + u64::from(digit - b'0');
        Some((DIGITS + digits as u64, Some(text.split_off(..digits)?.iter().fold(0, append))))
    }
}

impl Mover for Split<'_> {
    #[inline(always)]
    fn number(&mut self, column: Column) -> Option<u64> {
        self.take_number().inspect(|&number| self.push(column, number))
    }

    fn word(&mut self, column: Column) -> Option<()> {
        let word = *self.rest.split_off(..8)?.first_chunk()?;
        self.push(column, u64::from_le_bytes(word));
        Some(())
    }

    fn text(&mut self, columns: Text) -> Option<()> {
        let length = usize::try_from(self.take_number()?).ok()?;
        let mut text = self.rest.split_off(..length).filter(|_| length <= layout::LONGEST_TEXT)?;
        self.push(columns.count(), 0);
        let (mut symbols, mut runs) = (0, 0);
        while let Some((symbol, number)) = self.take_symbol(&mut text) {
            self.push(columns.symbol(symbols)?, symbol);
            symbols += 1;
            if let Some(number) = number {
                self.push(columns.run(runs), number);
                runs += 1;
            }
        }
        *self.columns[columns.count()].last_mut()? = symbols as u64;
        self.texts += 1;
        self.ragged_texts += usize::from(runs > Text::RUNS);
        Some(())
    }

    fn opaque(&mut self, length: u64) -> Option<()> {
        self.opaque.extend(self.rest.split_off(..usize::try_from(length).ok()?)?);
        Some(())
    }
}
