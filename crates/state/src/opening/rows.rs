//! The rows of a file of opening balances, parsed on several threads.

use std::fs::File;
use std::io::{self, Cursor, Read, SeekFrom};
use std::path::Path;

use csv::{ByteRecord, Position, ReaderBuilder};
use serde::Deserialize;
use tallyrun_executor::Team;
use tallyrun_protocol::{AccountId, AssetId, Digest, PartyId};

const SLICE_BYTES: u64 = 256 << 10;
/// Their rows fill enough segments for every thread to build some.
const SLICES_PER_THREAD: usize = 16;
const COLUMNS: [&str; 4] = ["account", "member", "asset", "amount"];

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Row {
    pub account: AccountId,
    pub member: PartyId,
    pub asset: AssetId,
    pub amount: u64,
}

pub(super) struct Rows {
    file: File,
    /// The file is hashed as it is read, so that what is checked is what was used.
    hasher: blake3::Hasher,
    /// The first record, once that has been read.
    header: Vec<u8>,
    /// What has been read beyond the last slice, and where in the file that begins.
    rest: Vec<u8>,
    position: Position,
}

/// Whole records, after a copy of the header unless they begin with it.
struct Slice {
    bytes: Vec<u8>,
    header_len: usize,
    position: Position,
}

impl Rows {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let (hasher, header, rest) = Default::default();
        Ok(Self { file: File::open(path)?, hasher, header, rest, position: Position::new() })
    }

    /// Appends the next rows. Returns false once there are no more.
    pub(super) fn read(&mut self, rows: &mut Vec<Row>, team: Team<'_>) -> csv::Result<bool> {
        let slices = std::iter::from_fn(|| self.next_slice().transpose());
        let slices: Vec<_> =
            slices.take(SLICES_PER_THREAD * team.threads()).collect::<io::Result<_>>()?;
        for parsed in team.map(&slices, Slice::parse) {
            rows.extend(parsed?);
        }
        Ok(!slices.is_empty())
    }

    /// Of all that has been read.
    pub(super) fn digest(&self) -> Digest {
        Digest(self.hasher.finalize().into())
    }

    fn next_slice(&mut self) -> io::Result<Option<Slice>> {
        let header_len = self.header.len();
        let mut bytes = [&self.header[..], &self.rest].concat();
        let end = loop {
            // More each time, so that a quote which is never closed costs no more than one pass.
            let (start, wanted) = (bytes.len(), SLICE_BYTES.max(bytes.len() as u64));
            bytes.reserve(wanted as usize);
            if (&self.file).take(wanted).read_to_end(&mut bytes)? == 0 {
                break bytes.len();
            }
            self.hasher.update(&bytes[start..]);
            if let Some(end) = end_of_whole_records(&bytes[header_len..]) {
                break header_len + end;
            }
        };
        self.rest = bytes.split_off(end);
        if header_len == 0 {
            self.header = bytes[..record_ends(&bytes).next().unwrap_or(0)].to_vec();
        }
        let (position, records) = (self.position.clone(), &bytes[header_len..]);
        let lines = records.iter().filter(|&&byte| byte == b'\n').count() as u64;
        self.position.set_byte(position.byte() + records.len() as u64);
        self.position.set_line(position.line() + lines).set_record(position.record() + lines);
        Ok((!records.is_empty()).then_some(Slice { bytes, header_len, position }))
    }
}

fn end_of_whole_records(bytes: &[u8]) -> Option<usize> {
    // Only a quoted field can go on in the next line.
    if bytes.contains(&b'"') {
        return record_ends(bytes).take_while(|&end| end < bytes.len()).last();
    }
    Some(bytes.iter().rposition(|byte| b"\r\n".contains(byte))? + 1)
}

fn record_ends(bytes: &[u8]) -> impl Iterator<Item = usize> {
    let mut reader = ReaderBuilder::new().has_headers(false).flexible(true).from_reader(bytes);
    let mut record = ByteRecord::new();
    std::iter::from_fn(move || {
        reader.read_byte_record(&mut record).ok()?.then(|| reader.position().byte() as usize)
    })
}

impl Slice {
    fn parse(&self) -> csv::Result<Vec<Row>> {
        let mut reader = csv::Reader::from_reader(Cursor::new(&self.bytes));
        let header = reader.byte_headers()?.clone();
        if self.header_len > 0 {
            reader.seek_raw(SeekFrom::Start(self.header_len as u64), self.position.clone())?;
        }
        let columns = COLUMNS.map(|name| header.iter().position(|field| field == name.as_bytes()));
        let (mut rows, mut record) = (Vec::new(), ByteRecord::new());
        while reader.read_byte_record(&mut record)? {
            // `serde` takes several times as long. It judges the header, and any row that is unusual.
            rows.push(match plain_row(&record, columns).filter(|_| !rows.is_empty()) {
                Some(row) => row,
                None => record.deserialize(Some(&header))?,
            });
        }
        Ok(rows)
    }
}

fn plain_row(record: &ByteRecord, columns: [Option<usize>; 4]) -> Option<Row> {
    let [account, member, asset, amount] = columns.map(|column| {
        let digits = record.get(column?).filter(|digits| (1..20).contains(&digits.len()))?;
        digits.iter().try_fold(0, |number: u64, &digit| {
            digit.is_ascii_digit().then(|| 10 * number + u64::from(digit - b'0'))
        })
    });
    let (account, member) = (AccountId(account?), PartyId(member?));
    Some(Row { account, member, asset: AssetId(asset?), amount: amount? })
}
