//! The one reader of the tables that users bring, in the forms in which spreadsheets save them.
//!
//! It holds one row at a time. Each error names its line and its column, and reading goes on after a bad row.

mod lines;

use std::{
    borrow::Cow,
    fmt::Display,
    io::{Cursor, Read},
    path::Path,
    str::FromStr,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::ByteRecord;
use encoding_rs_io::DecodeReaderBytesBuilder;

use self::lines::Lines;
use crate::problems::Problems;

pub(crate) const MAY_BE_CUT: &str = "the file stops in this cell with no line end, so it may have been \
                                     cut off; get the whole file, or if this is all of it, end the line";
/// The header must be within these.
const START_BYTES: u64 = 64 << 10;

/// What a kind of file may have.
#[derive(Clone, Copy)]
pub(crate) struct Table<'a> {
    pub columns: &'static [&'static str],
    pub required: &'static [&'static str],
    /// The columns whose numbers a comma could have split in two.
    pub amounts: &'static [&'static str],
    pub others: Others<'a>,
}

/// Which columns that the table does not know are skipped.
#[derive(Clone, Copy)]
pub(crate) enum Others<'a> {
    Named(&'a [String]),
    /// Only for a table that requires all of its own, so that a mistyped one is still found.
    All,
    /// All, whatever they hold. It is for a file that has been accepted before, and must not be refused now.
    AsBefore,
}

struct Header {
    /// For each of the table's columns that the file has, its place.
    places: Vec<(&'static str, usize)>,
    /// For each cell.
    is_named: Vec<bool>,
}

/// One row. A cell of spaces alone is as empty as one whose column is missing.
pub(crate) struct Cells<'a> {
    texts: Vec<(&'static str, &'a str)>,
    has_commas: bool,
    /// The column in which the file stops with no line end, if this is its last row.
    pub unended: Option<&'static str>,
}

impl Table<'_> {
    /// Gives each row of `source`, which came from `path`, to `take`.
    pub(crate) fn read(
        &self,
        path: &Path,
        source: impl Read,
        mut take: impl FnMut(&Cells) -> Result<()>,
    ) -> Result<()> {
        let name = path.display();
        let mut text =
            DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source);
        let mut start = Vec::new();
        let peeked = text.by_ref().take(START_BYTES).read_to_end(&mut start);
        peeked.with_context(|| format!("cannot read {name}"))?;
        ensure!(
            !start.starts_with(b"PK\x03\x04") && !start.starts_with(b"\xd0\xcf\x11\xe0"),
            "{name} is a workbook or an archive; save the sheet as CSV"
        );
        let separator = lines::separator(&start);
        let mut reader = csv::ReaderBuilder::new()
            .delimiter(separator)
            .has_headers(false)
            .flexible(true)
            .from_reader(Lines::new(Cursor::new(start).chain(text)));

        let mut problems = Problems::default();
        let mut record = ByteRecord::new();
        let Some(line) = next_row(&mut reader, &mut record, path)? else { return Ok(()) };
        let header = self.header(&record, |problem| {
            problems.add(anyhow!(problem).context(format!("{name}, line {line}")));
        });
        std::mem::take(&mut problems).into_result()?;

        let mut width = None;
        while let Some(line) = next_row(&mut reader, &mut record, path)? {
            let is_unended = reader.get_ref().stops_within_a_cell();
            let taken = self
                .check_quotes(&header, &record, separator)
                .and_then(|()| self.check_width(&header, &record, &mut width, separator))
                .and_then(|()| header.cells(&record, separator, is_unended))
                .and_then(|cells| take(&cells));
            if let Err(problem) = taken {
                problems.add(problem.context(format!("{name}, line {line}")));
            }
        }
        problems.into_result()
    }

    fn header(&self, record: &ByteRecord, mut complain: impl FnMut(String)) -> Header {
        let plain = |name: &str| name.trim().to_lowercase().replace([' ', '-'], "_");
        let ignored = match self.others {
            Others::Named(names) => Some(Vec::from_iter(names.iter().map(|name| plain(name)))),
            Others::All | Others::AsBefore => None,
        };
        // Otherwise the same bytes could mean one thing in one run, and another in the next.
        for own in ignored.iter().flatten().filter(|name| self.columns.contains(&name.as_str())) {
            complain(format!(
                "{own}: this column has a meaning, so it cannot be ignored; rename it"
            ));
        }
        let mut header = Header { places: Vec::new(), is_named: Vec::new() };
        for (place, written) in record.iter().map(String::from_utf8_lossy).enumerate() {
            let name = plain(&written);
            header.is_named.push(!name.is_empty());
            match self.columns.iter().find(|column| **column == name) {
                Some(column) if header.place_of(column).is_some() => {
                    complain(format!("{column}: two columns have this name"));
                }
                Some(column) => header.places.push((column, place)),
                None if name.is_empty() => {}
                None if ignored.as_ref().is_none_or(|ignored| ignored.contains(&name)) => {}
                None => complain(format!(
                    "the column `{:.64}` is none of {}; correct it, or name it with --ignore",
                    written.trim(),
                    self.columns.join(", ")
                )),
            }
        }
        for column in self.required.iter().filter(|column| header.place_of(column).is_none()) {
            complain(format!("the header lacks the column `{column}`"));
        }
        header
    }

    /// A quote that is not closed takes the next rows into its cell, up to another quote or the file's end.
    /// What is left can look like a good row, but then that cell has a whole row's separators.
    fn check_quotes(&self, header: &Header, record: &ByteRecord, separator: u8) -> Result<()> {
        if matches!(self.others, Others::AsBefore) || !record.as_slice().contains(&b'\n') {
            return Ok(());
        }
        let named = header.is_named.iter().filter(|&&is_named| is_named).count();
        for (place, cell) in record.iter().enumerate().filter(|(_, cell)| cell.contains(&b'\n')) {
            ensure!(
                cell.split(|&byte| byte == separator).count() < named,
                "cell {}: its quote takes in the next lines, which look like rows; close or remove that quote",
                place + 1
            );
        }
        Ok(())
    }

    /// Separators at the ends of all rows are harmless. But one more in one row has moved its cells.
    fn check_width(
        &self,
        header: &Header,
        record: &ByteRecord,
        width: &mut Option<usize>,
        separator: u8,
    ) -> Result<()> {
        let count = record.len();
        let named =
            header.is_named.iter().rposition(|&is_named| is_named).map_or(0, |last| last + 1);
        ensure!(count >= named, "it has {count} cells, and the header has {named}");
        for (place, cell) in record.iter().enumerate() {
            ensure!(
                header.is_named.get(place) == Some(&true) || is_blank(cell),
                "cell {}: the header has no name for it; look for a separator within a cell",
                place + 1
            );
        }
        let usual = width.unwrap_or(count);
        ensure!(count == usual, "it has {count} cells, and the rows above it have {usual}");
        if separator == b',' && count > header.is_named.len() {
            for (column, place) in
                header.places.iter().filter(|(column, _)| self.amounts.contains(column))
            {
                ensure!(
                    !record[place + 1].first().is_some_and(u8::is_ascii_digit)
                        || record[*place].contains(&b'.'),
                    "{column}: the row has more cells than the header, so a comma may have split this \
                     number; if not, end the header as the rows end"
                );
            }
        }
        *width = Some(count);
        Ok(())
    }
}

/// Reads the next row that has anything in it, and returns the line on which it begins.
fn next_row(
    reader: &mut csv::Reader<Lines<impl Read>>,
    record: &mut ByteRecord,
    path: &Path,
) -> Result<Option<u64>> {
    loop {
        reader.get_mut().begin_row();
        let line = reader.position().line();
        let found = reader.read_byte_record(record);
        if !found.with_context(|| format!("{}, line {line}", path.display()))? {
            return Ok(None);
        }
        if !record.iter().all(is_blank) {
            let within = record.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
            let after = u64::from(!reader.get_ref().is_exhausted);
            return Ok(Some(reader.position().line() - within - after));
        }
    }
}

fn is_blank(cell: &[u8]) -> bool {
    cell.trim_ascii().is_empty()
}

impl Header {
    fn place_of(&self, column: &str) -> Option<usize> {
        self.places.iter().find(|(name, _)| *name == column).map(|&(_, place)| place)
    }

    fn cells<'a>(
        &self,
        record: &'a ByteRecord,
        separator: u8,
        is_unended: bool,
    ) -> Result<Cells<'a>> {
        let mut texts = Vec::with_capacity(self.places.len());
        for &(column, place) in &self.places {
            let Ok(text) = str::from_utf8(&record[place]) else {
                bail!("{column}: it is not UTF-8; save the file so");
            };
            texts.push((column, text.trim()));
        }
        let last = self.places.last().filter(|(_, place)| is_unended && place + 1 == record.len());
        Ok(Cells { texts, has_commas: separator == b',', unended: last.map(|&(column, _)| column) })
    }
}

impl<'a> Cells<'a> {
    pub(crate) fn text(&self, column: &str) -> Option<&'a str> {
        let found = self.texts.iter().find(|(name, _)| *name == column);
        found.map(|&(_, text)| text).filter(|text| !text.is_empty())
    }

    pub(crate) fn get<T: FromStr<Err: Display>>(&self, column: &str) -> Result<Option<T>> {
        let parse = |text: &str| {
            text.parse().map_err(|error| match format!("{error}") {
                words if words.starts_with('`') => anyhow!("{column}: {words}"),
                words => anyhow!("{column}: cannot take `{text:.140}`: {words}"),
            })
        };
        self.text(column).map(parse).transpose()
    }

    pub(crate) fn required<T: FromStr<Err: Display>>(&self, column: &str) -> Result<T> {
        self.get(column)?.with_context(|| format!("{column}: it is empty"))
    }

    /// One of a few words, in any case.
    pub(crate) fn word<T: Copy>(&self, column: &str, words: &[(&str, T)]) -> Result<Option<T>> {
        let Some(text) = self.text(column) else { return Ok(None) };
        let found = words.iter().find(|(word, _)| word.eq_ignore_ascii_case(text));
        found.map(|&(_, meaning)| Some(meaning)).with_context(|| {
            let words = Vec::from_iter(words.iter().map(|&(word, _)| word)).join(", ");
            format!("{column}: `{text:.64}` is none of {words}")
        })
    }

    pub(crate) fn flag(&self, column: &str) -> Result<Option<bool>> {
        let words = [
            ("true", true),
            ("false", false),
            ("yes", true),
            ("no", false),
            ("1", true),
            ("0", false),
        ];
        self.word(column, &words)
    }

    /// With a point before its decimals. Where commas do not separate the cells, one may stand for that point,
    /// and either sign may stand between thousands. So three digits after it could mean two things.
    pub(crate) fn amount(&self, column: &str) -> Result<Option<Cow<'a, str>>> {
        let Some(text) = self.text(column) else { return Ok(None) };
        let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
        match text.split_once([',', '.']) {
            Some((whole, fraction)) if !self.has_commas && is_digits(fraction) => {
                let digits = whole.trim_start_matches('-');
                ensure!(
                    fraction.len() != 3 || digits.len() > 3 || digits.starts_with('0'),
                    "{column}: `{text}` may have three decimals or a mark between thousands; write no such \
                     mark, and for decimals put a 0 in front, or separate the cells with commas"
                );
                Ok(Some(format!("{whole}.{fraction}").into()))
            }
            _ => Ok(Some(text.into())),
        }
    }
}
